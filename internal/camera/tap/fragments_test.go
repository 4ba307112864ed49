package tap

import (
	"slices"
	"testing"

	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestFragmentsOfH265ShowALossThatItsNumbersHide(t *testing.T) {
	payloads := map[rune]string{'(': "\x62\x01\x81", '-': "\x62\x01\x01", ')': "\x62\x01\x41", 'o': "\x02\x01\xd0", ' ': ""}
	for rule, tc := range map[string]struct {
		codec, sent string
		lostBefore  []int
	}{
		"whole units":             {"H265", "o(--)()o", nil},
		"a join within one":       {"H265", "--)(-)", nil},
		"an empty packet in one":  {"H265", "(- -)", nil},
		"no last fragment":        {"H265", "(-(-)(-o", []int{2, 7}},
		"no first fragment":       {"h265", "()--)o)", []int{2, 6}},
		"another codec's payload": {"MP4V-ES", "(-(-)-)", nil},
	} {
		var n numbering
		var got []int
		n.describe([]byte("m=video 0 RTP/AVP 96\r\na=rtpmap:999 H265/90000\r\na=rtpmap:96 " + tc.codec + "/90000\r\n"))
		for i, kind := range tc.sent {
			p := rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: video, SequenceNumber: uint16(i)}, Payload: []byte(payloads[kind])}
			if _, lost := n.take(testkit.Must(p.Marshal())); lost {
				got = append(got, i)
			}
		}
		if !slices.Equal(got, tc.lostBefore) {
			t.Errorf("%s: losses are found before %v", rule, got)
		}
	}
}
