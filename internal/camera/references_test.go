package camera

import (
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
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
		rule            string
		order           int
		named           []reference
		key, gap, lacks bool
	}{
		{"a stream may be joined", 250, []reference{{249, true}}, false, true, false},
		{"an encoder may leave pictures out", 2, []reference{{250, true}}, false, true, false},
		{"with no gap it is believed", 3, []reference{{1, true}}, false, false, false},
		{"unless one follows", 4, []reference{{3, true}}, false, true, true},
		{"what is only kept does no harm", 6, []reference{{4, true}, {5, false}}, false, true, false},
		{"until it is used", 7, []reference{{5, true}}, false, false, true},
		{"which is one loss", 8, []reference{{5, true}}, false, true, false},
		{"a keyframe needs none", 20, []reference{{18, false}}, true, true, false},
		{"and its leading pictures are left to damage.go", 19, []reference{{18, true}, {20, true}}, false, false, false},
	} {
		if got := r.lacks(slice{order: tc.order, orders: 256, names: true, named: tc.named}, tc.key, tc.gap); got != tc.lacks {
			t.Errorf("%s: got %v", tc.rule, got)
		}
	}
}

// Encoders in hardware mostly name a set by its place in the SPS.
func TestASetOfReferencesMayBeInTheSPS(t *testing.T) {
	sets := []*h265.SPS_ShortTermRefPicSet{{}, {}, {DeltaPocS0: []int32{-1, -3}, UsedByCurrPicS0Flag: []bool{true, false}}}
	got, ok := readReferences(fields{data: []byte{0b1_10_00000}}, slice{order: 1, orders: 16}, sets)
	if !ok || !slices.Equal(got, []reference{{0, true}, {14, false}}) {
		t.Errorf("got %v, %v", got, ok)
	}
}
