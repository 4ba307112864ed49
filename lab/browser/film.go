package browser

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/lab/testcard"
)

// A browser paints at most 60 times a second, so this sees every picture, and
// dates it at most this much too late. A screen with no card costs more to
// search, and is looked at less often.
const (
	lookEvery   = 2 * time.Millisecond
	searchEvery = 4 * time.Millisecond
)

// Film tells see of each new test card on the screen, until ctx ends. It
// returns the longest that it went without looking.
func (w *Window) Film(ctx context.Context, see func(time.Time, testcard.Reading)) (blind time.Duration) {
	var reader testcard.Reader
	var seen looks
	for looked := time.Now(); ctx.Err() == nil; {
		reading, found := reader.Read(w.screen)
		now := time.Now()
		blind, looked = max(blind, now.Sub(looked)), now
		switch news, doubt := seen.take(reading, found); {
		case news:
			see(now, reading)
		case doubt:
			w.screen.settle()
		case !found:
			time.Sleep(searchEvery - lookEvery)
		}
		time.Sleep(lookEvery)
	}
	return blind
}

// looks tells a new picture from one that was seen before, and a damaged one
// from one that was caught half painted over another.
type looks struct {
	told     *testcard.Reading // the last news
	previous *testcard.Reading // nil if the last look found no card
}

// take doubts damage that the look before did not show too.
func (l *looks) take(r testcard.Reading, found bool) (news, doubt bool) {
	again := l.previous != nil && *l.previous == r
	if l.previous = &r; !found {
		l.previous = nil
		return false, false
	}
	switch {
	case l.told != nil && *l.told == r:
		return false, false
	case !r.Intact && !again:
		return false, true
	}
	l.told = &r
	return true, false
}
