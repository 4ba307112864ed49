package webhook

import (
	"slices"
	"time"
)

// A camera's Events are ordered and kept by At, so one that is ahead takes all of that camera's later ones with it.
// A Judge therefore puts none later than the clocks of most relays allow. If its own is behind theirs, only the stated time is theirs.

// clockTolerance is more than an answer takes to come, and than clocks that are kept right differ by.
const clockTolerance = 5 * time.Second

// Reading is another relay's wall clock.
type Reading struct {
	UnixMs int64
	Heard  time.Time
}

// lead returns by how much this relay's clock is ahead of those of most relays, of which it is one, and by how much it is behind.
func lead(now time.Time, others []Reading) (ahead, behind time.Duration) {
	leads := []time.Duration{0}
	for _, r := range others {
		leads = append(leads, now.Sub(time.UnixMilli(r.UnixMs).Add(now.Sub(r.Heard))))
	}
	slices.Sort(leads)
	if most := leads[(len(leads)-1)/2]; most > clockTolerance {
		return most, 0
	}
	if most := -leads[len(leads)/2]; most > clockTolerance {
		return 0, most
	}
	return 0, 0
}

// Date returns the time by which Events are dated and kept.
func (j *Judge) Date(now time.Time) time.Time {
	if now.Sub(j.lastAt) > longestBreak {
		return now
	}
	return now.Add(-j.lead)
}

// Time returns the time by the clocks of most relays, which Events state.
func (j *Judge) Time(now time.Time) time.Time { return j.Date(now).Add(j.lag) }
