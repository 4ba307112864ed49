package budget_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/budget"
	"github.com/steadycast/steadycast/internal/base/units"
)

func TestAnAccountAllowsABurstAndThenItsRate(t *testing.T) {
	limit, now := budget.Limit{PerSecond: 8, Burst: 32}, units.Instant(time.Hour)
	var a budget.Account
	for _, step := range []struct {
		rule   string
		wait   time.Duration
		charge int64
		want   int
	}{
		{"a new account has its burst", 0, 0, 32},
		{"and then its rate", time.Second, 0, 8},
		{"an overdraft is paid off first", 2 * time.Second, 12, 4},
		{"a refund can be spent", 0, -5, 5},
		{"waiting saves up no more than the burst", time.Hour, 0, 32},
		{"nor do refunds", time.Hour, -1000, 32},
	} {
		now = now.Add(step.wait)
		a.Spend(now, limit, step.charge)
		got := 0
		for ; a.Allows(now, limit); got++ {
			a.Spend(now, limit, 1)
		}
		if got != step.want {
			t.Errorf("%s: it allowed %d, want %d", step.rule, got, step.want)
		}
	}
}
