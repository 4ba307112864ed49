package transcode

import "time"

const (
	// A transcoder has stalled if it has owed a picture for stallAfter, and given none. Its first may take firstWithin, beyond its way from the keyframe.
	stallAfter, firstWithin = 100 * time.Millisecond, 2500 * time.Millisecond
	// It lags if it has been over mostLag behind for lagAfter, and has not gained.
	mostLag, lagAfter = 200 * time.Millisecond, 500 * time.Millisecond
	// Its encoders have failed if they give no frame of mostUnframed's worth of pictures. They may take firstWithin to start.
	mostUnframed = 400 * time.Millisecond
)

// pace follows whether a transcoder keeps up. It is judged by the units that it owes, so a pilot's silence is not held against it.
type pace struct {
	began time.Time

	answered           int // the last unit that has given a picture
	pictureAt          time.Time
	firstFrameAt       time.Time
	unframed           int // pictures that should have given a frame, since the last did
	owingAt, laggingAt time.Time
	lag                int // in pictures, at laggingAt

	// As of the last review.
	stalledFor time.Duration
	ailing     bool
}

func (p *pace) picture(now time.Time, nth int, encoded bool) {
	p.answered, p.pictureAt = max(p.answered, nth), now
	if encoded {
		p.unframed++
	}
}

func (p *pace) frame(now time.Time) {
	p.unframed = 0
	if p.firstFrameAt.IsZero() {
		p.firstFrameAt = now
	}
}

// review takes the number of a unit that has just come.
func (p *pace) review(now time.Time, newest int, o Orders, r *restart) {
	span := func(pictures int) time.Duration {
		return time.Duration(float64(pictures) / max(o.Shape.Rate, 1) * float64(time.Second))
	}
	if r.broken {
		p.answered = newest
	}
	owed := newest - p.answered - o.Reordered - o.Shape.FrameThreads() - 1
	p.owingAt = since(p.owingAt, now, owed > 0)
	p.laggingAt = since(p.laggingAt, now, span(owed) > mostLag && !p.pictureAt.IsZero())
	if gains := owed < p.lag-2; p.laggingAt.Equal(now) || gains && !p.laggingAt.IsZero() {
		p.laggingAt, p.lag = now, owed
	}
	p.stalledFor = 0
	switch {
	case p.pictureAt.IsZero():
		p.stalledFor = max(0, now.Sub(p.began)-r.takes(o))
	case owed > 0:
		p.stalledFor = max(0, min(now.Sub(p.owingAt), now.Sub(p.pictureAt))-stallAfter)
	}
	patience := mostUnframed
	if p.firstFrameAt.IsZero() {
		patience = firstWithin
	}
	lags := !p.laggingAt.IsZero() && now.Sub(p.laggingAt) > lagAfter
	p.ailing = p.stalledFor > 0 || lags || p.unframed > 4 && span(p.unframed) > patience
}

// keepsUp reports whether it has made frames for so long, and is not behind.
func (p *pace) keepsUp(now time.Time, proof time.Duration) bool {
	return !p.firstFrameAt.IsZero() && now.Sub(p.firstFrameAt) >= proof && p.laggingAt.IsZero() && !p.ailing
}

// since returns from when something has held without a break, or zero if it does not.
func since(from, now time.Time, holds bool) time.Time {
	switch {
	case !holds:
		return time.Time{}
	case from.IsZero():
		return now
	}
	return from
}
