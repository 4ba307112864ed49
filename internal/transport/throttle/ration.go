package throttle

import "time"

// Half the cores is too much if video needs more than the other half, or if the machine does not give
// the process all that it seems to have. Late video makes clients dial again, and their handshakes make it
// later still. So while video lags, handshakes get only a ration, which is enough for them to end in the end.
const (
	// lagging is well under the silence after which a client looks for another relay.
	lagging = 30 * time.Millisecond
	// rationedFor is how long after the last lag.
	rationedFor = 250 * time.Millisecond
	// Each slot then works for one part in rationShare of the time, after rationBurst in all.
	rationShare, rationBurst = 16, 250 * time.Millisecond
	// While video leaves spareCores, the ration is a whole core at the least. A host that keeps pausing the loops
	// makes them lag for good, and a sixteenth of each slot would then admit hardly anybody.
	spareCores = 2.5
)

// ration is the work that handshakes may do while video lags.
type ration struct {
	slots int
	ample bool // video leaves spareCores, so handshakes are not what makes it late
	until time.Time
	paid  time.Time // when all the work that was done under it will have been earned
}

// earning returns how long it takes to earn so much work.
func (r *ration) earning(work time.Duration) time.Duration {
	if r.ample && r.slots < rationShare {
		return work
	}
	return work * rationShare / time.Duration(r.slots)
}

func (r *ration) spend(now time.Time, work time.Duration) {
	if now.Before(r.until) {
		r.paid = now.Add(max(r.paid.Sub(now), 0) + r.earning(work))
	}
}

// wait returns how long it is until a step may begin, if that is over zero.
func (r *ration) wait(now time.Time) time.Duration {
	return min(r.until.Sub(now), max(r.paid.Sub(now), 0)-r.earning(rationBurst))
}

// Lagged says how long after it was due a loop that carries video has finished its turn.
func (s *Slots) Lagged(by time.Duration) {
	if s != nil && by >= lagging {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.budget.Lagged(time.Now(), by)
	}
}

// heldBack reports whether the budget is used up, and then sees to it that those who wait go on later. Hold s.mu.
func (s *Slots) heldBack() bool {
	wait := s.budget.Wait(time.Now())
	if wait > 0 && !s.resuming {
		s.resuming = true
		time.AfterFunc(wait, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.resuming = false
			s.grant()
		})
	}
	return wait > 0
}
