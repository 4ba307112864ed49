package playout

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// slack is left for the way from the gate to the application.
	slack = 4 * time.Millisecond
	// The frame in hand is shown at most longestGap after the one before, and at
	// most oldestHeld after its capture. Both leave room for a timer that is late.
	longestGap = 180 * time.Millisecond
	oldestHeld = media.Deadline - 35*time.Millisecond
	// Less room will do before a keyframe, which does not depend on that frame, or a loss that may never be mended.
	oldestAtBreak = media.Deadline - 10*time.Millisecond
	// A camera too slow for that has each gap stretched a little, until its frames have a delay to spend.
	stretch = 10 * time.Millisecond
	// What waits through a pause was sent under one lease. A frame from further on is of another clock.
	longestBurst = 4 * time.Second
)

// Gate decides which frames are shown, and when. One Gate serves
// all of a viewer's sessions for one camera, so time cannot go back at a
// failover, and a new session need not wait to learn the clock.
//
// It keeps one frame in hand, and shows it when the next is whole. If the next is
// held up, the one in hand is shown as late as it can be, and so parts the wait
// into two gaps that are each too short to be a freeze. That costs one frame's
// time, and needs no warning of the hitch.
//
// The zero Gate is ready to use.
type Gate struct {
	// Lead is how long a frame may take from here to the screen, if it has yet to be
	// decoded and drawn. The one in hand is let go that much younger. That time varies
	// by up to half, and the gaps on the screen with it, so they are kept shorter too.
	Lead time.Duration

	time control.Timekeeper

	// For a delayed picture, the buffer takes the place of the frame in hand.
	grace  time.Duration
	buffer jitterBuffer
	since  units.Instant
	// The viewer asks for so much, and has since askedAt if it has changed its mind.
	asked   time.Duration
	askedAt units.Instant

	last     media.Timestamp // of the newest frame taken
	lastAt   units.Instant
	captured units.Instant // that frame
	interval time.Duration // between frames
	inHand   waiting       // its deliver is nil if there is none
	shownAt  units.Instant
	atBreak  bool   // the next frame is a keyframe, or has lost a packet
	adrift   bool   // a frame went stale while it waited
	spare    []byte // a shown frame's memory, for the next
	aside    []byte // another's, while a keyframe has its place
}

type waiting struct {
	media.Frame
	deliver func(units.Instant, media.Frame) bool
}

// Advance shows the frame in hand if it can wait no longer, and returns when to
// call it again. Call it after any session's Advance, and also while there is no
// session.
func (g *Gate) Advance(now units.Instant) units.Instant {
	if g.inHand.deliver == nil {
		return g.play(now)
	}
	oldest := oldestHeld - g.Lead
	if g.atBreak {
		oldest = max(oldest, oldestAtBreak-2*g.Lead)
	}
	if g.interval > longestGap {
		oldest -= 2 * g.Lead // a slow camera's every frame comes to be held that long, and one that is lost is a freeze
	}
	if due := min(g.shownAt.Add(max(longestGap-g.Lead/2, g.interval+stretch)), g.inHand.Captured.Add(oldest)); now < due {
		return due
	}
	g.show(now)
	return units.Never
}

// show hands over the frame in hand, unless it has gone stale there.
func (g *Gate) show(now units.Instant) {
	w := g.inHand
	if g.adrift = g.adrift && !w.Keyframe || !Fresh(now, w.Captured, 0) || w.Captured < g.since || !w.deliver(now, w.Frame); !g.adrift {
		g.shownAt = now
	}
	if g.spare = w.Data[:0]; w.Keyframe {
		keyframeRoom.Put(new(g.spare))
		g.spare, g.aside = g.aside, nil
	}
	g.inHand = waiting{}
}

// keyframeRoom is memory for keyframes, which take several times what other frames
// do. A viewer that kept its own would waste it, and one that grew it each time
// would keep the collector busy.
var keyframeRoom = sync.Pool{New: func() any { return new([]byte) }}

