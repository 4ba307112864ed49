//go:build unix

package camera

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// The pictures that come are counted, so those that were lost leave no gap in the timestamps.
// The agent is told that each of the others came just when it was taken.
func TestBareMPEG2IsNotLateForThePicturesThatItLost(t *testing.T) {
	const before, lost, after = 30, 15, 90
	header := []byte{0, 0, 1, 0xb3}
	each := bytes.Split(encodedBy("-vf loop=2:50 -r 25 -c:v mpeg2video -g 1 -q 31 -f mpeg2video"), header)
	src, pipe := standingPipe(t)
	go pipe.Write(bytes.Repeat(bytes.Join(slices.Delete(each, 1+before, 1+before+lost), header), 2))
	d := testkit.Must(open(t.Context(), src))
	defer d.close(nil)
	agent, sent := countedSource(src, 25), false
	agent.source.counter.interval = 0 // that count is left as it is
	for taken := range time.Duration(before + lost + after) {
		if taken < before || taken >= before+lost {
			stamp := testkit.Must(d.next()).stamp
			d.Watchdog.Stop()
			sent, _ = agent.take(picture{stamp: stamp, arrived: takeOff.Add(taken * time.Second / 25)})
		}
	}
	if agent.delay().Late() || !sent || !d.Untimed.Load() {
		t.Errorf("it is on time, and still dark: %+v", agent.delay())
	}
}

// ffmpeg would look for a format only each time that it had read twice as much, and this keyframe comes just after 256 kB.
func TestThinBareH265ThatIsJoinedMidwayIsShownFromItsNextKeyframe(t *testing.T) {
	const looked, patience = 256 << 10, 5 * time.Second
	whole := encodedBy(eagerEncoders["H.265"] + " -f hevc")
	trailing := []byte{0, 0, 1, 2, 1}
	rest := whole[bytes.Index(whole, trailing):]
	src, pipe := standingPipe(t)
	decoders := decodersOf(t.Context(), src, source.Options{})
	go pipe.Write(slices.Concat(bytes.Repeat(rest, looked/len(rest)+1), whole, whole))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	d, err := decoders.open(ctx)
	if err != nil {
		t.Fatalf("no picture, though a keyframe has come: %v", err)
	}
	d.close(nil)
}
