//go:build unix

package camera

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
)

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
	d, err := decoders.Open(ctx)
	if err != nil {
		t.Fatalf("no picture, though a keyframe has come: %v", err)
	}
	d.End(nil)
}
