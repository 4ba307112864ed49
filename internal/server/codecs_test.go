package server_test

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

// adaptable is a program that makes whichever codec it is told to. Its frames have only the headers of that.
type adaptable struct {
	*client.Publisher
	codec    atomic.Uint32
	requests [media.MaxLayers]atomic.Int32
}

func (f *firm) publishEitherCodec(r relay, bearer string, layers int, carrier client.Carrier, unwatched client.Unwatched) *adaptable {
	a := new(adaptable)
	a.codec.Store(uint32(client.H264))
	a.Publisher = testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: bearer, Codec: client.H264, Layers: layers, Carrier: carrier,
		Bitrates: []int{100_000, 400_000}[:layers], Unwatched: unwatched,
		OnCodec:           func(c client.Codec) { a.codec.Store(uint32(c)) },
		OnKeyframeRequest: func(layer int) { a.requests[layer].Add(1) },
	}))
	f.Cleanup(a.Close)
	heads := map[client.Codec]map[bool]string{
		client.VP8:  {true: "\x10\x00\x00\x9d\x01\x2a", false: "\x11"},
		client.H264: {true: "\x00\x00\x00\x01\x67\x42\x00\x00\x00\x01\x68\xce\x00\x00\x00\x01\x65\x88", false: "\x00\x00\x00\x01\x41\x9a"},
	}
	var made client.Codec
	var answered [media.MaxLayers]int32
	var n uint32
	repeat(f.T, footage.FrameInterval, func(now time.Time) {
		a.Alive()
		n++
		codec := client.Codec(a.codec.Load())
		for layer := range layers {
			asked := a.requests[layer].Load()
			key := asked != answered[layer] || codec != made || n%60 == 0
			data := append([]byte(heads[codec][key]), slices.Repeat([]byte{0x55}, 400<<(2*layer))...)
			if answered[layer] = asked; a.Wanted(layer) {
				a.Write(client.Frame{Layer: layer, Codec: codec, Keyframe: key, Captured: now, Data: append(data, byte(n)|0x80)})
			}
		}
		made = codec
	})
	return a
}

// onlyVP8 returns an address of the relay at which a viewer on a WebSocket says that it has no H.264.
func (f *firm) onlyVP8(r relay) relay {
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(p *httputil.ProxyRequest) {
		p.SetURL(testkit.Must(url.Parse(r.url)))
		p.Out.URL.RawQuery += "&codecs=vp8"
	}})
	f.Cleanup(proxy.Close)
	return relay{r.Server, proxy.URL}
}

func inCodec(codec client.Codec) func(client.Frame) bool {
	return func(frame client.Frame) bool { return frame.Codec == codec }
}

func TestACameraChangesToVP8ForAViewerWithNoH264AndNobodyMissesAFrame(t *testing.T) {
	for _, way := range []string{"one relay", "a pull", "an edge's uplink"} {
		t.Run(way, func(t *testing.T) {
			f := newFirm(t)
			shore := f.shore()
			from, to, publishing, watching := shore, shore, f.token(token.Everything), f.token(token.Everything)
			if way != "one relay" {
				e := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}, Publish: []string{"*"}}, shore.url, 1)
				if way == "a pull" {
					to, watching = e.relays[0], e.crew()
				} else {
					from, publishing = e.relays[0], e.crew()
				}
			}
			camera := f.publishEitherCodec(from, publishing, 1, client.Auto, client.SendNothing)
			bystander := f.watch(to, "drone", client.WatchConfig{Token: watching})
			bystander.await("H.264", inCodec(client.H264))
			newcomer := f.watch(f.onlyVP8(to), "drone", client.WatchConfig{Token: watching, Carrier: client.WebSocket})
			newcomer.awaitVideo()
			if slices.ContainsFunc(newcomer.got(), inCodec(client.H264)) {
				t.Error("it was sent H.264")
			}
			newcomer.Close()
			bystander.await("VP8 goes on", inCodec(client.VP8))
			frames := bystander.got()
			change := slices.IndexFunc(frames, inCodec(client.VP8))
			number := func(n int) byte { return frames[n].Data[len(frames[n].Data)-1] }
			if step := (number(change) - number(change-1)) & 0x7f; step != 1 || !frames[change].Keyframe || frames[change].Run != frames[change-1].Run {
				t.Errorf("VP8 began %d frames on, with a keyframe: %v", step, frames[change].Keyframe)
			}
			bystander.Close()
			eventually(t, "it changes back once nobody watches", func() bool { return client.Codec(camera.codec.Load()) == client.H264 })
		})
	}
}

func TestACameraMakesVP8ForARelayThatTakesOnlyOneCodec(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publishEitherCodec(r, f.token(token.Everything), 1, client.WebSocket, client.SendNothing)
	f.watch(r, "drone", client.WatchConfig{}).await("VP8", inCodec(client.VP8))
}

func TestRelaysGoByAPassedLayersDescriptionAndLetAClimbWaitForItsKeyframe(t *testing.T) {
	for _, unwatched := range []client.Unwatched{client.SendNothing, client.SendAll} {
		t.Run("", func(t *testing.T) {
			f := newFirm(t)
			r := f.lone()
			camera := f.publishEitherCodec(r, f.token(token.Everything), 2, client.Auto, unwatched)
			testkit.Must(0, camera.Describe(1, client.Passed{Bitrate: 380_000, Keyframe: 5000, Periodic: true}))
			eventually(t, "the relay knows it", func() bool {
				cameras := get[overview.Cluster](r.url+"/api/cluster", f.token(token.Everything)).Cameras
				return len(cameras) == 1 && cameras[0].Ladder[1].Rate == 380_000 && cameras[0].Ladder[1].Keyframe == 5000
			})
			if unwatched == client.SendAll {
				eventually(t, "its first keyframe is asked for", func() bool { return camera.requests[1].Load() > 0 })
			}
			f.watch(r, "drone", client.WatchConfig{}).await("the top layer", func(frame client.Frame) bool { return frame.Layer == 1 })
			if asked := camera.requests[1].Load(); asked != 1 {
				t.Errorf("it was asked for %d keyframes, and needs one as it starts", asked)
			}
		})
	}
}
