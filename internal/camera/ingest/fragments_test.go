package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/sdpunmarshaler"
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
		var got []int
		var session description.Session
		testkit.Must(0, session.Unmarshal2(testkit.Must(sdpunmarshaler.Unmarshal([]byte("v=0\r\ns=\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:999 H265/90000\r\na=rtpmap:96 "+tc.codec+"/90000\r\n")))))
		v := bench(t).newRTPVideo(session.Medias[0].Formats[0], reorderedOverTCP)
		for i, kind := range tc.sent {
			goesOn := v.ts.lost && kind != '(' && kind != 'o' // with what is left of one unit
			v.ts.lost = false
			v.take(&rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: video, SequenceNumber: uint16(i)}, Payload: []byte(payloads[kind])}, true)
			if joining := !strings.ContainsAny(tc.sent[:i], "(o"); v.ts.lost && !joining && !goesOn { // what comes before a stream's first unit is no loss
				got = append(got, i)
			}
		}
		if !slices.Equal(got, tc.lostBefore) {
			t.Errorf("%s: losses are found before %v", rule, got)
		}
	}
}
