package decode

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// From version 7 ffmpeg's decoder, its filters and its output each have a thread, so any may be ahead of another.
func TestAComplaintIsHeldAgainstItsPictureWhicheverThreadIsAhead(t *testing.T) {
	const group, cut = 30, 30 // a keyframe
	for _, words := range []string{"[mpeg4 @ 0x1] [error] Error while decoding stream", "[dec:mpeg4 @ 0x1] [warning] corrupt decoded frame"} {
		for _, decoderAhead := range []int{0, 3, 9} {
			for _, packetsAhead := range []int{1, 2, 25} { // of the decoder, which cannot have a picture before its unit
				var log strings.Builder
				for n := range 3 * group {
					if n == cut-decoderAhead {
						log.WriteString(words + "\n")
					}
					fmt.Fprintf(&log, "frame:%d pts:%d pts_time:0\nlavfi.bbox.w=16\nlavfi.bbox.h=16\n", n, n*int(frameTime/time.Microsecond)<<flagBits)
				}
				stamps, stamped := io.Pipe()
				d := &Decoder{Input: Input{Feed: source.Feed{Codec: ingest.MPEG4}}, stamps: bufio.NewReader(stamps), logged: make(chan struct{}), Child: new(ffmpeg.Child)}
				go d.sortStderr(strings.NewReader(log.String()), stamped)
				for n, told := 0, 0; n < 3*group; n, d.announced = n+1, nil {
					for ; told < n+decoderAhead+packetsAhead; told++ {
						stamp := time.Duration(told) * frameTime
						d.Add(ingest.Unit{Codec: ingest.MPEG4, Key: told%group == 0, PTS: stamp, DTS: stamp, Arrived: time.Unix(1, 0).Add(stamp)})
					}
					testkit.Must(0, d.announce())
					// The picture that it is about is damaged, and so are those up to the next keyframe. That mends the rest.
					if is := d.verdict(d.announced.Stamp); is != (n >= cut-decoderAhead && n < cut+group) {
						t.Errorf("%q, with the decoder %d ahead and the packets %d: picture %d counts as damaged: %v", words, decoderAhead, packetsAhead, n, is)
					}
				}
			}
		}
	}
}

func TestADecoderThatGivesNoPictureWhileAKeyframeIsAwaitedNamesTheSetting(t *testing.T) {
	d := new(Decoder)
	d.Lose(0, verify.JoinedLate)
	if err := d.whySilent(); !errors.Is(err, ffmpeg.ErrSilent) || !strings.Contains(err.Error(), "intra-refresh") {
		t.Errorf("if the decoder gives no picture at all, it says: %v", err)
	}
}
