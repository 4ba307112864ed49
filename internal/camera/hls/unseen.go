package hls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// A packager that begins again while its playlist is out of reach takes with it the list of its last segments. Only their names may find them.

var errUnseen = errors.New("its playlist could not be had just before its packager began again, so the last segments before that were never listed to us")

// counter finds the last number in a name, before its ending.
var counter = regexp.MustCompile(`^(.*?)(\d{1,18})(\D*|\.\w+)$`)

// successor returns the segment that would follow its newest, if they are named by their numbers.
func (p *playlist) successor() (next resource, named bool) {
	newest := p.segments[len(p.segments)-1]
	path, query, hasQuery := strings.Cut(newest.uri, "?")
	parts := counter.FindStringSubmatch(path)
	if parts == nil || newest.length > 0 {
		return next, false
	}
	number, _ := strconv.ParseInt(parts[2], 10, 64)
	if n := len(p.segments); n > 1 && !strings.Contains(p.segments[n-2].uri, fmt.Sprint(number-1, parts[3])) { // as if they are named by their times
		return next, false
	}
	next = resource{base: newest.base, uri: fmt.Sprintf("%s%0*d%s", parts[1], len(parts[2]), number+1, parts[3])}
	if hasQuery {
		next.uri += "?" + query
	}
	return next, true
}

// missedTheEnd takes the lists before and after a restart, and for how long before the restart no list had come.
// It reports whether a segment may have been made in between. A server that has none of the next name shows that none was.
func (f *Follower) missedTheEnd(ctx context.Context, before, after *playlist, blind time.Duration) bool {
	if before.ended || blind < before.usualLength() {
		return false
	}
	next, named := before.successor()
	if _, reused := after.places()[next.name()]; !named || reused {
		return true
	}
	_, err := f.headOf(ctx, next)
	return !errors.Is(err, tap.Status(http.StatusNotFound))
}

// lags reports whether a list that has gone back within the last one, and has grown since or has ended, is only an old copy.
// Its newest segment is then older than the last that was read, or else the packager has gone on from that.
// With no dates and no numbers to ask by, it is enough that it gives the same names to the same segments.
// Those signs can mislead. But a copy that grows does not end short of the last list, nor stay short of it for long.
func (f *Follower) lags(ctx context.Context, list *playlist) bool {
	p := &f.position
	grown := p.behind != nil && list.last() > p.behind.last()
	if !grown && !list.ended || list.last() < p.list.first() {
		return false
	}
	if grown && (list.ended || time.Since(p.behindAt) > cachedFor*p.list.target) {
		return false
	}
	if h, err := f.headOf(ctx, list.segments[len(list.segments)-1].resource); err == nil {
		if modified := modifiedAt(h); !modified.IsZero() && !p.modified.IsZero() && !modified.Equal(p.modified) {
			return modified.Before(p.modified)
		}
	}
	next, named := p.list.successor()
	if p.list.ended || !list.ended && !p.list.agrees(list) {
		return false
	}
	if !named {
		return !list.ended
	}
	_, err := f.headOf(ctx, next)
	mayBeAboutToCome := time.Since(p.grewAt) < 2*p.list.target
	return err == nil || mayBeAboutToCome
}

func (f *Follower) headOf(ctx context.Context, r resource) (http.Header, error) {
	a, err := f.fetcher.open(ctx, r, f.patience())
	if err != nil {
		return nil, err
	}
	a.close()
	return a.head.Header, nil
}

// endInDoubt reports whether it is time to see if a list that had ended is still of the same flight.
// Another's may be put in its place whole, and be the same text, so that is seen to now and then in any case.
func (f *Follower) endInDoubt(now time.Time, list *playlist) bool {
	const every = 20 // target durations
	before := f.position.list
	if !before.ended || len(f.position.wanted) > 0 || f.endChecked.IsZero() {
		f.endChecked = now
	}
	due := before.ended && (list.last() != before.last() || now.Sub(f.endChecked) > every*before.target)
	if due {
		f.endChecked = now
	}
	return due
}
