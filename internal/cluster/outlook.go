package cluster

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
)

// lapseNotice is how long before any peer's last beat can grow too old they are all looked at. It spans several calls of Poll.
const lapseNotice = 100 * time.Millisecond

// outlook counts the changes among the peers that can change a route, so that no camera has to look for them.
type outlook struct {
	changes    uint64
	overbooked int           // peers whose Room is under zero. Without any, the sign of a sum of rooms follows from the grades
	at         units.Instant // of the last regrade
	sureUntil  units.Instant // no peer stops being current before this
	sureFor    uint64        // the shape, on which that rests
}

// graded is a peer as the outlook has it.
type graded struct {
	grade placement.Grade
	room  int
}

// Outlook returns a number that stays the same while no route needs to change for the peers' sake. It is zero if that cannot be told.
func (ps *Peers) Outlook(now units.Instant) uint64 {
	o := &ps.outlook
	if now >= o.sureUntil || o.sureFor != ps.shape || ps.anyStranger {
		return 0
	}
	return 1 + o.changes + ps.version
}

// regrade is for after any change to what Describe says of a peer.
func (ps *Peers) regrade(now units.Instant, p *peer) {
	o, d := &ps.outlook, ps.describe(now, p)
	was, is := p.graded, graded{d.Grade(), d.Room}
	if was.room < 0 {
		o.overbooked--
	}
	if is.room < 0 {
		o.overbooked++
	}
	if is.grade != was.grade || is.room != was.room && o.overbooked > 0 {
		o.changes++
	}
	p.graded, o.at = is, now
	if ps.current(now, p) {
		o.sureUntil = min(o.sureUntil, p.heardAt.Add(ps.patience()))
	}
}

// reviewOutlook finds the peers that have fallen silent. While all beat on time it looks about once a beat.
func (ps *Peers) reviewOutlook(now units.Instant) {
	o := &ps.outlook
	if now.Add(lapseNotice) < o.sureUntil && o.sureFor == ps.shape {
		return
	}
	o.sureUntil, o.sureFor = units.Never, ps.shape
	for _, p := range ps.all {
		ps.regrade(now, p)
	}
}
