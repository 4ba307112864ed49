package netem

import "github.com/steadycast/steadycast/internal/base/units"

// bottleneck is a limited capacity, its queue, and the cross traffic in it.
//
// A drop-tail queue stores nothing: it is the distance from the work done by
// now to the work promised. A policer is the same sum without the wait. Only
// the CoDels hold packets, in a scheduler.
type bottleneck struct {
	service  service
	promised work
	free     units.Instant // when promised is done
	limit    work
	polices  bool
	shaper   *shaper

	scheduler *scheduler
	held      int            // the caller's packets in the scheduler
	decided   ring[decision] // and those out of it that Leave has yet to tell

	sources   []source
	nextCross units.Instant
	nextFrom  int // which source that is
}

type decision struct {
	tag     uint64
	at      units.Instant
	verdict Verdict
}

func newBottleneck(spec *Spec, lane *Lane, start units.Instant, d dice) *bottleneck {
	b := &bottleneck{
		service: newService(lane, start),
		limit:   work(lane.QueueLimit()),
		polices: lane.Queue.Kind == Policer,
		sources: newSources(spec, lane, start, d),
	}
	switch kind := lane.Queue.Kind; kind {
	case CoDel, FQCoDel:
		b.scheduler = newScheduler(lane.QueueLimit(), kind == FQCoDel, b.decide)
	case Shaper:
		b.shaper = &shaper{bucket: work(lane.Bucket())}
	}
	b.findNextCross()
	return b
}

// enter returns when the packet's last byte leaves, if it is Delivered.
func (b *bottleneck) enter(now units.Instant, p Packet) (units.Instant, Verdict) {
	if b.nextCross <= now || b.scheduler != nil {
		b.catchUp(now)
	}
	departs, verdict := b.admit(now, p)
	if verdict == Held {
		b.held++
	}
	return departs, verdict
}

func (b *bottleneck) admit(now units.Instant, p Packet) (units.Instant, Verdict) {
	if s := b.scheduler; s != nil {
		if s.backlog > 0 || b.free > now {
			return now, s.enqueue(now, p)
		}
		return b.transmit(b.service.by(now), p.Size), Delivered
	}
	if b.shaper != nil {
		return b.shape(now, p.Size)
	}
	done := b.service.by(now)
	full := b.promised-done+work(p.Size) > b.limit
	switch {
	case full && b.polices:
		return now, Policed
	case full:
		return now, Overflowed
	case b.polices:
		b.promised = max(b.promised, done) + work(p.Size)
		return now, Delivered
	}
	return b.transmit(done, p.Size), Delivered
}

// transmit gives a packet the next place on the service curve.
func (b *bottleneck) transmit(done work, size units.Bytes) units.Instant {
	b.promised = max(b.promised, done) + work(size)
	b.free = b.service.reaches(b.promised)
	return b.free
}

// catchUp plays the cross traffic and the scheduler, in order, up to now.
func (b *bottleneck) catchUp(now units.Instant) {
	for {
		if s := b.scheduler; s != nil && s.backlog > 0 && b.free <= min(now, b.nextCross) {
			if p, ok := s.dequeue(b.free); ok {
				b.decide(p, b.transmit(b.service.by(b.free), p.Size), Delivered)
			}
			continue
		}
		at, from := b.nextCross, b.nextFrom
		if at > now {
			return
		}
		if tag, ok := b.sources[from].emit(at); ok {
			p := Packet{Size: MTU, Flow: uint32(from), Tag: tag, source: b.sources[from]}
			if departs, verdict := b.admit(at, p); verdict == Delivered {
				p.source.departed(departs, tag)
			}
		}
		b.findNextCross()
	}
}

// decide settles a packet that was in the scheduler.
func (b *bottleneck) decide(p Packet, at units.Instant, verdict Verdict) {
	switch {
	case p.source == nil:
		b.held--
		b.decided.push(decision{p.Tag, at, verdict})
	case verdict == Delivered:
		p.source.departed(at, p.Tag)
		b.findNextCross()
	}
}

func (b *bottleneck) findNextCross() {
	b.nextCross = units.Never
	for i, s := range b.sources {
		if at := s.next(); at < b.nextCross {
			b.nextCross, b.nextFrom = at, i
		}
	}
}

func (b *bottleneck) due() units.Instant {
	switch {
	case b.decided.size > 0:
		return b.decided.peek().at
	case b.held > 0:
		return b.free
	}
	return units.Never
}

func (b *bottleneck) leave(now units.Instant) (decision, bool) {
	b.catchUp(now)
	if b.decided.size == 0 {
		return decision{}, false
	}
	return b.decided.pop(), true
}
