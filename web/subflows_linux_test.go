package web_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/footage"
)

// connections returns how many of a relay's TCP connections have carried something since a time, or only video.
func (w *wire) connections(relay int, since time.Time, onlyVideo bool) int {
	ports := map[uint16]bool{}
	for _, p := range w.packets(func(p packet) bool { return p.tcp && p.relay == relay && p.at.After(since) && (p.video || !onlyVideo) }) {
		ports[p.client] = true
	}
	return len(ports)
}

// publishBase starts a camera that has only its base layer. On loopback TCP repairs a faster stream
// before any report could show the delay, and no subflow is needed.
func (w *wire) publishBase(name string) {
	camera := footage.Pipeline().Camera(0)
	publisher, err := client.Publish(client.PublishConfig{
		Relays: w.urls(), Camera: name, Layers: 1, Codec: footage.Pipeline().Codec, OnKeyframeRequest: func(int) { camera.RequestKeyframe(0) },
	})
	must(w.t, err)
	w.t.Cleanup(publisher.Close)
	go func() {
		for captured := range time.Tick(footage.FrameInterval) {
			if f := camera.Next()[0]; publisher.Write(client.Frame{Keyframe: f.Keyframe, Captured: captured, Data: f.Data}) != nil {
				return
			}
		}
	}()
}

func TestAWebSocketThatLosesPacketsOpensSubflowsAndStillHasOneFeed(t *testing.T) {
	// Each starts a viewer, and returns its relay and a wait for more frames.
	for name, watch := range map[string]func(*wire) (int, func()){
		"go": func(w *wire) (int, func()) {
			w.publishBase("thin")
			var frames atomic.Int64
			v, err := client.Watch(client.WatchConfig{Relays: w.urls(), Camera: "thin", Carrier: client.WebSocket, OnFrame: func(client.Frame) { frames.Add(1) }})
			must(w.t, err)
			w.t.Cleanup(v.Close)
			eventually(w.t, "a picture and a standby", func() bool { return frames.Load() > 30 && v.Stats().Standby != "" })
			return slices.Index(w.urls(), v.Stats().Relay), func() {
				frames.Store(0)
				eventually(w.t, "more frames", func() bool { return frames.Load() > 30 })
			}
		},
		"chromium": func(w *wire) (int, func()) {
			b, relay := w.browse(noUDP)
			return relay, b.awaitDecoding
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onWire(t, func(w *wire) {
				old, awaitFrames := watch(w)
				began := time.Now()
				awaitFrames()
				clean := w.packets(func(p packet) bool { return p.tcp && p.video && p.relay == old && p.at.After(began) })
				if n := w.connections(old, began, true); n != 1 {
					t.Fatalf("with no loss, %d connections carried the video", n)
				}

				w.do("nft", fmt.Sprintf("add table inet radio; add chain inet radio in { type filter hook input priority 0; }; "+
					"add rule inet radio in tcp sport %d meta length > 400 numgen inc mod 53 == 0 drop", w.ports(old)[1]))
				eventually(t, "the subflows open, and carry the video", func() bool {
					moved := w.packets(func(p packet) bool {
						return p.tcp && p.video && p.relay == old && p.at.After(began) && p.client != clean[0].client
					})
					return w.connections(old, began, false) > session.MaxSubflows && len(moved) > 100
				})
				awaitFrames()
				t.Logf("under loss, %d connections were open, and %d carried video", w.connections(old, began, false), w.connections(old, began, true))

				w.cutTCP(old)
				cut := time.Now()
				time.Sleep(100 * time.Millisecond) // for the kernel to be handed some frames
				w.signal(old, syscall.SIGSTOP)
				var fresh []packet
				eventually(t, "the other relay begins", func() bool {
					fresh = w.packets(func(p packet) bool { return p.tcp && p.video && p.relay != old && p.at.After(cut) })
					return len(fresh) > 0
				})
				awaitFrames()
				time.Sleep(time.Second) // past the kernel's next retransmission
				if stale := w.packets(func(p packet) bool { return p.tcp && p.video && p.relay == old && p.at.After(fresh[0].at) }); len(stale) > 0 {
					t.Errorf("the old relay's kernel sent video %v after the new relay had begun", stale[len(stale)-1].at.Sub(fresh[0].at))
				}
			})
		})
	}
}
