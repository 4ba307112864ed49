package camera

import (
	"cmp"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// Package ingest says where a source's link has lost something.
// A loss before the container was made shows in none of those, and is left to sequence.go, gaps.go, partial.go and complaints.go.

const (
	// remindOfLoss is how often our log speaks of losses that go on.
	remindOfLoss = 30 * time.Second
)

// doubt is why pictures are not known to be whole.
type doubt string

const (
	joinedLate      doubt = "it was joined between keyframes"
	packetsMissing  doubt = "some of its packets are missing"
	partMissing     doubt = "a picture lacks a part, or is malformed"
	picturesMissing doubt = "some of its pictures are missing"
	unexplainedGap  doubt = "its timestamps have a gap, in which pictures may be missing"
	numbersLeftOut  doubt = "its pictures' numbers leave room for others, which may be missing"
	decodingFailed  doubt = "the decoder found an error"
	unreadable      doubt = "nothing shows a lost part in its codec, or with its encoder's settings"
)

// proved reports whether something is known to be lost, and not only feared.
func (why doubt) proved() bool { return why != unexplainedGap && why != numbersLeftOut }

const (
	keyframesHelp = "a keyframe every second at the source, and no intra-refresh"
	neverWhole    = "the source's pictures can never be known to be whole, so none is sent"
)

var errUnmended error = ffmpeg.Verdict("its pictures need a keyframe, and it sent none")

// lose says that the stream may not be whole, up to so many packets after the last that was heard of.
func (d *decoder) lose(ahead int, why doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.damage.Broken() {
		d.doubt = why
	}
	d.damage.Lost(ahead)
}

// lostBefore takes what has been found of the packet which is being read.
func (d *decoder) lostBefore(found finding, key bool) {
	nth := int(d.packets.Load()) + 1
	first := nth - found.back
	if key { // it may begin to mend what was lost before it
		nth, first = nth-1, min(first, nth-1)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if found.why.proved() || !d.damage.Broken() {
		d.doubt = found.why
	}
	d.damage.LostBefore(first)
	d.damage.LostBefore(nth)
}

// onlyFears reports whether the last doubt proves no loss.
func (d *decoder) onlyFears() bool { return d.doubts(unexplainedGap) || d.doubts(numbersLeftOut) }

func (d *decoder) doubts(why doubt) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.doubt == why
}

// reviewLoss takes a picture that may be damaged. It returns an error if only a new connection would bring a keyframe.
func (d *dater) reviewLoss(p picture) error {
	d.source.mu.Lock()
	why, keyframeAt := cmp.Or(d.source.doubt, packetsMissing), d.source.keyframeAt
	d.source.mu.Unlock()
	switch {
	case !p.damaged:
		d.wholeAt = p.arrived
		return nil
	case p.arrived.Sub(d.lossSaidAt) < remindOfLoss, why == joinedLate && p.arrived.Sub(d.wholeAt) < sourcePatience:
	case d.source.uncounted.Load():
		d.lossSaidAt = p.arrived
		d.Log.Warn(neverWhole,
			"because", "nothing shows a lost datagram in such a stream",
			"try", "MPEG-TS (-f mpegts in ffmpeg, mpegtsmux in GStreamer), RTSP or tcp://; or --source-lossless, if you vouch that its link loses nothing")
	case why == unreadable:
		d.lossSaidAt = p.arrived
		d.Log.Warn(neverWhole, "because", why, "try", "H.264, H.265 or baseline JPEG; or --source-lossless, if you vouch that nothing is lost unseen on its way here")
	default:
		d.lossSaidAt = p.arrived
		remedy := keyframesHelp
		if why == packetsMissing {
			remedy += "; a longer SRT latency, or RTMP or RTSP"
		} else if (why == picturesMissing || !why.proved()) && !d.Source.Lossless {
			remedy += "; a steady frame rate, and -refs 2 in x264; or --source-lossless, if you vouch that only its encoder leaves pictures out"
		}
		d.Log.Warn("the source's pictures are not known to be whole, so none is sent until its next keyframe", "because", why, "try", remedy)
	}
	if min(p.arrived.Sub(d.wholeAt), p.arrived.Sub(keyframeAt)) > connectPatience && d.mayHangUp() {
		return errUnmended
	}
	return nil
}

// whySilent adds what is known to errSilent. ffmpeg 9 gives no picture of H.265 that is built on a missing one.
func (d *decoder) whySilent() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.damage.Broken() {
		return ffmpeg.ErrSilent
	}
	return fmt.Errorf("%w, while a keyframe was awaited because %s; try %s", ffmpeg.ErrSilent, d.doubt, keyframesHelp)
}
