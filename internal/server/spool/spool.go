// Package spool stands between a program and its log, so that a reader who stalls holds nobody up.
package spool

import (
	"io"
	"sync"
	"time"
)

const (
	// room is about 4,000 lines.
	room = 1 << 20
	// patience is how long the last lines may keep a program from ending.
	patience = time.Second
)

// Writer never blocks. It drops the lines that it has no room for, and says so in their place.
type Writer struct {
	mu      sync.Mutex
	waiting []byte
	dropped int
	closed  bool
	wake    *sync.Cond
	done    chan struct{}
}

// New returns a Writer to out. After a gap it calls report, which may write to out, with the number of lines lost.
func New(out io.Writer, report func(dropped int)) *Writer {
	w := &Writer{done: make(chan struct{})}
	w.wake = sync.NewCond(&w.mu)
	go func() {
		defer close(w.done)
		for {
			lines, dropped := w.take()
			if len(lines) == 0 && dropped == 0 {
				return
			}
			out.Write(lines) // a log that fails has nowhere to say so
			if dropped > 0 {
				report(dropped)
			}
		}
	}()
	return w
}

// take waits for lines, and returns none only once the Writer is closed.
func (w *Writer) take() (lines []byte, dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting) == 0 && w.dropped == 0 && !w.closed {
		w.wake.Wait()
	}
	lines, dropped = w.waiting, w.dropped
	w.waiting, w.dropped = nil, 0
	return lines, dropped
}

// Write takes one whole line.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dropped > 0 || len(w.waiting)+len(line) > room {
		w.dropped++
	} else {
		w.waiting = append(w.waiting, line...)
	}
	w.wake.Signal()
	return len(line), nil
}

// Close waits for the last lines to be written, though not for long.
func (w *Writer) Close() {
	w.mu.Lock()
	w.closed = true
	w.wake.Signal()
	w.mu.Unlock()
	select {
	case <-w.done:
	case <-time.After(patience):
	}
}
