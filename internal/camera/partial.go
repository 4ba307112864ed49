package camera

import (
	"slices"

	"github.com/steadycast/steadycast/internal/camera/address"
)

// ffmpeg decodes what is left of an H.265 picture with no error, and now and then of H.264 or MJPEG. So the loss of a part must show
// in some other way: in its syntax (syntax.go), in the link's own count, in RTP's fragments (ingest/payloads.go), or in a checksum (complaints.go).

// lossy reports whether the source's link may leave bytes out, and hand on the rest as if it had not.
// SRT and RIST do once their latency has run out.
func (s Source) lossy() bool {
	return !s.Lossless && s.remote() && slices.Contains([]string{"udp", "udplite", "srt", "rist"}, address.Parse(s.Name).Scheme)
}

// hidesSplices reports whether a codec's decoder takes any bytes, if there are enough. After a lost datagram, a container makes up a frame with the next one's.
func hidesSplices(codec string) bool {
	return slices.Contains(neverInDatagrams, codec) || slices.Contains(uncompressed, codec)
}

// readsNUT is how ffmpeg's log names that container. Its timestamps build on one another, so a loss need leave no gap in them.
const readsNUT = "Input #0, nut,"

// readsAVI does the same for one whose timestamps only count the pictures that came. That matters if one is built on another.
const readsAVI = "Input #0, avi,"
