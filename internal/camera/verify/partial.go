package verify

import (
	"slices"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// ffmpeg decodes what is left of an H.265 picture with no error, and now and then of H.264 or MJPEG. So the loss of a part must show
// in some other way: in its syntax (syntax.go), in the link's own count, in RTP's fragments (ingest/payloads.go), or in a checksum (complaints.go).

// hidesSplices reports whether a codec's decoder takes any bytes, if there are enough. After a lost datagram, a container makes up a frame with the next one's.
func hidesSplices(codec string) bool {
	return slices.Contains(neverInDatagrams, codec) || slices.Contains(uncompressed, codec)
}

// largestWhole is about the most of a packet that ffmpeg gathers from MPEG-TS before it hands that on. The picture before
// a larger one is then known to have ended, a frame sooner than others are.
const largestWhole = 200_000

// heedFormat takes each unit before it is decoded.
func (d *Tracker) heedFormat(u ingest.Unit) {
	f := u.Format
	if f == nil {
		return
	}
	if f.Parsed && f.Container == container.MPEGTS && len(u.Data) > largestWhole {
		d.Large.Add(1)
	}
	if d.Lossy && hidesLosses(u) {
		d.Uncounted.Store(true)
	}
}

// hidesLosses reports whether a unit's container could lose a datagram with no sign.
func hidesLosses(u ingest.Unit) bool {
	switch {
	case u.Untimed, hidesSplices(string(u.Codec)):
		return true
	case u.Format.Container == container.NUT: // its timestamps build on one another, so a loss need leave no gap in them
		return true
	case u.Format.Container == container.AVI && !u.Key: // its timestamps only count the pictures that came
		return true
	}
	return u.Codec == ingest.H265 && u.Format.Headed()
}
