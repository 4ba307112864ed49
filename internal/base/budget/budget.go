// Package budget bounds how much of something one session may have: so much a
// second, after a burst. It is a token bucket that is told the time.
package budget

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Limit is a bound, in any unit.
type Limit struct{ PerSecond, Burst int64 }

func (l Limit) timeFor(amount int64) time.Duration {
	return time.Duration(amount * int64(time.Second) / l.PerSecond)
}

// Account is what has been spent under one Limit. The zero Account has spent nothing.
type Account struct {
	clear units.Instant // when it will all have been paid off
}

// Allows reports whether anything is left. What a thing costs may be known only once it is
// done, so the last may overdraw the account, and the next then waits for longer.
func (a *Account) Allows(now units.Instant, l Limit) bool { return a.Owes(now, l) < l.Burst }

// Owes returns how much of the burst is used up.
func (a *Account) Owes(now units.Instant, l Limit) int64 {
	if a.clear <= now {
		return 0
	}
	return int64(a.clear.Sub(now).Seconds() * float64(l.PerSecond))
}

// Spend charges an amount, or gives one back if it is negative. Nothing can be saved up beyond the burst.
func (a *Account) Spend(now units.Instant, l Limit, amount int64) {
	a.clear = max(a.clear, now).Add(l.timeFor(amount))
}
