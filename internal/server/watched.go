package server

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	// Files count once they have stayed the same for settleTime, so that one which
	// is being written revokes nothing.
	settleTime = 500 * time.Millisecond
	// An empty one must stay so for longer: `command > file` empties it before the command has started.
	emptySettleTime = 3 * time.Second
	// complainEvery is how often files that are still broken are logged.
	complainEvery = time.Minute
	// A read is waited for only so long, since a mount may have died. After hungAfter the files count as broken.
	readPatience, hungAfter = 100 * time.Millisecond, 5 * time.Second
)

// reloader is a watched of any type.
type reloader interface {
	follow(now time.Time, log *slog.Logger)
	broken() bool
}

// watched is something parsed from files, which follows their changes. While they
// cannot be read or parsed, it stays as it was.
type watched[T any] struct {
	paths  []string
	parse  func(contents [][]byte) (T, error)
	value  atomic.Pointer[T]
	failed atomic.Bool
	linked bool // the files had names at the start, which not every file system counts
	// piped has the contents of those that can be read only once, and would then seem to have been emptied.
	piped map[string][]byte
	fetch func() reading // if set, in place of reading files

	reloaded chan struct{} // of the reload under way, if any
	began    time.Time     // that one
	hung     atomic.Bool

	seen       reading
	since      time.Time // when seen last changed
	adopted    bool      // value is from seen
	complained time.Time
}

// reading is the files' contents, or why they cannot be had.
type reading struct {
	contents [][]byte
	err      error
}

func watch[T any](parse func([][]byte) (T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{paths: paths, parse: parse, piped: map[string][]byte{}}
	w.seen = w.read()
	for i, content := range w.seen.contents {
		if info, err := os.Stat(paths[i]); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			w.piped[paths[i]] = content
		}
	}
	w.linked = !slices.ContainsFunc(paths, w.replaced)
	return w, w.adopt()
}

func (w *watched[T]) current() T   { return *w.value.Load() }
func (w *watched[T]) broken() bool { return w.failed.Load() || w.hung.Load() }

// follow reloads on a goroutine of its own, one at a time, so that a read which hangs holds up nothing else.
func (w *watched[T]) follow(now time.Time, log *slog.Logger) {
	if w.reloaded == nil {
		done := make(chan struct{})
		w.reloaded, w.began = done, now
		go func() {
			defer close(done)
			w.reload(now, log)
		}()
	}
	select {
	case <-w.reloaded:
		w.reloaded = nil
		w.hung.Store(false)
	case <-time.After(readPatience):
		if now.Sub(w.began) >= hungAfter && !w.hung.Swap(true) {
			log.Error("keeping what was loaded before", "error", "a read does not end", "files", w.paths)
		}
	}
}

// reload looks at the files, and takes up a change that has settled.
func (w *watched[T]) reload(now time.Time, log *slog.Logger) {
	next := w.read()
	if i := slices.IndexFunc(w.paths, w.replaced); i >= 0 && w.linked {
		next = reading{err: fmt.Errorf("%s has been replaced, but the old one is still mounted here; restart the relay, and mount its folder instead", w.paths[i])}
	}
	if !next.equal(w.seen) {
		w.seen, w.since, w.adopted, w.complained = next, now, false, time.Time{}
	}
	if w.adopted || now.Sub(w.since) < w.seen.settleTime() || now.Sub(w.complained) < complainEvery {
		return
	}
	err := w.adopt()
	switch {
	case errors.Is(err, token.ErrPassedOver):
		w.complained = now
		log.Warn("reloaded in part", "error", err)
	case err != nil:
		w.complained = now
		log.Error("keeping what was loaded before", "error", err)
	case w.seen.empty():
		log.Warn("reloaded, and empty", "files", w.paths)
	default:
		log.Info("reloaded", "files", w.paths)
	}
	w.failed.Store(err != nil)
}

func (w *watched[T]) replaced(path string) bool { return w.piped[path] == nil && unlinked(path) }

func (w *watched[T]) adopt() error {
	if w.seen.err != nil {
		return w.seen.err
	}
	value, err := w.parse(w.seen.contents)
	if errors.Is(err, token.ErrPassedOver) {
		w.value.Store(&value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", strings.Join(w.paths, ", "), err)
	}
	w.value.Store(&value)
	w.adopted = true
	return nil
}

func (w *watched[T]) read() (r reading) {
	if w.fetch != nil {
		return w.fetch()
	}
	for _, path := range w.paths {
		if content, ok := w.piped[path]; ok {
			r.contents = append(r.contents, content)
			continue
		}
		content, err := textfile.Read(path)
		if err != nil {
			return reading{err: err}
		}
		r.contents = append(r.contents, content)
	}
	return r
}

func (r reading) equal(other reading) bool {
	return slices.EqualFunc(r.contents, other.contents, bytes.Equal) // one that failed has none
}

// empty reports whether some file has nothing but blank lines and comments.
func (r reading) empty() bool {
	return slices.ContainsFunc(r.contents, token.Blank)
}

func (r reading) settleTime() time.Duration {
	if r.empty() {
		return emptySettleTime
	}
	return settleTime
}
