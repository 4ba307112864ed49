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
	var told, suspect testcard.Reading
	for looked := time.Now(); ctx.Err() == nil; {
		reading, found := reader.Read(w.screen)
		now := time.Now()
		blind, looked = max(blind, now.Sub(looked)), now
		switch {
		case !found:
			suspect = told
			time.Sleep(searchEvery - lookEvery)
		case reading == told:
		case !reading.Intact && reading != suspect:
			// We may have caught one picture half painted over another.
			suspect = reading
			w.screen.settle()
		default:
			told = reading
			see(now, reading)
		}
		time.Sleep(lookEvery)
	}
	return blind
}
