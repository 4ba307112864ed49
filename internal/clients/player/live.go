package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// An inspector is told two things of a picture: whether it moves, and whether it is provably no older
// than the deadline. For a near viewer they end together. A far one's frames may each be drawn in time, and
// yet pass the deadline while they wait for the next. journal/decisions/clients/one-viewer.md has the other ways that we tried.

const (
	// toMark is how long the page takes to change its badge: a timer, and then the compositor.
	toFire = 10 * time.Millisecond
	toMark = toFire + toShow
	// A picture has stopped when it has stood for longestGap, or is both late and mostBehind its usual age.
	longestGap, mostBehind = 250 * time.Millisecond, 200 * time.Millisecond
	// Video that stops again within scrap has not really come back.
	scrap = time.Second
	// jitter is the least by which a frame must be expected to outlast the wait for the next, for the badge to come on.
	jitter = 20 * time.Millisecond
	// A badge that has lapsed stays off until the picture has kept the deadline for a while, which doubles if it lapses again.
	leastHold, mostHold = 2 * time.Second, 32 * time.Second
)

// Picture is what the frame on the screen counts as, should no other follow.
// A time that has passed says that it is not so now, and zero that it never was.
type Picture struct {
	Captured    units.Instant
	MovingUntil units.Instant
	LiveUntil   units.Instant // never after MovingUntil. It is LIVE only if its age is from capture
}

// motion says until when the picture counts as moving.
type motion struct {
	until units.Instant
	// marginal says that the relay expects few frames to be on time.
	marginal bool
	grace    time.Duration // of a delayed picture, which is never live

	// A run is frames that were drawn without a stop.
	runFrom, runUntil units.Instant
	slow              bool          // the camera is known to be
	runs              int           // in a row, each begun within a scrap of the last
	usualAge          time.Duration // of a frame as it is drawn
}

// draw takes a frame that is drawn, and reports whether it begins a run.
func (m *motion) draw(now, captured units.Instant, c *cadence) (resumed bool) {
	age := now.Sub(captured)
	if m.runFrom == 0 { // not at every run: one late frame after a stop would make a near viewer pass for a far one
		m.usualAge = age
	}
	if c.paused || c.allowed() != 0 && !m.slow {
		m.runs = 0 // what seemed to be stops were its frames
	}
	m.slow = c.allowed() != 0
	if resumed = now > m.runUntil; resumed {
		if now.Sub(m.runFrom) >= scrap {
			m.runs = 0
		}
		m.runs, m.runFrom = m.runs+1, now
	}
	m.usualAge = min(age, m.usualAge+(age-m.usualAge)/16)

	overdue := c.allowed() * 3 / 2
	oldest := max(media.Deadline+m.grace-toMark, m.usualAge+max(mostBehind, overdue))
	m.runUntil = min(now.Add(max(longestGap, overdue)), captured.Add(oldest))

	// Where only scraps of video get through, showing each as moving would make the page flash.
	if scrappy := m.marginal || m.runs > 2; !scrappy || now <= m.until || now.Sub(m.runFrom) >= scrap {
		m.until = m.runUntil
	}
	return resumed
}

// badge says until when a moving picture counts as live.
type badge struct {
	until      units.Instant
	freshUntil units.Instant // of the frame on the screen, whether or not the badge is on

	hold     time.Duration
	lapsedAt units.Instant // when a picture last passed the deadline without stopping
}

// draw takes a frame that is drawn.
func (b *badge) draw(now, captured units.Instant, c *cadence, resumed bool, movingUntil units.Instant) {
	if !resumed && b.freshUntil != 0 && now > b.freshUntil {
		b.lapse(now)
	}
	b.freshUntil = captured.Add(media.Deadline - toMark)
	earned := now.Sub(b.lapsedAt) >= b.hold && b.freshUntil.Sub(now) >= c.steady+jitter
	if now <= b.until || earned && now <= movingUntil {
		b.until = min(b.freshUntil, movingUntil)
	}
}

func (b *badge) lapse(now units.Instant) {
	switch wasOn := b.until == b.freshUntil; {
	case b.hold == 0 || now.Sub(b.lapsedAt) > 2*mostHold:
		b.hold = leastHold
	case wasOn:
		b.hold = min(2*b.hold, mostHold)
	}
	b.lapsedAt = now
}
