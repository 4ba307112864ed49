package server_test

import (
	"slices"
	"strings"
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

// sparing is a program that makes only the frames that are wanted.
type sparing struct {
	*client.Publisher
	written atomic.Int64
	gone    atomic.Bool // its source
}

func (f *firm) publishSparingly(r relay, unwatched client.Unwatched) *sparing {
	camera := footage.Pipeline().Camera(0)
	s := &sparing{Publisher: testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Layers: 3,
		Bitrates: []int{300_000, 1_200_000, 3_500_000}, Unwatched: unwatched,
		OnKeyframeRequest: func(layer int) { camera.RequestKeyframe(media.Layer(layer)) },
	}))}
	f.Cleanup(s.Close)
	repeat(f.T, footage.FrameInterval, func(now time.Time) {
		if s.gone.Load() {
			return
		}
		s.Alive()
		for layer, frame := range camera.Next() {
			if s.Wanted(layer) {
				s.written.Add(1)
				s.Write(client.Frame{Layer: layer, Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
			}
		}
	})
	f.awaitListed(r, "drone")
	return s
}

// awaitResting waits until operators are told that those layers rest, and that all can be had, at their rates.
func (f *firm) awaitResting(r relay, resting [3]bool) {
	f.Helper()
	eventually(f.T, "the right layers rest", func() bool {
		cameras := get[overview.Cluster](r.url+"/api/cluster", f.token(token.Everything)).Cameras
		for l := range resting {
			if len(cameras) != 1 {
				return false
			}
			if rung := cameras[0].Ladder[l]; !rung.Live || rung.Rate == 0 || rung.Resting != resting[l] {
				return false
			}
		}
		return true
	})
}

func TestACameraThatSendsNothingIsListedFailsOverAndWakes(t *testing.T) {
	for how, stop := range waysToStop {
		t.Run(how, func(t *testing.T) {
			f := newFirm(t)
			relays := f.cluster()
			p := f.publishSparingly(relays[0], client.SendNothing)
			eventually(t, "it has a standby", func() bool { return p.Stats().Standby != "" })
			home := slices.IndexFunc(relays, func(r relay) bool { return r.url == p.Stats().Relay })
			other := relays[(home+1)%len(relays)]
			f.awaitResting(other, [3]bool{true, true, true})
			stop(relays[home])
			eventually(t, "it has moved", func() bool { return p.Stats().Failovers > 0 })
			f.awaitResting(other, [3]bool{true, true, true})
			listed := func() string { return call("GET", other.url+"/api/cameras", f.token(watching("*")), "").body }
			eventually(t, "it is listed as resting", func() bool { return strings.Contains(listed(), `"resting":true`) })
			if n := p.written.Load(); n > 0 {
				t.Errorf("%d frames were wanted, by nobody", n)
			}

			v := f.watch(other, "drone", client.WatchConfig{})
			v.await("the top layer", func(frame client.Frame) bool { return frame.Layer == 2 })
			f.awaitResting(other, [3]bool{false, true, false})
			eventually(t, "it is no longer listed as resting", func() bool { return !strings.Contains(listed(), "resting") })
		})
	}
}

func TestACameraThatSendsNothingTakesOverAName(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	earlier := f.publishSparingly(r, client.SendBase)
	f.awaitResting(r, [3]bool{false, true, true})
	metrics := call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body
	for _, line := range []string{`camera_layers{state="flowing"} 1`, `camera_layers{state="resting"} 2`, `camera_layers{state="stopped"} 0`} {
		if !strings.Contains(metrics, line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
	later := f.publishSparingly(r, client.SendNothing)
	eventually(t, "the earlier alone is displaced", func() bool { return earlier.Stats().Displaced && !later.Stats().Displaced })
	v := f.watch(r, "drone", client.WatchConfig{})
	v.awaitVideo()
	if later.written.Load() == 0 || later.Stats().Displaced {
		t.Error("the later was not woken for the viewer")
	}
	v.Close()
	earlier.Close()
	eventually(t, "no frame is wanted", func() bool { return !later.Wanted(0) && !later.Wanted(1) && !later.Wanted(2) })
	f.awaitResting(r, [3]bool{true, true, true})
}

func TestACameraThatSendsNothingIsNotListedOnceItsSourceHasGone(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publishSparingly(r, client.SendNothing).gone.Store(true)
	eventually(t, "it is not listed", func() bool {
		names, err := client.Cameras(t.Context(), r.url, f.token(watching("*")))
		return err == nil && len(names) == 0
	})
}
