package camera

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// From version 7 ffmpeg's decoder, its filters and each of its outputs have a thread, so any may be ahead of another.
func TestAComplaintIsHeldAgainstItsPictureWhicheverThreadIsAhead(t *testing.T) {
	const group, cut = 30, 30 // a keyframe
	for _, words := range []string{"[mpeg4 @ 0x1] [error] Error while decoding stream", "[dec:mpeg4 @ 0x1] [warning] corrupt decoded frame"} {
		for _, decoderAhead := range []int{0, 3, 9} {
			for _, packetsAhead := range []int{0, 1, 25} {
				var log strings.Builder
				for n := range 3 * group {
					if n == cut-decoderAhead {
						log.WriteString(words + "\n")
					}
					fmt.Fprintf(&log, "frame:%d pts:%d pts_time:0\nlavfi.bbox.w=16\nlavfi.bbox.h=16\n", n, 2*n*int(frameTime/time.Microsecond))
				}
				stamps, stamped := io.Pipe()
				warnings, warned := io.Pipe()
				d := &decoder{copies: true, stamps: bufio.NewReader(stamps), mute: watchWarnings(warnings), Child: new(ffmpeg.Child)}
				d.decoded.Store(1)
				go d.sortStderr(strings.NewReader(log.String()), stamped, warned)
				for n, told := 0, 0; n < 3*group; n, d.announced = n+1, nil {
					testkit.Must(0, d.announce())
					for ; told < n+packetsAhead; told++ {
						stamp := time.Duration(told) * frameTime
						d.damage.Packet(stamp, told%group == 0, false)
						d.holding.Packet(stamp, stamp)
					}
					if is := d.judge(d.announced.stamp); is != (n >= cut-decoderAhead && min(n, told-1) < cut+group) { // a keyframe mends once it is heard of
						t.Errorf("%q, with the decoder %d ahead and the packets %d: picture %d counts as damaged: %v", words, decoderAhead, packetsAhead, n, is)
					}
				}
			}
		}
	}
}
