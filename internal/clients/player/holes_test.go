package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

func TestOnlyHolesWithNoFrameAndNoLargePacketCountAgainstUDP(t *testing.T) {
	for rule, tc := range map[string]struct {
		step, first, frameEvery int // first is the size of the first packet
		want                    bool
	}{
		"every keyframe is lost":       {2, 600, 1000, true},
		"now and then one just fits":   {2, 600, 60, true},
		"a lossy link with a picture":  {2, 600, 10, false},
		"a large packet has come":      {2, 1200, 1000, false},
		"video is whole, but too late": {1, 600, 1000, false},
	} {
		var h holes
		got := false
		for n := range 200 {
			size := 600
			if n == 0 {
				size = tc.first
			} else if n%tc.frameEvery == 0 {
				h.frame()
			}
			packet := append(wire.Header{PayloadType: 96, Seq: uint16(n * tc.step)}.Append(nil, session.Extensions{}), make([]byte, size)...)
			got = got || h.narrow(units.Instant(time.Hour).Add(time.Duration(n)*100*ms), packet)
		}
		if got != tc.want {
			t.Errorf("%s: it counts: %v", rule, got)
		}
	}
}

// A stock encoder's small frames have any size, and its keyframes' packets may be larger still.
func TestOneMiddlingPacketDoesNotVouchForAPathThatBringsNoFrame(t *testing.T) {
	var h holes
	for n := range 600 {
		packet := append(wire.Header{PayloadType: 96, Seq: uint16(2 * n)}.Append(nil, session.Extensions{}), make([]byte, 1300-n)...)
		if h.narrow(units.Instant(time.Hour).Add(time.Duration(n)*100*ms), packet) {
			return
		}
	}
	t.Error("after a minute of holes and no frame, it stays")
}

func TestTheLastPacketOfAFrameVouchesForNoPath(t *testing.T) {
	var h holes
	for n := range 40 {
		packet := append(wire.Header{PayloadType: 96, Marker: true, Seq: uint16(2 * n)}.Append(nil, session.Extensions{}), make([]byte, 1300)...)
		if h.narrow(units.Instant(time.Hour).Add(time.Duration(n)*100*ms), packet) {
			return
		}
	}
	t.Error("after 4 s of holes and no frame, it stays")
}
