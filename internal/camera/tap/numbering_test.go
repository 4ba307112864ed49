package tap

import (
	"encoding/binary"
	"testing"
)

func TestAGapInRTPIsNoticedAndALeapBackIsMadeOne(t *testing.T) {
	var n numbering
	for _, tc := range []struct {
		sent, passed uint16
		skips        bool
	}{
		{65535, 65535, false}, {0, 0, false}, {2, 2, true}, {1, 1, false}, {3, 3, false},
		{50000, 5, true}, {50001, 6, false}, {50011, 16, true},
	} {
		packet := binary.BigEndian.AppendUint16([]byte{0x80, 96}, tc.sent)
		if skips, passed := n.skips(packet), binary.BigEndian.Uint16(packet[2:]); skips != tc.skips || passed != tc.passed {
			t.Errorf("%d was passed on as %d, after a gap: %t", tc.sent, passed, skips)
		}
	}
}
