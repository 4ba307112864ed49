package dating

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// Package ingest says where a source's link has lost something.
// A loss before the container was made shows in none of those, and is left to sequence.go, gaps.go, partial.go and complaints.go.

const (
	// remindOfLoss is how often our log speaks of losses that go on.
	remindOfLoss = 30 * time.Second
)

const (
	neverWhole = "the source's pictures can never be known to be whole, so none is sent"
)

// Doubt says whether pictures are being withheld as not known to be whole. The next Review tells the relay, for its viewers.
func (d *Dater) Doubt(withheld bool) { d.doubted = withheld }

// ReviewLoss takes a picture that may be damaged. It returns an error if only a new connection would bring a keyframe.
func (d *Dater) ReviewLoss(p decode.Picture) error {
	why, keyframeAt, _ := d.source.LastDoubt()
	why = cmp.Or(why, verify.PacketsMissing)
	switch {
	case !p.Damaged:
		d.wholeAt = p.Arrived
		return nil
	case p.Arrived.Sub(d.lossSaidAt) < remindOfLoss, why == verify.JoinedLate && p.Arrived.Sub(d.wholeAt) < source.SourcePatience:
	case d.source.Uncounted.Load():
		d.lossSaidAt = p.Arrived
		d.Log.Warn(neverWhole,
			"because", "nothing shows a lost datagram in such a stream",
			"try", "MPEG-TS (-f mpegts in ffmpeg, mpegtsmux in GStreamer), RTSP or tcp://; or --source-lossless, if you vouch that its link loses nothing")
	case why == verify.Unreadable:
		d.lossSaidAt = p.Arrived
		d.Log.Warn(neverWhole, "because", why, "try", "H.264, H.265 or baseline JPEG; or --source-lossless, if you vouch that nothing is lost unseen on its way here")
	default:
		d.lossSaidAt = p.Arrived
		remedy := source.KeyframesHelp
		if why == verify.PacketsMissing {
			remedy += "; a longer SRT latency, or RTMP or RTSP"
		} else if (why == verify.PicturesMissing || !why.Proved()) && !d.Source.Lossless {
			remedy += "; a steady frame rate, and -refs 2 in x264; or --source-lossless, if you vouch that only its encoder leaves pictures out"
		}
		d.Log.Warn("the source's pictures are not known to be whole, so none is sent until its next keyframe", "because", why, "try", remedy)
	}
	if min(p.Arrived.Sub(d.wholeAt), p.Arrived.Sub(keyframeAt)) > source.ConnectPatience && d.mayHangUp() {
		return source.ErrUnmended
	}
	return nil
}
