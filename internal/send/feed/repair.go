package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	// maxTries bounds what a flood of NACKs can make a relay send.
	maxTries = 6
	// maxKept bounds the log. The deadline empties it long before.
	maxKept = 4096
)

// repaired returns when a packet that went missing was last sent, or now if it has yet to be sent again.
func repaired(now units.Instant, p *send.Packet) units.Instant {
	if p.Lost && !p.Arrived {
		return now
	}
	return p.Sent
}

// repairs remembers the packets that could still be on time, and which of them
// to send again. A NACK tells of a loss first; the reports also tell of a lost
// repair, and of a lost NACK.
type repairs struct {
	send.Stream
	echoes ring.Ring[echo] // one for each of a packet's tries at most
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
		if p := r.Log.At(e.n); p != nil {
			r.enqueue(e.n, p)
		}
		r.echoes.Pop()
	}
	return units.Never
}

// nacked takes a NACK by when it arrived, which may be long before it was read.
func (r *repairs) nacked(arrived units.Instant, seq uint16, rtt, queue time.Duration) {
	// A NACK that crossed with a repair says nothing of that repair. Nor does one
	// that crossed with the packet itself, as a viewer's guess after a stall does.
	if n, p := r.Find(seq); p != nil && (p.Tries == 0 && arrived.Sub(p.Sent) > rtt*2/3 || arrived.Sub(p.Sent) > rtt+queue) {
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
		told.losses = told.losses || s.Lost
		switch n, p := r.Find(s.Seq); {
		case p == nil:
		case s.Stream == 0:
			if s.Lost && s.Seq != 0 { // parity, and not padding
				p.Parity = max(p.Parity, 1) - 1
			}
		case !s.Lost:
			p.Arrived = true
			if age := time.Duration(p.Age) * time.Millisecond; age+s.Queue > told.age && p.Tries == 0 && n >= r.Keyframe {
				told.captured, told.age = s.At.Add(-age), age+s.Queue
			}
		case s.At == p.Sent:
			p.Lost, p.Missed = true, true
			r.enqueue(n, p)
		}
	}
	return told
}

// Resend repairs, unasked, what was sent from one time to another and has not
// been acknowledged.
func (f *Feed) Resend(from, until units.Instant) {
	r := &f.track.repairs
	for n := r.Log.Head() - int64(r.Log.Len()); n < r.Log.Head(); n++ {
		if p := r.Log.At(n); f.link.unheardOf(p) && from <= p.Sent && p.Sent <= until && f.link.mayBeUnwritten(p) {
			p.Strayed = true
			r.enqueue(n, p)
		}
	}
}

// mayBeUnwritten reports whether the shell may have dropped a packet as stale. A thrifty relay has no time to
// repeat those that it is known to have written, of which a quiet viewer has a quarter of a second unreported.
func (ln *link) mayBeUnwritten(p *send.Packet) bool {
	return !ln.Trains.Thrifty() || ln.Lateness == nil || ln.Lateness(ln.Session, p.Sent) > session.StaleAfter*3/4
}

// unheardOf reports whether no report has reached as far as p. A clump has one
// send time, so the last report may have ended in the middle of it.
func (ln *link) unheardOf(p *send.Packet) bool { return !p.Arrived && p.Sent >= ln.Ledger.Acked() }

func (r *repairs) enqueue(n int64, p *send.Packet) {
	if p.Tries < maxTries {
		r.Repair(n, p)
	}
}

// forgo takes off the queue all but those that have strayed.
func (r *repairs) forgo() {
	r.Forgo(func(p *send.Packet) bool { return p.Strayed && p.Tries < maxTries })
}

// missing reports whether a packet since the last keyframe began was lost, and is not known to have been repaired.
func (r *repairs) missing() bool {
	for n := max(r.Log.Tail(), r.Keyframe); n < r.Log.Head(); n++ {
		if p := r.Log.At(n); p.Missed && !p.Arrived {
			return true
		}
	}
	return false
}
