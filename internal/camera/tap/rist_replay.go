package tap

import (
	"bytes"
	"sync"
	"time"
)

// What librist holds dies with its process. So the tap keeps the same datagrams a little longer, for the next.

const (
	ristOverlap  = 2 * time.Second
	mostReplayed = 32 << 20
)

type ristReplay struct {
	buffer time.Duration

	mu    sync.Mutex
	kept  []keptDatagram
	bytes int
	owed  bool // to a receiver that is yet to call
}

type keptDatagram struct {
	data []byte
	came time.Time
}

// pass keeps a datagram, and sends it unless it must wait for its turn.
func (r *ristReplay) pass(datagram []byte, send func([]byte)) {
	const overhead = 64
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept, r.bytes = append(r.kept, keptDatagram{bytes.Clone(datagram), time.Now()}), r.bytes+len(datagram)+overhead
	for len(r.kept) > 1 && (r.bytes > mostReplayed || !r.owed && time.Since(r.kept[0].came) > r.buffer+ristOverlap) {
		r.bytes -= len(r.kept[0].data) + overhead
		r.kept[0], r.kept = keptDatagram{}, r.kept[1:]
	}
	if !r.owed {
		send(datagram)
	}
}

func (r *ristReplay) owe() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed = true
}

// repay sends what is owed, no faster than a socket's usual buffer is emptied.
func (r *ristReplay) repay(send func([]byte)) {
	const atOnce = 16
	r.mu.Lock()
	defer r.mu.Unlock()
	for n := 0; r.owed && n < len(r.kept); n++ {
		if send(r.kept[n].data); n%atOnce == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	r.owed = false
}
