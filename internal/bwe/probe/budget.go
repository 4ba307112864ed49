package probe

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Padding may be budgetShare of the video, or of leastVideo if that is more.
	budgetShare, leastVideo = 0.03, 600 * units.Kbps
	// A newcomer has enough for a whole search, and nobody saves up more than mostSaved.
	firstBudget, mostSaved units.Bytes = 1_500_000, 200_000
	// longestWait leaves time to be on the right layer 30 s after a change, whatever that costs.
	longestWait = 12 * time.Second
)

// budget spaces out searches that are dear. On a cellular link every answer is soon
// out of date, and every byte is paid for.
type budget struct {
	owed   units.Bytes // beyond firstBudget; savings are below that
	earned units.Instant
	spent  units.Instant
}

func (b *budget) spend(now units.Instant, padding units.Bytes) {
	b.owed, b.spent = min(b.owed+padding, firstBudget+mostSaved*5), now
}

// allows reports whether a search may begin, beside so much video.
func (b *budget) allows(now units.Instant, video units.Bitrate) bool {
	if floor := firstBudget - mostSaved; b.owed > floor {
		b.owed = max(floor, b.owed-max(video, leastVideo).Times(budgetShare).In(now.Sub(b.earned)))
	}
	b.earned = now
	return b.owed < firstBudget || now.Sub(b.spent) > longestWait
}
