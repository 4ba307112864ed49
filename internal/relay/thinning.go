package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Viewers pad on a common beat, so that those behind one link find it. On a busy relay that is more work than
// there is time for, and no quota can spread it out. So while a loop is late, its feeds give their padding up one by one.
const (
	// From lateBy on, those give up who only check the layer that they have. Those who
	// are climbing would have to wait for another beat, and go on until there is a stall.
	lateBy = 6 * time.Millisecond
	// One gives up for each thinEvery of that, but few for a single hold-up.
	thinEvery, mostAtOnce = 250 * time.Microsecond, 8
)

// thinning is how many feeds are to.
type thinning struct {
	owed    int
	stalled bool
	at      units.Instant // when the loop was last found late; zero if it has been on time since
}

// thin begins each Advance.
func (r *Relay) thin(now units.Instant) {
	t, late := &r.thinning, now.Sub(r.agenda.Next())
	switch t.stalled = late >= stall; {
	case !r.strain.trains.Pressed() || late < lateBy:
		*t = thinning{}
	case t.at == 0:
		t.at = now
	case now.Sub(t.at) >= thinEvery:
		t.owed, t.at = min(t.owed+int(now.Sub(t.at)/thinEvery), mostAtOnce), now
	}
}

func (w *watcher) giveWay(now units.Instant) {
	if t := &w.r.thinning; t.owed > 0 && now.Sub(w.gaveWayAt) > time.Second && w.feed.GiveUpProbe(now, t.stalled) {
		t.owed, w.gaveWayAt = t.owed-1, now // a known crowd may go on all the same
		w.r.counts.ProbesGivenUp++
	}
}
