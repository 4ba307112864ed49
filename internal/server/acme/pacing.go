package acme

import (
	"math/rand/v2"
	"time"
)

const (
	// longestWait is between two orders that fail.
	longestWait = 30 * time.Minute
	// A name that does not answer here may answer the authority, as behind a NAT that takes no packet back in.
	// So after blindWait it is ordered all the same, and then after twice as long each time.
	blindWait = time.Minute
)

// countedWaits follow failed challenges, of which Let's Encrypt allows five for a name in an hour.
// The first is short, since a new site's machines come up one by one behind their shared name.
var countedWaits = []time.Duration{20 * time.Second, 100 * time.Second, 500 * time.Second, longestWait}

// pacing says when to try again for one certificate. Its zero value has had no failure.
type pacing struct {
	next                       time.Time
	uncounted, counted, blinds int
	blindAt                    time.Time // when to order though the rehearsal fails
}

func doubled(first time.Duration, times int) time.Duration {
	return min(first<<min(times, 16), longestWait)
}

// orderBlind follows a rehearsal that failed, and reports whether to order anyway.
func (p *pacing) orderBlind(now time.Time) bool {
	if p.blindAt.IsZero() {
		p.blindAt = now.Add(blindWait)
	}
	p.next = now.Add(doubled(time.Second, min(p.blinds, 4)))
	if now.Before(p.blindAt) {
		return false
	}
	p.blinds++
	p.blindAt = now.Add(doubled(blindWait, p.blinds))
	return true
}

// unreachedFor returns how long ago a rehearsal first failed, or at least blindWait.
func (p *pacing) unreachedFor(now time.Time) time.Duration {
	if p.blinds > 0 {
		return blindWait
	}
	return now.Sub(p.blindAt) + blindWait
}

// failed follows an order whose rehearsal had passed. Waits are spread, since machines that share a name can spoil each other's orders.
func (p *pacing) failed(now time.Time, kind failure) {
	var wait time.Duration
	switch kind {
	case counted:
		wait = countedWaits[min(p.counted, len(countedWaits)-1)]
		p.counted++
	case refused:
		wait = doubled(time.Second, p.uncounted)
		p.uncounted++
	case unanswered: // asking costs the authority nothing while it is down, and a relay may be waiting for its first
		wait = min(doubled(time.Second, p.uncounted), time.Minute)
		p.uncounted++
	}
	p.next = now.Add(wait/2 + rand.N(wait/2))
}
