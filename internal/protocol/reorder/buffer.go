// Package reorder puts one RTP stream back in order. It decides which missing
// packets to ask for, and when to stop waiting for them.
package reorder

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// maxSpan bounds a Buffer. It holds the deadline's worth of 45 Mbps.
	maxSpan = 2048
	// lookBack is how many packets are asked for before a stream's first, if
	// that one is no place to start.
	lookBack = 16
	// patience is how long a whole keyframe waits for a hole before it. Taking
	// it at once would skip frames that a repair is about to save; waiting much
	// longer would turn the gap into a freeze, which begins at 200 ms.
	patience = 130 * time.Millisecond
	// grace lets a packet that was merely passed by another arrive, even on a
	// path so slow that all its packets have expired.
	grace = 20 * time.Millisecond
)

// Packet is what a Buffer keeps of an RTP packet.
type Packet struct {
	Seq       uint16
	Timestamp media.Timestamp
	Marker    bool
	Codec     media.Codec
	// Entry says that the stream can be taken up here: a keyframe starts.
	Entry  bool
	Repair bool  // it came as a retransmission
	Rank   uint8 // as in its header
	// Orientation is not Stated if the stream's last one stands.
	Orientation wire.Orientation
	Arrived     units.Instant
	// Expires is when its frame becomes useless, and with it all earlier ones.
	Expires units.Instant
	Payload []byte
}

// spare holds the packets that no Buffer is using. Most Buffers are empty most
// of the time, so thousands of them share a few.
var spare = sync.Pool{New: func() any { return new(Packet) }}

// Outcome is what became of a packet given to a Buffer.
type Outcome uint8

// The outcomes.
const (
	Taken     Outcome = iota
	Repaired          // it filled a hole that had been asked for
	Duplicate         // or too late
	Jumped            // it was so far from the others that they were dropped
)

type slot struct {
	packet *Packet // nil for a hole
	// A hole was noticed when a later packet came, and last asked for at asked.
	noticed, asked units.Instant
}

// Buffer is one stream's packets, from the next one due to the highest seen.
// The zero Buffer is ready to use.
type Buffer struct {
	slots []slot // the last is never a hole
	front int    // of slots, which are reused once they are empty
	next  int64  // the sequence number of slots[front]
	holes int

	started  bool
	guessing bool // the holes at the front come from lookBack
	gap      bool // something was given up before the packet at the front
	moved    units.Instant
	tail     tail
	window   window

	// Lost counts the packets given up.
	Lost int64
	// Skipped counts the holes that were ever made. Each is work, though no packet came for it.
	Skipped int64
	// Grace is how much longer a hole is waited for, for the sake of a delayed picture.
	Grace time.Duration
}

// Add takes a copy of p.
func (b *Buffer) Add(p Packet) Outcome {
	outcome := Taken
	at := int(wire.Unwrap(b.next, p.Seq) - b.next)
	if !b.started || at >= maxSpan || at < -maxSpan {
		// A repair from far away is only old. But one may be the first to come, if
		// the stream began just as the receiver's address changed.
		if b.started && p.Repair {
			return Duplicate
		}
		if b.started {
			outcome = Jumped
		}
		b.restart(p.Seq)
		at = lookBack
	}
	switch held := len(b.held()); {
	case at >= held:
		b.holes, b.Skipped = b.holes+at-held, b.Skipped+int64(at-held)
		for range at - held + 1 {
			b.slots = append(b.slots, slot{noticed: p.Arrived})
		}
		b.tail.note(p)
	case at < 0 || b.held()[at].packet != nil:
		return Duplicate
	default:
		b.holes--
		if b.held()[at].asked != 0 {
			outcome = Repaired
		}
		if !p.Repair {
			b.window.filled(&b.held()[at], p.Arrived)
		}
	}

	kept := spare.Get().(*Packet)
	p.Payload = append(kept.Payload[:0], p.Payload...)
	p.Expires = max(p.Expires, p.Arrived.Add(grace))
	*kept = p
	b.held()[at].packet = kept
	return outcome
}

// Peek returns the next packet in order, or nil if there is none or it must
// wait. gap says that packets before it were given up. A caller that is adrift,
// with no use for anything but a keyframe, gets one without waiting.
func (b *Buffer) Peek(now units.Instant, adrift bool) (p *Packet, gap bool) {
	if len(b.held()) == 0 {
		return nil, false
	}
	if b.held()[0].packet == nil {
		when, to := b.giveUp(adrift)
		if now < when {
			return nil, false
		}
		b.skip(to)
	}
	return b.held()[0].packet, b.gap
}

// Pop drops the packet that Peek returned.
func (b *Buffer) Pop(now units.Instant) {
	b.discard(1)
	b.gap, b.guessing, b.moved = false, false, now
	// A reader that wakes from a stall has the rest of the frame waiting unread.
	b.tail.since = max(b.tail.since, now)
}

// Abandon stops waiting for the packets that are missing so far.
func (b *Buffer) Abandon() {
	if b.holes == 0 {
		return
	}
	for _, s := range b.held() {
		if s.packet != nil {
			s.packet.Expires = min(s.packet.Expires, s.packet.Arrived)
		}
	}
}

// HasHoles reports whether a packet is missing before one that is held.
func (b *Buffer) HasHoles() bool { return b.holes > 0 }

// HasEntry reports whether a keyframe has begun to arrive.
func (b *Buffer) HasEntry() bool {
	return slices.ContainsFunc(b.held(), func(s slot) bool { return s.packet != nil && s.packet.Entry })
}

// GivesUp returns when Peek will stop waiting for a hole, or Never.
func (b *Buffer) GivesUp(adrift bool) units.Instant {
	if len(b.held()) == 0 || b.held()[0].packet != nil {
		return units.Never
	}
	when, _ := b.giveUp(adrift)
	return when
}

// giveUp returns when to stop waiting for the hole at the front, and where to
// go on from.
func (b *Buffer) giveUp(adrift bool) (when units.Instant, to int) {
	held := b.held()
	to = slices.IndexFunc(held, func(s slot) bool { return s.packet != nil })
	when = held[to].packet.Expires.Add(b.Grace)
	entry := -1
	for i := to; i < len(held); i++ {
		p := held[i].packet
		switch {
		case p == nil:
			entry = -1
		case p.Entry && (adrift || b.guessing):
			return 0, i
		case p.Entry && entry < 0:
			entry = i
		}
		if entry >= 0 && p.Marker {
			if overtakes := b.moved.Add(patience + b.Grace); overtakes < when {
				return overtakes, entry
			}
			break
		}
	}
	return when, to
}

func (b *Buffer) restart(seq uint16) {
	b.skip(len(b.held()))
	b.next, b.started, b.guessing = int64(seq)-lookBack, true, true
}

func (b *Buffer) skip(n int) {
	holes := b.holes
	b.discard(n)
	if !b.guessing {
		b.Lost += int64(holes - b.holes)
	}
	b.gap = true
}

func (b *Buffer) discard(n int) {
	for i, s := range b.held()[:n] {
		if s.packet == nil {
			b.holes--
		} else {
			spare.Put(s.packet)
		}
		b.held()[i] = slot{}
	}
	b.front += n
	b.next += int64(n)
	if left := len(b.held()); left <= b.front {
		b.slots, b.front = append(b.slots[:0], b.held()...), 0
	}
}

func (b *Buffer) held() []slot { return b.slots[b.front:] }
