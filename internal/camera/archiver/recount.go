package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const (
	// mostCounted bounds the wait for a timestamp, so that with a flush a kill still costs under a second.
	mostCounted = 550 * ms
	// Those that have gone on meanwhile are moved if it comes within mostMoved, which is twice what MPEG-TS allows.
	mostMoved = 1400 * ms
	// linkJitter is how far a picture's arrival may be from its time for no reason.
	linkJitter  = 25 * ms
	keptTimings = 128
)

// recount puts pictures whose timestamps were only counted between those that are known. The count goes by
// the last rate, which is wrong once that changes. So they wait, with all behind them, for a later one that has its own.
type recount struct {
	waiting []unit
	early   int // of those, how many have gone on
	gone    []timing
	// When the last picture arrived, and the last to end a silence.
	heard, resumed time.Duration
}

// timing is what is kept of a picture.
type timing struct {
	connection, shown int
	counted, pts      time.Duration
	lag               time.Duration // of its arrival, or of that of the last which had a timestamp
}

func timingOf(u unit) timing { return timing{u.connection, u.Shown, u.PTS, u.PTS, u.arrived - u.PTS} }

func (u unit) breaks() bool { return u.Lost || u.after != "" }

// pass takes the next units, and returns those that need wait no longer, in the same order.
func (r *recount) pass(units []unit, now time.Duration, closing bool) []unit {
	for _, u := range units {
		if !u.verdict {
			if isHole(u.arrived-r.heard, 0) {
				r.resumed = u.arrived
			}
			r.heard = u.arrived
		}
	}
	if len(r.waiting) > 0 {
		units, r.waiting = append(r.waiting, units...), nil
	}
	var out []unit
	for ; len(units) > 0; units, r.early = units[1:], max(0, r.early-1) {
		u := units[0]
		by, settled := r.settle(u, units[1:], closing || !isOpen(u.Ended) || now-u.arrived-u.Held >= mostMoved)
		if !settled {
			break
		}
		if r.early == 0 {
			u.PTS, u.DTS = u.PTS+by, u.DTS+by
			out = append(out, u)
		} else if by != 0 && !u.verdict {
			out = append(out, unit{Unit: ingest.Unit{PTS: u.PTS}, verdict: true, moved: by, connection: u.connection})
		}
	}
	for ; r.early < len(units) && (!units[r.early].Counted || now-units[r.early].arrived-units[r.early].Held >= mostCounted); r.early++ {
		out = append(out, units[r.early])
	}
	r.waiting = slices.Clone(units)
	return out
}

// settle returns by how much a unit's timestamp is out. Unless it must, it returns false while one that is yet to come could change that.
func (r *recount) settle(u unit, later []unit, must bool) (by time.Duration, settled bool) {
	if u.verdict {
		return r.moved(u) - u.PTS, true
	}
	if u.breaks() {
		r.gone = slices.DeleteFunc(r.gone, func(p timing) bool { return p.connection == u.connection })
	}
	p := timingOf(u)
	if u.Counted && !r.retime(&p, u, later) && !must {
		return 0, false
	}
	r.gone = append(r.gone[max(0, len(r.gone)-keptTimings+1):], p)
	return p.pts - u.PTS, true
}

// moved returns the time that the picture of a verdict was given.
func (r *recount) moved(verdict unit) time.Duration {
	for _, p := range slices.Backward(r.gone) {
		if p.connection == verdict.connection && (p.counted-verdict.PTS).Abs() < ms/2 {
			return verdict.PTS + p.pts - p.counted
		}
	}
	return verdict.PTS
}

// retime corrects a counted picture's timing, and reports whether no unit that is yet to come could change that.
func (r *recount) retime(t *timing, u unit, later []unit) (settled bool) {
	var before, after *timing
	reordered := u.PTS != u.DTS
	consider := func(p timing) {
		if p.shown < u.Shown && (before == nil || p.shown >= before.shown) {
			before = &p
		} else if p.shown > u.Shown && (after == nil || p.shown <= after.shown) {
			after = &p
		}
	}
	for _, p := range r.gone {
		if p.connection == u.connection {
			consider(p)
			reordered = reordered || p.shown > u.Shown
		}
	}
	for _, next := range later[:min(len(later), keptTimings)] {
		if next.connection != u.connection || next.verdict {
			continue
		}
		if settled = next.breaks(); settled {
			break
		}
		if !next.Counted {
			consider(timingOf(next))
		}
	}
	if before == nil {
		return true
	}
	if t.lag = before.lag; after == nil {
		return settled
	}
	nth, of := time.Duration(u.Shown-before.shown), time.Duration(after.shown-before.shown)
	span, lagged := after.pts-before.pts, (after.lag - before.lag).Abs()
	even := before.pts + span*nth/of
	if jumped := span < of*ms || span > time.Second && lagged > mostCounted; jumped || (even-u.PTS).Abs() < ms {
		return true
	}
	// The rate may have changed anywhere between the two. This one was about as long on its way as they were.
	byArrival := u.arrived - after.lag
	if early := u.arrived - before.lag; (early - u.PTS).Abs() < (byArrival - u.PTS).Abs() {
		byArrival = early
	}
	switch doubt := max(linkJitter, lagged); {
	case reordered && r.resumed > before.pts+before.lag: // to spread them over a pause would hide it
	case !reordered && min((even-u.PTS).Abs(), (even-byArrival).Abs()) > doubt:
		t.pts = min(max(byArrival, before.pts+nth*ms), after.pts-(of-nth)*ms)
	default:
		t.pts = even
	}
	return true
}