// forKeyframe takes a frame's memory, and lends more in its place.
func (g *Gate) forKeyframe(frame []byte) []byte {
	g.aside, g.atBreak = frame[:0], true
	return *keyframeRoom.Get().(*[]byte)
}

// admits returns the earliest that a frame stamped t can have been captured,
// and whether it could be shown now.
func (g *Gate) admits(now units.Instant, t media.Timestamp) (captured units.Instant, ok bool) {
	if captured, ok = g.time.Date(now, t); !ok && t.Sub(g.last) < longestBurst {
		g.age(media.Deadline + g.time.Grace) // a frame from the future may be the only sign that both our clocks stood still
	}
	ok = ok && (g.grace == 0 || captured >= g.since) // a delayed picture would find that out too late
	return captured, ok && Fresh(now, captured, g.grace) && !g.goesBack(now, captured, t) && !g.time.Retired(now, t)
}

// age says that the frames that wait may be so much older than they were dated.
func (g *Gate) age(d time.Duration) {
	g.inHand.Captured = g.inHand.Captured.Add(-d)
	for i := range g.buffer.frames {
		f := &g.buffer.frames[i]
		f.Captured = f.Captured.Add(-d)
	}
}

// Transit returns how much older a frame seems here than it did to the relay that sent a Pong, which has just come, or zero if there is no telling.
func (g *Gate) Transit(now units.Instant, pong control.Pong) time.Duration {
	if !pong.HasClock || !g.time.Known() {
		return 0
	}
	return max(g.time.Latest(now).Sub(pong.Clock), time.Millisecond)
}

// WayBack returns how much of the way to the relay is no longer counted toward a frame's age.
func (g *Gate) WayBack(now units.Instant) time.Duration { return g.time.WayBack(now) }

// Behind returns how old the next frame is, which has yet to come whole, and false if none ever has.
func (g *Gate) Behind(now units.Instant) (age time.Duration, ok bool) {
	return now.Sub(g.captured) - min(g.interval, media.Slowest), g.captured != 0
}

// Dates reports whether it has a bound on the camera's clock, without which it admits no frame.
func (g *Gate) Dates() bool { return g.time.Known() }

// Fresh reports whether a frame may still be shown at now, with its Grace.
func Fresh(now, captured units.Instant, grace time.Duration) bool {
	return now.Sub(captured) <= media.Deadline+grace-slack
}

// goesBack reports whether t is no later than the last frame taken. That one
// was fresh, so a while later the deadline alone rules out all before it, and
// a camera that has restarted its clock is not held to the old one. If its clock has
// leapt ahead, or is far behind, the frame must have been captured since the last one came.
func (g *Gate) goesBack(now, captured units.Instant, t media.Timestamp) bool {
	step := t.Sub(g.last)
	back := step <= 0
	if step > 2*(media.Deadline+g.grace) || step <= -longestBurst-g.grace {
		back = captured < g.lastAt
	}
	return back && g.lastAt != 0 && now.Sub(g.lastAt) < 2*(media.Deadline+g.grace)
}

// take keeps a frame that was admitted, with its Data, and returns memory for the
// next. It returns false if nothing more will be shown until a keyframe.
func (g *Gate) take(now units.Instant, w waiting) (spare []byte, ok bool) {
	g.captured = w.Captured
	if w.Grace > 0 {
		if !w.Keyframe {
			g.interval = w.Timestamp.Sub(g.last)
		}
		return w.Data[:0], g.enqueue(now, w)
	}
	if g.inHand.deliver != nil {
		g.show(now)
	}
	if !w.Keyframe { // so the very next frame
		g.interval = w.Timestamp.Sub(g.last)
	}
	g.last, g.lastAt, g.inHand, g.atBreak = w.Timestamp, now, w, false
	g.Advance(now)
	spare, g.spare = g.spare, nil
	return spare, !g.adrift || g.inHand.Keyframe
}
