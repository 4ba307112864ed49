package hls

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// A segment that only the clock offers may be an earlier flight's file of that name, which its packager has yet to write over.
// Such a file is dated before the presentation began. So is every file of a server whose dates are early, and the
// two are told apart by watching the server write a file.

var errLeftOver = fmt.Errorf("a segment's file is from before its presentation began: %w", io.EOF)

// modifiedAt returns when an answer says that its file was, or zero.
func modifiedAt(h http.Header) time.Time {
	modified, _ := http.ParseTime(h.Get("Last-Modified"))
	return modified
}

// fileClock learns how early a server dates its files, from one that was not yet due when it was first asked for. It does no I/O.
type fileClock struct {
	watched  resource
	until    time.Time // it is watched, by our clock
	modified time.Time // or zero if it was not there
	seenAt   time.Time // so, by the server's clock
	early    time.Duration
}

// see takes the watched file's date, at a time by the server's clock.
func (c *fileClock) see(now, modified time.Time) {
	const rounding = time.Second
	written := !c.seenAt.IsZero() && !modified.IsZero() && !modified.Equal(c.modified)
	if written && modified.Add(2*rounding).Before(c.seenAt) {
		c.early = now.Sub(modified)
	}
	c.modified, c.seenAt = modified, now
}

// isLeftOver takes the head of a segment's answer.
func (f *Follower) isLeftOver(ctx context.Context, e entry, h http.Header) bool {
	modified, began := modifiedAt(h), f.position.list.epoch.Truncate(time.Second)
	old := func() bool { return modified.Add(f.files.early).Before(began) }
	if foretold := e.number >= 0 && !e.due.IsZero() && !began.IsZero(); !foretold || modified.IsZero() || !modified.Before(began) {
		return false
	}
	if modified.Before(f.position.modified.Add(-time.Second)) { // it is older than the segment before
		return true
	}
	if old() {
		f.watchFiles(ctx, time.Until(serversTime(h, time.Now())))
	}
	return old()
}

// watchFiles takes how far the server's clock is ahead of ours.
func (f *Follower) watchFiles(ctx context.Context, ahead time.Duration) {
	c, list := &f.files, f.position.list
	if now := time.Now(); now.After(c.until) {
		*c = fileClock{watched: list.upcoming(), until: now.Add(3 * list.target), early: c.early}
	}
	if h, err := f.headOf(ctx, c.watched); err == nil || errors.Is(err, tap.Status(http.StatusNotFound)) {
		c.see(time.Now().Add(ahead), modifiedAt(h))
	}
}
