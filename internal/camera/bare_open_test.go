//go:build unix

package camera

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// ffmpeg counts the pictures that come, so those that were lost leave no gap in its timestamps.
// The agent is told that each of the others came just when it was taken.
func TestBareMPEG2IsNotLateForThePicturesThatItLost(t *testing.T) {
	const before, lost, after = 30, 15, 90
	header := []byte{0, 0, 1, 0xb3}
	each := bytes.Split(encodedBy("-vf loop=2:50 -r 25 -c:v mpeg2video -g 1 -q 31 -f mpeg2video"), header)
	source, pipe := standingPipe(t)
	go pipe.Write(bytes.Repeat(bytes.Join(slices.Delete(each, 1+before, 1+before+lost), header), 10))
	d := testkit.Must(source.decode(t.Context(), new(tap.Tap), func(*ffmpeg.Child) {}))
	defer d.close(nil)
	agent, sent := countedSource(source, 25), false
	agent.source.counter.interval = 0 // ffmpeg's count is left as it is
	for taken := range time.Duration(before + lost + after) {
		if taken < before || taken >= before+lost {
			stamp := testkit.Must(d.next()).stamp
			d.Watchdog.Stop()
			sent, _ = agent.take(picture{stamp: stamp, arrived: takeOff.Add(taken * time.Second / 25)})
		}
	}
	if agent.delay().Late() || !sent || !d.untimed.Load() {
		t.Errorf("it is on time, and still dark: %+v", agent.delay())
	}
}

// ffmpeg looks for a format only each time that it has read twice as much. This keyframe comes just after
// it has looked at 256 kB, and in a thin stream its next look is later than we wait.
func TestThinBareH265ThatIsJoinedMidwayIsShownFromItsNextKeyframe(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can look into a pipe")
	}
	const looked, patience = 256 << 10, 5 * time.Second
	whole := encodedBy(eagerEncoders["H.265"] + " -f hevc")
	trailing := []byte{0, 0, 1, 2, 1}
	rest := whole[bytes.Index(whole, trailing):]
	source, pipe := standingPipe(t)
	source.line = new(line)
	go pipe.Write(slices.Concat(bytes.Repeat(rest, looked/len(rest)+1), whole, whole))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	d, err := source.open(ctx)
	if err != nil {
		t.Fatalf("no picture, though a keyframe has come: %v", err)
	}
	d.close(nil)
}

func TestNoOtherFormatIsReadAwayAsABareStream(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"mpeg2video -f mpeg2video", "mpeg4 -f m4v", "mjpeg -f mjpeg", "libx264 -f mpegts", "libx264 -f vob", "libx264 -f asf", "libx264 -f h264"} {
		stream := encodedBy("-c:v " + format)
		if at := firstSet(stream); at >= 0 {
			stream = stream[:at]
		}
		for end := 0; end < min(len(stream), 16<<10); end += 50 {
			if slices := bareSlices(stream[:end]); slices > 2 {
				t.Fatalf("%s begins with %d slices", format, slices)
			}
		}
	}
}
