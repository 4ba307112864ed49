package camera

import "slices"

// ffmpeg decodes what is left of an H.265 picture with no error, and now and then of H.264 or MJPEG. So the loss of a part must show
// in some other way: in its syntax (syntax.go), in the link's own count, in RTP's fragments (ingest/payloads.go), or in a checksum (complaints.go).

// lossy reports whether the source's link may leave bytes out, and hand on the rest as if it had not.
// SRT and RIST do once their latency has run out.
func (s Source) lossy() bool {
	return !s.Lossless && s.remote() && slices.Contains([]string{"udp", "udplite", "srt", "rist"}, parseAddress(s.Name).scheme)
}
