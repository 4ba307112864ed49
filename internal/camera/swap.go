package camera

import (
	"bytes"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// ffmpeg keeps its first decoder when a sender is replaced by one with another codec. As a rule that gives no
// picture, and the watchdog starts anew. But H.264's makes a picture of MPEG-2 now and then, which keeps the watchdog quiet.

var errOtherCodec error = ffmpeg.Verdict("it has changed its codec")

// mpeg2Sequence begins each of MPEG-2's keyframes. H.264 between start codes cannot have it, since it sets a forbidden bit.
const mpeg2Sequence = startCode + "\xb3"

// swapWatch takes the bytes of H.264's packets, and ends their decoder if they are MPEG-2's.
type swapWatch struct{ *decoder }

func (w swapWatch) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(mpeg2Sequence)) {
		w.Kill(errOtherCodec)
	}
	return len(p), nil
}
