package multipath

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAMeteredPathCarriesMessagesOnlyWhileItIsNeeded(t *testing.T) {
	const free, both session.PathSet = 0b01, 0b11
	var table Table
	table.Proved(0, false)
	table.Proved(1, true)
	now := units.Instant(time.Hour)
	for _, step := range []struct {
		rule           string
		after          time.Duration
		heard, rescued bool
		want           session.PathSet
	}{
		{"not at first", 0, false, false, free},
		{"nor while an answer may be on its way", 100 * time.Millisecond, false, false, free},
		{"but once that is overdue", 100 * time.Millisecond, false, false, both},
		{"until it comes, however long the lull", time.Minute, true, false, free},
		{"video on it shows that the other has failed one way", 0, true, true, both},
		{"for a second", time.Second, true, false, free},
	} {
		if step.heard {
			table.Heard(0)
		}
		if step.rescued {
			table.Carried(now, 1)
		}
		now = now.Add(step.after)
		if got := table.Message(now); got != step.want {
			t.Errorf("%s: got paths %b, want %b", step.rule, got, step.want)
		}
	}
}
