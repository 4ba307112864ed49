package publisher

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/keyframe"
)

func TestAKeyframeDatedInTheFutureDoesNotHoldUpTheNext(t *testing.T) {
	const now = units.Instant(time.Hour)
	p := New(Config{Camera: "cam", Codec: media.VP8, Layers: 1, Relays: []session.Address{"a"}, Rand: rand.New(rand.NewPCG(1, 1))}, nil)
	p.WriteFrame(now, media.Frame{Codec: media.VP8, Keyframe: true, Captured: now.Add(time.Hour), Data: make([]byte, 100)})
	if ask, next := p.rations[media.Base].Ask(now.Add(time.Second), keyframe.Again); !ask {
		t.Errorf("the encoder will not be asked for another for %v", next.Sub(now))
	}
}
