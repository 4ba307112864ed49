package playout

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A delayed picture starts with time for repairs in hand: two of its own round trips, and one of the camera's. That is part
	// of the frame's age, and is taken to be no more than furthest. It has firstCushion more, unless it has stopped and is waited for.
	firstCushion, furthest = 500 * time.Millisecond, 1200 * time.Millisecond
	// It then plays slower, by one part in slower, until it is as old as it may be less mostMargin.
	slower, mostMargin = 8, 250 * time.Millisecond
	// These bound what a relay can make a viewer hold: the longest delay at 60 frames a second and 16 Mbps.
	mostFrames, mostBytes = 2000, 64 << 20
)

// jitterBuffer holds the frames of a delayed picture, and lets them go as evenly as they were captured.
type jitterBuffer struct {
	frames []buffered
	bytes  int
	last   media.Timestamp // of the last to go
	lastAt units.Instant   // when that was due
}

type buffered struct {
	waiting
	came units.Instant
}

// NewGate returns a Gate for a viewer that asks for so much grace, which is zero for a live picture.
// It shows no frame that may have been captured before since.
func NewGate(lead, grace time.Duration, since units.Instant) *Gate {
	g := &Gate{Lead: lead, since: since, asked: grace}
	g.time.Grace = grace
	return g
}

// Ask changes the grace that the viewer asks for. Less holds at once, and more when a relay grants it.
func (g *Gate) Ask(now units.Instant, grace time.Duration) {
	g.asked, g.askedAt = grace, now
	g.time.Widen(grace)
	g.grant(g.grace)
}

// Refused reports whether the relay has had time to grant some grace, and has not.
func (g *Gate) Refused(now units.Instant) bool {
	const toAnswer = 3 * time.Second // Pongs from before the change may still be on their way
	return g.asked > 0 && g.grace == 0 && g.Dates() && (g.askedAt == 0 || now.Sub(g.askedAt) > toAnswer)
}

// Grace returns as much as a relay has granted of what was asked.
func (g *Gate) Grace() time.Duration { return g.grace }

// grant takes a relay's word. Frames that wait were admitted by the last one's, and must not follow live ones.
func (g *Gate) grant(grace time.Duration) {
	grace = min(grace, g.asked)
	if (grace == 0) != (g.grace == 0) {
		g.adrift = g.adrift || len(g.buffer.frames) > 0 || g.inHand.deliver != nil
		g.buffer, g.inHand = jitterBuffer{}, waiting{}
	}
	g.grace = grace
}

// enqueue is take for a delayed picture.
func (g *Gate) enqueue(now units.Instant, w waiting) bool {
	b := &g.buffer
	if g.adrift = g.adrift && !w.Keyframe || len(b.frames) == mostFrames || b.bytes+len(w.Data) > mostBytes; g.adrift {
		return false
	}
	w.Data = slices.Clone(w.Data)
	b.frames, b.bytes = append(b.frames, buffered{w, now}), b.bytes+len(w.Data)
	g.last, g.lastAt = w.Timestamp, now
	return true
}

// play shows the frames that are due, and returns when the next will be.
func (g *Gate) play(now units.Instant) units.Instant {
	b := &g.buffer
	for broken := false; len(b.frames) > 0; {
		f := b.frames[0]
		if broken = broken && !f.Keyframe; !broken {
			if due := g.due(&f); now < due {
				return due
			} else if broken = !Fresh(now, f.Captured, f.Grace) || !f.deliver(now, f.Frame); !broken {
				b.last, b.lastAt = f.Timestamp, max(due, f.came)
			}
		}
		b.frames[0] = buffered{}
		b.frames, b.bytes = b.frames[1:], b.bytes-len(f.Data)
		g.adrift = g.adrift || broken && len(b.frames) == 0
	}
	return units.Never
}

func (g *Gate) due(f *buffered) units.Instant {
	b, step := &g.buffer, f.Timestamp.Sub(g.buffer.last)
	due := b.lastAt.Add(step + step/slower)
	if f.Keyframe && (b.lastAt == 0 || step <= 0 || step > longestBurst || due < f.came) { // the picture starts afresh
		due = f.came.Add(g.time.RTT + min(f.came.Sub(f.Captured), furthest+g.time.RTT))
	}
	if b.lastAt == 0 && g.shownAt == 0 {
		due = due.Add(firstCushion)
	}
	return min(due, f.Captured.Add(oldestHeld+f.Grace-min(f.Grace/4, mostMargin)-g.Lead))
}
