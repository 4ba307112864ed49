package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// maxTries bounds what a flood of NACKs can make a relay send.
	maxTries = 6
	// maxKept bounds the log. The deadline empties it long before.
	maxKept = 4096
)

// sentPacket is where to find a packet again. Two fit in a cache line.
type sentPacket struct {
	index           media.Index   // padding is in no track, and has its timestamp here
	sent            units.Instant // most recently
	transportSeq    uint16        // the first time
	padding         uint16        // the size of padding that took a sequence number
	age             uint16        // of its frame when it was first sent, in milliseconds
	layer           media.Layer   // NoLayer for padding
	tries           uint8
	parity          uint8 // how many parity packets came next, of those not known to be lost
	queued, arrived bool
	marked          bool // padding that has the marker bit
	strayed         bool // it was not lost on the link, but never got on to it
	missed          bool // some sending of it failed, by a report
	lost            bool // its latest sending failed, by a report: a NACK may be a guess
}

// repaired returns when a packet that went missing was last sent, or now if it has yet to be sent again.
func (p *sentPacket) repaired(now units.Instant) units.Instant {
	if p.lost && !p.arrived {
		return now
	}
	return p.sent
}

// repairs remembers the packets that could still be on time, and which of them
// to send again. A NACK tells of a loss first; the reports also tell of a lost
// repair, and of a lost NACK.
type repairs struct {
	log      ring.Ring[sentPacket] // numbered by RTP sequence number
	queue    ring.Ring[int64]      // holds each at most once, so the log bounds it
	keyframe int64                 // the number that the last one began at
	echoes   ring.Ring[echo]       // one for each of a packet's tries at most
}

// echo is a repair to be sent once more, unasked.
type echo struct {
	n   int64
	due units.Instant
}

// releaseEchoes queues those that are due, and returns when the next will be.
func (r *repairs) releaseEchoes(now units.Instant) units.Instant {
	for e := r.echoes.Oldest(); e != nil; e = r.echoes.Oldest() {
		if e.due > now {
			return e.due
		}
		if p := r.log.At(e.n); p != nil {
			r.enqueue(e.n, p)
		}
		r.echoes.Pop()
	}
	return units.Never
}

// nextSeq returns the RTP sequence number of the next packet.
func (r *repairs) nextSeq() uint16 { return uint16(r.log.Head()) }

func (r *repairs) add(p sentPacket) {
	for r.log.Len() > 0 && (r.log.Len() == maxKept || p.sent.Sub(r.log.Oldest().sent) > media.Deadline) {
		r.log.Pop()
	}
	r.log.Push(p)
}

// nacked takes a NACK by when it arrived, which may be long before it was read.
func (r *repairs) nacked(arrived units.Instant, seq uint16, rtt, queue time.Duration) {
	n := wire.Unwrap(r.log.Head(), seq)
	// A NACK that crossed with a repair says nothing of that repair. Nor does one
	// that crossed with the packet itself, as a viewer's guess after a stall does.
	if p := r.log.At(n); p != nil && (p.tries == 0 && arrived.Sub(p.sent) > rtt*2/3 || arrived.Sub(p.sent) > rtt+queue) {
		r.enqueue(n, p)
	}
}

// news is what one report says of the frames since the last keyframe.
type news struct {
	losses bool
	// The packet that was oldest when it left the bottleneck, repairs aside.
	captured units.Instant
	age      time.Duration
}

func (r *repairs) reported(samples []path.Sample) (told news) {
	for i := range samples {
		s := &samples[i]
		n := wire.Unwrap(r.log.Head(), s.Seq)
		told.losses = told.losses || s.Lost
		switch p := r.log.At(n); {
		case p == nil:
		case !s.Video:
			if s.Lost && s.Seq != 0 { // parity, and not padding
				p.parity = max(p.parity, 1) - 1
			}
		case !s.Lost:
			p.arrived = true
			if age := time.Duration(p.age) * time.Millisecond; age+s.Queue > told.age && p.tries == 0 && n >= r.keyframe {
				told.captured, told.age = s.At.Add(-age), age+s.Queue
			}
		case s.At == p.sent:
			p.lost, p.missed = true, true
			r.enqueue(n, p)
		}
	}
	return told
}

// video returns the packet that was sent, unless it was padding or its track has let go of it.
func (f *Feed) video(p *sentPacket) *media.Packet {
	if p.layer == media.NoLayer {
		return nil
	}
	return f.Camera.Tracks[p.layer].At(p.index)
}

// Resend repairs, unasked, what was sent from one time to another and has not
// been acknowledged.
func (f *Feed) Resend(from, until units.Instant) {
	r := &f.repairs
	for n := r.log.Head() - int64(r.log.Len()); n < r.log.Head(); n++ {
		if p := r.log.At(n); f.unheardOf(p) && from <= p.sent && p.sent <= until {
			p.strayed = true
			r.enqueue(n, p)
		}
	}
}

// unheardOf reports whether no report has reached as far as p. A clump has one
// send time, so the last report may have ended in the middle of it.
func (f *Feed) unheardOf(p *sentPacket) bool { return !p.arrived && p.sent >= f.ledger.Acked() }

func (r *repairs) enqueue(n int64, p *sentPacket) {
	if !p.queued && !p.arrived && p.tries < maxTries && p.layer != media.NoLayer {
		p.queued = true
		r.queue.Push(n)
	}
}

// pending returns the next packet to repair, and its number.
func (r *repairs) pending() (int64, *sentPacket) {
	for r.queue.Len() > 0 {
		n := *r.queue.Oldest()
		if p := r.log.At(n); p != nil && !p.arrived {
			return n, p
		}
		r.queue.Pop()
	}
	return 0, nil
}

// done takes p, the pending packet, off the queue.
func (r *repairs) done(p *sentPacket) {
	p.queued = false
	r.queue.Pop()
}

// forgo takes off the queue all but those that have strayed.
func (r *repairs) forgo() {
	for range r.queue.Len() {
		n := *r.queue.Oldest()
		if r.queue.Pop(); r.log.At(n) == nil {
			continue
		}
		p := r.log.At(n)
		if p.queued = false; p.strayed {
			r.enqueue(n, p)
		}
	}
}

// missing reports whether a packet since the last keyframe began was lost, and is not known to have been repaired.
func (r *repairs) missing() bool {
	for n := max(r.log.Tail(), r.keyframe); n < r.log.Head(); n++ {
		if p := r.log.At(n); p.missed && !p.arrived {
			return true
		}
	}
	return false
}
