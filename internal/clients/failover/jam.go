package failover

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A step this long, late in a race, is taken for a queue.
	slowStep = resend
	// In a jam a dial that has made a step is waited for twice as long each time, in this span.
	leastWait, mostWait = 2 * time.Second, 4 * time.Second
	// A dial that is slow may live this long. Every shell gives up after 10 s, and its relay would then be shunned.
	longestDial = 8 * time.Second
	// So many relays that keep a dial waiting at once are more than a paused zone would explain.
	queuedRelays = 4
	// A race of longRace dials has lasted for about 10 s.
	longRace = 16
	// A jam is believed in for this long after it last showed.
	jamLasts = 20 * time.Second
	// In a jam, standbys are dialled over this span in place of standbySpread.
	jamSpread = 12 * time.Second
	// A queue that had stood for lasting before a relay was lost is somebody's upload, and no wait will see it go.
	// The next standby is dialled over lastingSpread, and TCP gives way to it.
	lasting, lastingSpread = 4 * time.Second, 3 * time.Second
	// These stand for hedge and resend while a race is hasty: the queue takes its part of the time at every step.
	hastyHedge, hastyResend = 150 * time.Millisecond, 250 * time.Millisecond
	// Each session that was paid for and then lost adds wasteCosts to a debt, which time pays off. More than wasteBorne is a jam.
	wasteCosts, wasteBorne = 10 * time.Second, 20 * time.Second
)

// jam is the belief that the way to the relays is full, perhaps of the dials and
// Pings of a crowd that has lost them all at once. Haste then keeps everybody out,
// so a client in a jam sends less than it does in calm times, whatever it lacks:
// if the crowd's steady traffic fits, the queue must drain.
//
// Silence is no sign of it: a dead path costs a dial only its SYNs, and must be tried
// often to be found soon. The signs are a handshake that does go on, but slowly, Pings
// that wait in a queue, and, where the queue is too short to show, sessions that keep failing.
type jam struct {
	since, until units.Instant
	wait         time.Duration // for a dial's next step
	trip         time.Duration // of the last Ping to show it
	// felt says that it has shown more than once. A handshake is also slow if it sat out a pause or an outage.
	felt bool
	debt units.Instant // when what was wasted is paid off
	// inherited says that it had lasted when the active relay was lost, and that no standby has been dialled since.
	inherited bool
}

// show takes a sign of a jam.
func (j *jam) show(now units.Instant) {
	if j.felt = now < j.until; !j.felt {
		j.since, j.wait, j.inherited = now, leastWait, false
	}
	j.until = now.Add(jamLasts)
}

// confirm takes a sign that needs no second.
func (j *jam) confirm(now units.Instant) {
	j.show(now)
	j.felt = true
}

// waste takes the loss of a session that had been answered.
func (j *jam) waste(now units.Instant) {
	if j.debt = min(max(j.debt, now), now.Add(wasteBorne)).Add(wasteCosts); j.debt.Sub(now) > wasteBorne {
		j.confirm(now)
	}
}

// outlive takes the end of the active line.
func (j *jam) outlive(now units.Instant, l *Line) {
	shown := j.until.Add(-jamLasts)
	j.inherited = shown.Sub(max(j.since, l.Opened)) >= lasting && now.Sub(shown) < lasting
}

// patience returns how long a dial is waited for because of a jam, or zero if there is none.
func (j *jam) patience(now units.Instant) time.Duration {
	if now >= j.until {
		return 0
	}
	return j.wait
}

// Jammed reports whether the way to the relays seems full, so that the owner should send as little as will do.
func (ls *Lines) Jammed(now units.Instant) bool { return now < ls.dialer.jam.until }

// progress is what a dial had done when it was last looked at.
type progress struct {
	seen    units.Instant
	steps   int // at least
	stalled time.Duration
}

// hasty reports whether a race goes on much as in calm times, in spite of a jam. A queue does not explain why the active line is
// silent, so other relays may be gone too, and a dial's first step says nothing of that: a paused relay's kernel answers a SYN,
// and a browser makes its offer whoever listens. Somebody's upload must not make each such relay cost seconds.
func (d *dialer) hasty(now units.Instant) bool { return now < d.jam.until && d.deserted && !d.slowed }

// look follows the dials under way. In a jam, only the one that is furthest on is kept.
func (d *dialer) look(now units.Instant) {
	slow, stepped := false, false
	for i := range d.pending {
		p := &d.pending[i]
		stalled := d.shell.Stalled(p.id)
		if now.Add(-stalled) > p.seen {
			slow = slow || p.steps > 0 && p.stalled >= slowStep // the first may have waited for an outage to end
			p.steps++
			stepped = true
		}
		p.seen, p.stalled = now, stalled
	}
	late, jammed := d.raced > maxDials, now < d.jam.until
	if slow = slow && (late || jammed) || d.queuedEverywhere(); slow {
		d.jam.show(now)
		d.slowed = true
	}
	if slow || stepped && (jammed && !d.hasty(now) || late && !d.heard) {
		best := d.pending[d.furthest()].id
		d.pending = slices.DeleteFunc(d.pending, func(p pending) bool {
			needless := p.id != best && (slow || p.steps == 0)
			if needless {
				d.shell.Close(p.id)
			}
			return needless
		})
	}
	d.heard = d.heard || stepped
}

// queuedEverywhere reports whether many relays have taken a long race's dials, and left them waiting.
// They may wait for longer than any of them is kept, and so never show a slow step.
func (d *dialer) queuedEverywhere() bool {
	if d.raced < longRace {
		return false
	}
	var waiting []*candidate
	for _, p := range d.pending {
		if p.steps > 0 && p.stalled >= slowStep && !slices.Contains(waiting, p.to) {
			waiting = append(waiting, p.to)
		}
	}
	_, blind := d.shell.(BlindShell)
	return len(waiting) >= queuedRelays && (!blind || d.crowded || d.turnedAway)
}

// BlindShell is a browser's. A dial's first step there does not show that any relay has taken it, so it may as well be in an outage.
type BlindShell interface{ StepsBlindly() }

// furthest returns the index of the oldest of the dials that have made most steps.
func (d *dialer) furthest() (best int) {
	for i, p := range d.pending {
		if p.steps > d.pending[best].steps {
			best = i
		}
	}
	return best
}

// backOff puts off the next dial in a jam, by a random time so that a crowd's do not come at once.
func (d *dialer) backOff(now units.Instant) {
	if wait := d.jam.patience(now); wait > 0 {
		d.nextDial = now.Add(wait/2 + time.Duration(d.random.Int64N(int64(wait))))
		d.jam.wait = min(2*wait, mostWait)
	}
}

// yield keeps the dial for a standby out of a jam: there is no picture until the queue has gone.
func (ls *Lines) yield(now units.Instant) {
	j, queued := &ls.dialer.jam, ls.Active.rtt == 0 || ls.Active.rtt >= slowStep || ls.Active.queued != 0
	switch {
	case now >= j.until:
	case !queued && !j.felt:
		j.until = 0
		ls.turn.cancel()
	case j.inherited:
		ls.turn.draw(now, ls.random, lastingSpread)
	case queued && now.Sub(j.since) < jamLasts:
		ls.turn.cancel()
		if l := ls.Active; l.rtt >= slowStep || l.queued != 0 && now.Sub(l.queued) >= realJam {
			ls.turn.reset()
		}
		fallthrough
	default:
		ls.turn.draw(now, ls.random, jamSpread)
	}
}
