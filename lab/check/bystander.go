package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// Bystanders counts the viewers who were watching at a kill, a pause, a cut or a split, and had none of those on their path.
type Bystanders struct {
	Count int `json:"count"`
	// Frozen is how many of them froze at any time from then on, for whatever reason.
	Frozen int `json:"frozen"`
}

func (b *Bystanders) add(other Bystanders) {
	b.Count, b.Frozen = b.Count+other.Count, b.Frozen+other.Frozen
}

// asBystander counts the viewer, if it was one.
func (v *viewer) asBystander(faults *faults) Bystanders {
	first := slices.IndexFunc(faults.breaking, func(f Fault) bool { return v.watching.has(f.From) })
	if first < 0 || slices.ContainsFunc(faults.breaking, func(f Fault) bool { return v.meets(f, f.From) }) {
		return Bystanders{}
	}
	if slices.ContainsFunc(v.freezes, func(fz freeze) bool { return fz.before != nil && fz.To > faults.breaking[first].From }) {
		return Bystanders{Count: 1, Frozen: 1}
	}
	return Bystanders{Count: 1}
}

// judgeBystanding holds that drains, control_down and other people's failovers
// freeze nobody. A cause cannot be seen in a record, so a freeze is put down to
// such a fault where the link gives no other reason for one.
func (v *viewer) judgeBystanding(faults *faults) {
	calm := v.unexcused().less(v.disturbed())
	for _, f := range faults.breaking {
		window := calm.within(f.From, f.From+failoverLimit+recovered)
		if len(window) == 0 || v.meets(f, f.From) {
			continue
		}
		v.judgeUnfrozen(Failover, window, "the %s, which was off its path", f)
		v.judgeUnfrozen(KeyframeBudget, window, "the failover of others from the %s", f)
	}
	for _, f := range faults.harmless {
		switch {
		case f.Do == record.ControlDown:
			v.judgeUnfrozen(Failover, calm.within(f.From, f.To+failoverLimit), "the %s", f)
		case f.Do != record.Drain:
			v.judgeUnfrozen(Failover, calm.within(f.From, f.From+failoverLimit+recovered), "the %s", f)
		case v.meets(f, f.From):
			v.judgeUnfrozen(Failover, v.handover(f, calm), "the %s", f)
		default:
			v.judgeUnfrozen(Failover, calm.within(f.From, f.From+failoverLimit+recovered), "the %s, which was off its path", f)
		}
	}
}

// handover returns the time in which a freeze is a drain's doing: calm time
// until a second after the viewer's video has left the relay, and around that
// moment itself whatever was lost.
func (v *viewer) handover(drain Fault, calm Times) Times {
	const step = 50 * time.Millisecond
	left := drain.From
	for v.meets(drain, left) {
		left += step
	}
	return union(calm.within(drain.From, left+recovered), v.unexcused().less(v.harsh).within(left-step, left+deadline))
}

func (v *viewer) judgeUnfrozen(p Promise, window Times, during string, f Fault) {
	if len(window) == 0 {
		return
	}
	v.cases(p).checked++
	for i := range v.freezes {
		if fz := &v.freezes[i]; fz.before != nil && fz.From+fz.limit >= f.From && len(fz.overdue(window)) > 0 {
			v.cases(p).fail(fz.From, "froze for %s during "+during, brief(fz.Length()), f)
			return
		}
	}
}
