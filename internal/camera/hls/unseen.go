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
	a, err := f.fetcher.open(ctx, next, f.patience())
	if err == nil {
		a.close()
	}
	return !errors.Is(err, tap.Status(http.StatusNotFound))
}
