package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// The lowest layer's encoder has stopped, or has been switched off. The relay offers the next.
// A camera's clock starts at random, so cameras are made until there is one in each half of its range.
func TestACameraWhoseBaseLayerHasStoppedCanStillBeWatched(t *testing.T) {
	for name, upper := range map[string]bool{"low timestamps": false, "high timestamps": true} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			r, camera := f.lone(), footage.Pipeline().Camera(0)
			var publisher *client.Publisher
			for {
				publisher = testkit.Must(client.Publish(client.PublishConfig{
					Relays: []string{r.url}, Camera: "mast", Token: f.token(token.Everything), Layers: 3,
					OnKeyframeRequest: func(layer int) { camera.RequestKeyframe(media.Layer(layer)) },
				}))
				if stamp := publisher.Timestamp(time.Now()); stamp>>31 == 1 == upper && stamp<<1 < 0xf000_0000 {
					break
				}
				publisher.Close()
			}
			t.Cleanup(publisher.Close)
			var stopped atomic.Bool
			repeat(t, footage.FrameInterval, func(now time.Time) {
				for layer, frame := range camera.Next() {
					if layer > 0 || !stopped.Load() {
						publisher.Write(client.Frame{Layer: layer, Keyframe: frame.Keyframe, Captured: now, Data: frame.Data})
					}
				}
			})
			f.watch(r, "mast", client.WatchConfig{}).await("a picture", func(client.Frame) bool { return true })
			stopped.Store(true)
			time.Sleep(2 * time.Second) // for the relay to take the layer for gone
			f.watch(r, "mast", client.WatchConfig{}).await("a picture", func(client.Frame) bool { return true })
		})
	}
}
