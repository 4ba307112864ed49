package player

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// laggard is a sleeper that never sleeps, on a device that takes too long over a frame of the top layer.
type laggard struct {
	*sleeper
	late int
}

func (l *laggard) Decode(f media.Frame) bool {
	delivered := l.now
	l.after(350*ms, func() {
		if !l.Draw(l.now, int64(l.now)+1, f.Captured, delivered, 0) {
			l.late++
		}
	})
	return true
}

func TestADeviceThatDecodesTooSlowlyAsksForALowerLayer(t *testing.T) {
	l := &laggard{sleeper: newSleeper()}
	l.Player = New(l.now, Config{Camera: "mast", Relays: []session.Address{"relay"}, Network: &l.network, Rand: rand.New(rand.NewPCG(1, 1))}, l)
	l.events = nil
	l.Prefer(media.MaxLayers-1, false)
	l.wait(time.Second)
	l.play(300, 50*ms)
	if l.late < 200 {
		t.Fatalf("only %d frames were late", l.late)
	}
	if len(l.wishes) == 0 {
		t.Errorf("%d frames of 300 grew late in the decoder, and it has asked for no lower layer", l.late)
	}
}
