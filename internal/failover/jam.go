package failover

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// A round trip this long, late in a race, is taken for a queue.
	slowStep = resend
	// In a jam a dial is waited for twice as long each time, in this span.
	leastWait, mostWait = 2 * time.Second, 8 * time.Second
	// A jam is believed in for this long after a dial last showed it.
	jamLasts = 20 * time.Second
	// After a jam, standbys are dialled over this span in place of standbySpread.
	jamSpread = 5 * time.Second
)

// jam is the belief that the way to the relays is full, perhaps of the dials and
// Pings of a crowd that has lost them all at once. Haste then keeps everybody out.
//
// Silence is no sign of it: a dead path costs a dial only its SYNs, and must be tried
// often to be found soon. The sign is a handshake that does go on, but slowly.
type jam struct {
	until units.Instant
	wait  time.Duration // for a dial's next step; zero while the active line shows no queue
	// felt says that the active line has shown the queue too. A handshake is also slow if it sat out a pause or an outage.
	felt bool
}

// patience returns how long a dial is waited for because of a jam, or zero if there is none.
func (j *jam) patience(now units.Instant) time.Duration {
	if now >= j.until {
		return 0
	}
	return j.wait
}

// progress is what a dial had done when it was last looked at.
type progress struct {
	seen    units.Instant
	steps   int // at least
	stalled time.Duration
}

// look follows the dials under way. If they show a jam, only the one that is furthest on is kept.
func (d *dialer) look(now units.Instant) {
	slow := false
	for i := range d.pending {
		p := &d.pending[i]
		stalled := d.shell.Stalled(p.id)
		if now.Add(-stalled) > p.seen {
			slow = slow || p.steps > 0 && p.stalled >= slowStep // the first may have waited for an outage to end
			p.steps++
		}
		p.seen, p.stalled = now, stalled
	}
	if !slow || d.raced <= maxDials && now >= d.jam.until {
		return
	}
	d.jam = jam{until: now.Add(jamLasts), wait: max(d.jam.patience(now), leastWait)}
	best := d.pending[d.furthest()].id
	d.pending = slices.DeleteFunc(d.pending, func(p pending) bool {
		if p.id != best {
			d.shell.Close(p.id)
		}
		return p.id != best
	})
}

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

// yield keeps the dial for a standby out of a jam: there is no picture until the queue has
// gone. When it has, the client may hurry again, should its relay fail.
func (ls *Lines) yield(now units.Instant) {
	j := &ls.dialer.jam
	if now >= j.until {
		return
	}
	switch rtt := ls.Active.rtt; {
	case rtt == 0 || rtt >= slowStep:
		j.wait, j.felt = max(j.wait, leastWait), j.felt || rtt != 0
	case j.felt:
		j.wait = 0
	default:
		*j, ls.standbyAt = jam{}, 0
		return
	}
	if j.wait > 0 || ls.standbyAt == 0 {
		ls.standbyAt = now.Add(standbyAfter + time.Duration(ls.random.Int64N(int64(jamSpread))))
	}
}
