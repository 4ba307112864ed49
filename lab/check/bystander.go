package check

import (
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// aftermath is how long after a relay has lagged a demotion is put down to it:
// time for late reports to be read, and for a keyframe to be made and sent.
const aftermath = 3 * time.Second

// judgeBystanding holds that drains, control_down and other people's failovers
// freeze nobody. A cause cannot be seen in a record, so a freeze is put down to
// such a fault where the link gives no other reason for one.
func (v *viewer) judgeBystanding(faults *faults) {
	calm := v.unexcused().less(v.harsh, v.impaired)
	for _, f := range faults.breaking {
		window := calm.within(f.From, f.From+failoverLimit+recovered)
		if len(window) == 0 || v.crosses(f.Relay, f.From) {
			continue
		}
		v.judgeUnfrozen(Failover, window, "the %s, which was off its path", f)
		v.judgeUnfrozen(KeyframeBudget, window, "the failover of others from the %s", f)
	}
	for _, f := range faults.harmless {
		switch {
		case f.Do == record.ControlDown:
			v.judgeUnfrozen(Failover, calm.within(f.From, f.To+failoverLimit), "the %s", f)
		case v.crosses(f.Relay, f.From):
			v.judgeUnfrozen(Failover, v.handover(f), "the %s", f)
		default:
			v.judgeUnfrozen(Failover, calm.within(f.From, f.From+failoverLimit+recovered), "the %s, which was off its path", f)
		}
	}
}

// handover returns the time in which a freeze is a drain's doing: until a
// second after the viewer's video has left the relay, or on a link that loses
// packets, only around that moment.
func (v *viewer) handover(drain Fault) Times {
	const step = 50 * time.Millisecond
	left := drain.From
	for v.crosses(drain.Relay, left) {
		left += step
	}
	lossless := v.unexcused().less(v.harsh, v.impaired).within(drain.From, left+recovered)
	return union(lossless, v.unexcused().less(v.harsh).within(left-step, left+deadline))
}

func (v *viewer) judgeUnfrozen(p Promise, window Times, during string, f Fault) {
	if len(window) == 0 {
		return
	}
	v.tallies[p].Checked++
	for i := range v.freezes {
		if fz := &v.freezes[i]; fz.before != nil && fz.From+fz.limit >= f.From && len(fz.overdue(window)) > 0 {
			v.tallies[p].fail(fz.From, "froze for %s during "+during, brief(fz.Length()), f)
			return
		}
	}
}

// judgePhantoms holds no_phantom.
func (v *viewer) judgePhantoms(faults *faults) {
	var exposed Times
	for _, f := range faults.lagging {
		for t := f.From; t < f.To && v.watching.search(t) < len(v.watching); t += time.Second {
			if v.crosses(f.Relay, t) {
				exposed = append(exposed, Span{t, min(f.To, t+time.Second) + aftermath + v.watchAt(t).camera.keyframeWait()})
			}
		}
	}
	exposed = union(exposed).and(v.steady).less(v.regaining)
	tally := &v.tallies[NoPhantom]
	tally.Checked += int64(len(exposed))
	for _, c := range v.changes {
		demoted := c.after.layer < c.before.layer && c.after.watch == c.before.watch
		// Leaving a forbidden layer is no phantom. Neighbours on a crowded link
		// step down together, so it is enough that it was forbidden lately.
		if demoted && exposed.has(c.at) && len(v.forbidden[c.before.layer].within(c.at-aftermath, c.at)) == 0 {
			tally.fail(c.at, "was demoted from layer %d to %d while a relay on its path lagged", c.before.layer, c.after.layer)
		}
	}
}
