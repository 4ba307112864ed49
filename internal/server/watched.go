package server

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
)

// watched is something parsed from files, which follows their changes.
type watched[T any] struct {
	paths []string
	parse func(contents [][]byte) (T, error)
	value atomic.Pointer[T]

	seen, tried [][]byte // contents, at the last look and at the last parse
}

func watch[T any](parse func([][]byte) (T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{paths: paths, parse: parse}
	var err error
	if w.seen, err = w.read(); err != nil {
		return nil, err
	}
	return w, w.adopt()
}

func (w *watched[T]) current() T { return *w.value.Load() }

// reload takes up a change once two looks in a row have seen it, so that a file
// caught half written revokes nothing. One that does not parse changes nothing.
func (w *watched[T]) reload(log *slog.Logger) {
	before := w.seen
	w.seen, _ = w.read()
	if !same(w.seen, before) || same(w.seen, w.tried) {
		return
	}
	if err := w.adopt(); err != nil {
		log.Error("keeping what was loaded before", "error", err)
	} else {
		log.Info("reloaded", "files", w.paths)
	}
}

// read returns no contents for a file that cannot be read, and the reason.
func (w *watched[T]) read() (contents [][]byte, failure error) {
	for _, path := range w.paths {
		content, err := os.ReadFile(path)
		if err != nil {
			failure = err
		}
		contents = append(contents, content)
	}
	return contents, failure
}

func (w *watched[T]) adopt() error {
	w.tried = w.seen
	value, err := w.parse(w.seen)
	if err != nil {
		return fmt.Errorf("%s: %w", strings.Join(w.paths, ", "), err)
	}
	w.value.Store(&value)
	return nil
}

func same(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
