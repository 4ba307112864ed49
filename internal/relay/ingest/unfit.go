package ingest

import (
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// keyframePatience is longer than encoders that ignore requests leave between keyframes, unless told to.
const keyframePatience = 12 * time.Second

var (
	tooLarge = fmt.Sprintf("its packets carry over %d bytes of video, which fit no ordinary link; set its MTU to 1200", maxStockPayload)
	// Packets that are larger than a relay reads are never seen here, and a keyframe is then lost with them.
	noKeyframes = fmt.Sprintf("no usable keyframe has come from it for %v, though one is needed; turn off intra-refresh, "+
		"send an SPS and PPS with each keyframe, set its keyframe interval to 1 s and its MTU to 1200, and keep its keyframes under %d bytes", keyframePatience, media.MaxFrameSize)
)

// Unfit returns what a stock encoder must do otherwise for its video to be shown, if anything.
// Once found, it is kept, so that the operator is told once.
func (s *Session) Unfit(now units.Instant) string {
	if s.Steered || s.unfit != "" {
		return s.unfit
	}
	for i := range s.streams {
		st := &s.streams[i]
		if x := st.stranger; !s.claimed || s.Displaced() || s.lateness(now).Late() || now.Sub(st.heard) >= quiet {
			x.wanted = 0 // its keyframes would not be seen
		} else if x.wanted != 0 && now.Sub(x.wanted) > keyframePatience {
			s.unfit = noKeyframes
		}
	}
	return s.unfit
}
