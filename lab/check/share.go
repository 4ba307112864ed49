package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// share is the most that any one client gets of a shared queue under max-min
// fairness. It is unlimited while all of them are held back elsewhere.
type share struct {
	rate units.Bitrate
	// churn is when joins or leaves, and nothing else, brought it about.
	churn time.Duration
}

// claim is one client's call on the shared queues of its path.
type claim struct {
	path    path
	present Span
	most    units.Bitrate // that it can use
	limit   units.Bitrate // scratch: the least that it has been granted so far
}

// claimQueues registers a client with the shared queues of its paths. A camera has no viewer.
func claimQueues(paths []path, present Span, v *viewer) {
	for i, p := range paths {
		c := &claim{path: p, present: present, most: Unlimited}
		for _, l := range p {
			if l.queue && !slices.Contains(slices.Concat(paths[:i]...), l) {
				l.claims = append(l.claims, c)
				if v != nil {
					l.viewers = append(l.viewers, v)
				}
			}
		}
	}
}

// divide works out every shared queue's share over the run.
func divide(queues []*link, end time.Duration) {
	var claims []*claim
	var moments []time.Duration
	linkChanges := map[time.Duration]bool{}
	for _, q := range queues {
		claims = append(claims, q.claims...)
	}
	for _, c := range claims {
		moments = append(moments, c.present.From, c.present.To)
		for _, l := range c.path {
			for _, step := range l.states {
				if !linkChanges[step.At] {
					linkChanges[step.At] = true
					moments = append(moments, step.At)
				}
			}
		}
	}
	for piece := range cut(Span{0, end}, moments) {
		t := piece.From
		for _, c := range claims {
			c.limit = 0
			if c.present.has(t) {
				c.limit = min(c.most, c.path.private(t))
			}
		}
		churn := t
		if linkChanges[t] {
			churn = -forever
		}
		// Progressive filling: the queue that fills first fixes its clients'
		// rates, which leaves the more for others in the queues that remain.
		for open := slices.Clone(queues); len(open) > 0; {
			first, level := 0, Unlimited
			for i, q := range open {
				if l := q.level(t); l < level {
					first, level = i, l
				}
			}
			q := open[first]
			if len(q.shares) == 0 || q.shares.At(t).rate != level {
				q.shares.set(t, share{level, churn})
			}
			for _, c := range q.claims {
				c.limit = min(c.limit, level)
			}
			open = slices.Delete(open, first, first+1)
		}
	}
}

// level returns the rate at which the queue is full, if every client takes
// that or its own limit, whichever is less. Each TCP flow is one more client.
func (l *link) level(t time.Duration) units.Bitrate {
	state := l.states.At(t)
	if state.rate == Unlimited {
		return Unlimited
	}
	for level := units.Bitrate(0); ; {
		left, hungry := state.rate, state.flows
		for _, c := range l.claims {
			if c.limit <= level {
				left -= c.limit
			} else {
				hungry++
			}
		}
		if hungry == 0 {
			return Unlimited
		}
		next := left / units.Bitrate(hungry)
		if next <= level {
			return level
		}
		level = next
	}
}
