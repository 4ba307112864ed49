package vtime

import "github.com/steadycast/steadycast/internal/base/prefetch"

// worker is one goroutine's part in running islands.
type worker struct {
	number int
	outbox []letter
	_      [128]byte // keeps workers off each other's cache lines
}

// letter is an event on its way to another island.
type letter struct {
	to *Island
	event
}

// take runs some islands in turn. There are thousands, so each has left the cache
// since its last turn, and is sent for while those before it run.
func (w *worker) take(turns []turn) {
	for n, t := range turns {
		if n+2 < len(turns) {
			prefetch.Of(turns[n+2].island)
		}
		if n+1 < len(turns) {
			turns[n+1].island.prefetch()
		}
		t.island.worker = w
		t.island.run(t.until)
		t.reached, t.island.weight = t.until, t.island.weight/2+len(w.outbox)
		w.deliver()
	}
}

// deliver empties the outbox. A lock waits for every write before it to reach the
// cache, so one that is taken for each packet, just after its bytes, is slow.
func (w *worker) deliver() {
	for rest := w.outbox; len(rest) > 0; {
		to := rest[0].to
		to.mu.Lock()
		for ; len(rest) > 0 && rest[0].to == to; rest = rest[1:] {
			to.mail = append(to.mail, rest[0].event)
		}
		to.mu.Unlock()
	}
	w.outbox = w.outbox[:0]
}
