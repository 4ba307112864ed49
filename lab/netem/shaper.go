package netem

import "github.com/steadycast/steadycast/internal/base/units"

// shaper is a token bucket with a queue, as Linux's tbf. A packet leaves whole as
// soon as there are tokens for it, so it may run ahead of the service curve by
// the depth of the bucket.
type shaper struct {
	bucket  work
	waiting ring[departure]
	backlog units.Bytes
}

type departure struct {
	at   units.Instant
	size units.Bytes
}

func (b *bottleneck) shape(now units.Instant, size units.Bytes) (units.Instant, Verdict) {
	s := b.shaper
	for s.waiting.size > 0 && s.waiting.peek().at <= now {
		s.backlog -= s.waiting.pop().size
	}
	if work(s.backlog+size) > b.limit {
		return now, Overflowed
	}
	done := b.service.by(now)
	b.promised, b.free = max(b.promised, done)+work(size), max(b.free, now)
	if owed := b.promised - s.bucket; owed > done {
		b.free = max(b.free, b.service.reaches(owed))
	}
	s.waiting.push(departure{b.free, size})
	s.backlog += size
	return b.free, Delivered
}
