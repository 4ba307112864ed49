package wire

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestEachPacketOfAFrameStatesItsDepartureInNoMoreThanTheLongestHeader(t *testing.T) {
	const longest = 24
	ext := session.Extensions{TransportSeq: 3, Orientation: 4}
	for _, turned := range []bool{false, true} {
		h := Header{TransportSeq: 7, Departure: DepartureAt(units.Instant(time.Hour)), Orientation: Orientation{Stated: turned}}
		frame := NewFrame(h, ext, h.Append(nil, ext), make([]media.Packet, 2))
		for i := range frame.Len() {
			var p Packet
			head, _ := frame.Packet(i)
			if p.Parse(head, ext) != nil || len(head) > longest || p.Departure != h.Departure || p.Rank != 0 || p.TransportSeq != uint16(7+i) || p.Orientation != h.Orientation {
				t.Errorf("%x was read as %+v", head, p)
			}
		}
	}
}

func TestDeparturesAreComparedAcrossTheirWrap(t *testing.T) {
	before := units.Instant(65530 * time.Millisecond)
	early, late := DepartureAt(before), DepartureAt(before.Add(33*time.Millisecond))
	if late.Since(early) != 33*time.Millisecond || early.Since(late) != -33*time.Millisecond {
		t.Errorf("%v and %v", late.Since(early), early.Since(late))
	}
}
