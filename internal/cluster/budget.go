package cluster

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// What a relay hears must not grow with the fleet, so all share two budgets.
const (
	// A relay beats every second, or less often in a fleet so large that each
	// would hear more than 64 a second. RTCP bounds its cost in the same way.
	leastBeat   = time.Second
	beatPerPeer = time.Second / 64
	// As many messages again may be news, which is said out of turn. A burst of it
	// has room for the cameras of a few dead relays to turn up all at once.
	newsEvery, newsBurst = time.Second / 64, 512
)

// newsBudget is the fleet's allowance of news. Every relay hears all of it, so
// each can keep the account for itself.
type newsBudget struct{ paidOff units.Instant }

func (b *newsBudget) spend(now units.Instant) { b.paidOff = max(b.paidOff, now).Add(newsEvery) }

func (b *newsBudget) allows(now units.Instant) bool { return b.paidOff.Sub(now) < newsBurst*newsEvery }
