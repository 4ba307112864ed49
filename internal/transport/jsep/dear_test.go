package jsep_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/jsep"
)

// Each offer is near the limit of 64 KB, and has one part that a careless reader would go through for each of another.
func TestTheWorkForAnOfferIsInProportionToItsSize(t *testing.T) {
	const head = "v=0\no=- 1 2 IN IP4 127.0.0.1\ns=-\nt=0 0\n"
	party := "a=ice-ufrag:them\na=ice-pwd:their-own-ice-password\na=fingerprint:sha-256 AB" + strings.Repeat(":AB", 31) + "\n"
	video := func(formats string) string { return "m=video 9 UDP/TLS/RTP/SAVPF" + formats + "\n" + party }
	same, all, h264 := strings.Repeat(" 96", 128), "", ""
	for n := 1; n < 128; n++ {
		all, h264 = fmt.Sprint(all, " ", n), fmt.Sprint(h264, "a=rtpmap:", n, " H264/90000\n")
	}
	vp8, long := "a=rtpmap:96 VP8/90000\n", strings.Repeat(";", 58_000)
	for what, text := range map[string]string{
		"attributes about all formats":   head + video(same) + vp8 + strings.Repeat("a=fmtp:*\n", 2000) + strings.Repeat("a=rtpmap:*\n", 4000),
		"feedback for all formats":       head + video(all) + h264 + strings.Repeat("a=rtcp-fb:* nack\n", 3400),
		"long parameters for all":        head + video(all) + h264 + "a=fmtp:* " + long + "\n",
		"long parameters for the best":   head + video(all) + h264 + "a=fmtp:1 " + long + "packetization-mode=1\n",
		"long parameters, listed often":  head + video(same) + "a=rtpmap:96 H264/90000\na=fmtp:96 " + long + "\n",
		"a long encoding, listed often":  head + video(same) + "a=rtpmap:96 " + strings.Repeat("x", 58_000) + "\n",
		"many groups and many mids":      head + strings.Repeat("a=group:BUNDLE x\n", 1700) + video(" 96") + vp8 + strings.Repeat("a=mid:y\n", 4000) + video(" 96"),
		"attributes that sections share": head + "a=group:BUNDLE 0\n" + strings.Repeat("a=mid:0\n", 3000) + strings.Repeat(video(" 96")+vp8, 8),
	} {
		// The least of several tries leaves out what a busy machine adds.
		cost := func(text string) (took time.Duration, garbage uint64) {
			took, garbage = time.Hour, 1<<63
			for range 10 {
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				began := time.Now()
				if offer, err := jsep.ParseOffer(text, session.Watch); err == nil {
					offer.Answer(offer.Remote)
				}
				took = min(took, time.Since(began))
				runtime.ReadMemStats(&after)
				garbage = min(garbage, after.TotalAlloc-before.TotalAlloc)
			}
			return took, garbage
		}
		took, garbage := cost(text)
		plain, _ := cost(head + video(" 96") + vp8 + strings.Repeat("a=other:x\n", 6000))
		t.Logf("%s: %v and %d KB, against %v", what, took, garbage>>10, plain)
		if len(text) > 64<<10 || garbage > 10<<20 || took > 100*plain {
			t.Errorf("%s: an offer of %d KB made %d MB of garbage, and took %v where a plain one takes %v", what, len(text)>>10, garbage>>20, took, plain)
		}
	}
}
