package camera

import (
	"slices"
	"testing"
)

// As when a server passes on what is left of a drone's stream.
func TestALossOfH265BeforeTheContainerWasMadeIsNoticed(t *testing.T) {
	const x265 = "-s 160x120 -c:v libx265 -preset veryfast -x265-params keyint=60:scenecut=0:pools=none:frame-threads=1:log-level=error:"
	for _, options := range []string{"bframes=0", "bframes=3:open-gop=1", "bframes=4:b-pyramid=0:temporal-layers=1"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			const skipping = `-vf select=mod(n+5\,11) -fps_mode passthrough `
			for _, name := range []string{"flight.ts", "flight.mkv", "flight.hevc"} {
				if _, got := playThrough(t, encodeTo(t, name, skipping+x265+options), 90); len(got) > 0 {
					t.Errorf("%s: the encoder leaves pictures out, and these count as damaged: %v", name, got)
				}
			}
			for _, name := range []string{"flight.ts", "flight.mkv"} {
				_, got := playThrough(t, encodeTo(t, name, x265+options+` -bsf:v noise=amount=0:drop=between(n\,20\,25)`), 90)
				if !slices.Contains(got, 30) || !slices.Contains(got, 45) || slices.Contains(got, 5) || slices.Contains(got, 62) {
					t.Errorf("%s: these count as damaged: %v", name, got)
				}
			}
		})
	}
}

func TestOnlyAPictureThatIsBuiltOnAMissingOneShowsALoss(t *testing.T) {
	var r references
	for _, tc := range []struct {
		rule               string
		order              int
		named              []reference
		key, heeded, lacks bool
	}{
		{"a stream may be joined", 250, []reference{{Order: 249, Used: true}}, false, true, false},
		{"an encoder may leave pictures out", 2, []reference{{Order: 250, Used: true}}, false, true, false},
		{"a name that is not heeded is believed", 3, []reference{{Order: 1, Used: true}}, false, false, false},
		{"one that is shows a loss", 4, []reference{{Order: 3, Used: true}, {Order: 0, Used: true}}, false, true, true},
		{"what is only kept does no harm", 6, []reference{{Order: 4, Used: true}, {Order: 5, Used: false}}, false, true, false},
		{"until it is used", 7, []reference{{Order: 5, Used: true}}, false, false, true},
		{"which is one loss", 8, []reference{{Order: 5, Used: true}}, false, true, false},
		{"a keyframe needs none", 20, []reference{{Order: 18, Used: false}}, true, true, false},
		{"and its leading pictures are left to damage.go", 19, []reference{{Order: 18, Used: true}, {Order: 20, Used: true}}, false, false, false},
	} {
		if got := r.lacks(slice{Order: tc.order, Orders: 256, Names: true, Named: tc.named}, tc.key, tc.heeded); got != tc.lacks {
			t.Errorf("%s: got %v", tc.rule, got)
		}
	}
}
