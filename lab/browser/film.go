package browser

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/lab/testcard"
)

const (
	// A browser paints at most 60 times a second, so this sees every picture, and
	// dates it at most this much too late. A screen with no card costs more to
	// search, and is looked at less often.
	lookEvery   = 2 * time.Millisecond
	searchEvery = 4 * time.Millisecond
	// longestTear is how long a picture may stay half painted before that counts as damage.
	longestTear = 100 * time.Millisecond
)

// Film tells see of each new test card on the screen, until ctx ends. A damaged one is told
// when the next is seen, which shows that it was not torn. Film returns the longest that it
// went without looking.
func (w *Window) Film(ctx context.Context, see func(time.Time, testcard.Reading)) (blind time.Duration) {
	var reader testcard.Reader
	seen := looks{tell: see}
	for looked := time.Now(); ctx.Err() == nil; {
		reading, found := reader.Read(w.screen)
		now := time.Now()
		blind, looked = max(blind, now.Sub(looked)), now
		switch doubt := seen.take(now, reading); {
		case doubt:
			w.screen.settle()
		case found:
			time.Sleep(lookEvery)
		default:
			time.Sleep(searchEvery)
		}
	}
	seen.take(time.Now(), noCard)
	return blind
}

// noCard is the reading of a screen that has none.
var noCard testcard.Reading

// looks tells a new picture from one that was seen before, and a damaged one
// from one that was caught half painted over another.
type looks struct {
	tell func(time.Time, testcard.Reading)
	told testcard.Reading

	before, last testcard.Reading // the last two that differed
	since        time.Time        // when last was first seen
	stayed       bool             // it was seen again
}

// take reports whether a look shows new damage. If so, let the screen settle before the next.
func (l *looks) take(now time.Time, r testcard.Reading) (doubt bool) {
	if r == l.last {
		if l.stayed = true; damaged(r) && now.Sub(l.since) > longestTear {
			l.report(now, r)
		}
		return false
	}
	if damaged(l.last) && !l.torn(r) {
		l.report(now, l.last)
	}
	if r.Intact {
		l.report(now, r)
	}
	l.before, l.last, l.since, l.stayed = l.last, r, now, false
	return damaged(r)
}

// torn reports whether the last picture was only half painted. One that stayed
// on a settled screen must be explained cell for cell.
func (l *looks) torn(after testcard.Reading) bool {
	return l.last.TornBetween(l.before, after) || !l.stayed && l.last.MayBeTorn(l.before, after)
}

func (l *looks) report(now time.Time, r testcard.Reading) {
	if l.told == noCard || !r.SameCells(l.told) {
		l.told = r
		l.tell(now, r)
	}
}

func damaged(r testcard.Reading) bool { return r != noCard && !r.Intact }
