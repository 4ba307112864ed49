package hls

import (
	"context"
	"time"
)

// A rendition with other numbers that lags behind one that has ended grows just as one does that outlasts it. Only its timestamps tell which.

// timeOf asks the follower's reader how much later a segment begins than the newest picture that has been given.
func (f *Follower) timeOf(ctx context.Context, e entry) (after time.Duration, known bool) {
	f.forget()
	defer f.forget()
	init, err := f.initOf(ctx, e, f.patience())
	if err != nil {
		return 0, false
	}
	a, err := f.fetcher.open(ctx, e.resource, f.patience())
	if err != nil {
		return 0, false
	}
	defer a.close()
	s := &Segment{Init: init, Key: a.key, answer: a}
	if s.sniff(f.config.Accepts) != nil {
		return 0, false
	}
	return f.config.After(s, a)
}

// sequel returns the first segment of another rendition that is mostly later than all that have been given.
// The timestamps of renditions must match (§6.2.4). If its list has no earlier segment, nothing shows that they do.
func (f *Follower) sequel(ctx context.Context, rank int, list *playlist) (number int64, found bool) {
	if f.config.After == nil || f.choice.compared[rank] == list.last() {
		return 0, false
	}
	after, known := f.timeOf(ctx, list.segments[len(list.segments)-1])
	if !known {
		return 0, false
	}
	f.choice.compared[rank] = list.last()
	for n := len(list.segments) - 1; n >= 0; n-- {
		e := list.segments[n]
		if e.number < list.last() {
			after -= e.duration
		}
		if after+e.duration/2 <= 0 {
			return e.number + 1, e.number < list.last()
		}
	}
	return 0, false
}
