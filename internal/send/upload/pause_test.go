package upload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestARestingTopLayerDoesNotOutlastThoseBelowItInAPause(t *testing.T) {
	const top, frame = media.MaxLayers - 1, 50 * time.Millisecond
	s := NewSource(media.VP8, rand.New(rand.NewPCG(1, 1)))
	s.Declare(top, 3500*units.Kbps)
	s.Paused(media.LayerSet(0).With(top))
	for at := time.Duration(0); at < 5*time.Second; at += frame {
		now, stamp := units.Instant(time.Hour).Add(at), media.Timestamp(0).Add(at)
		if at < 2*time.Second {
			s.Alive(now, stamp)
			s.Write(now, media.Frame{Layer: media.Base, Keyframe: true, Timestamp: stamp, Captured: now, Data: make([]byte, 500)})
		}
		if ladder := s.untrimmed(now); ladder[top].Live != ladder[media.Base].Live {
			t.Fatalf("at %v the top layer is live: %v, and the base: %v", at, ladder[top].Live, ladder[media.Base].Live)
		}
	}
}
