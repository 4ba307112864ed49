package decode

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// Pictures fall behind their timestamps whether the source is slow or our decoder is. What tells the two apart
// is that a decoder which keeps up spends some of its time waiting for the source.

const (
	lookEvery = 50 * time.Millisecond
	// The decoder is judged by so many looks, and is busy unless it was waiting at over a tenth of them.
	leastLooks, mostLooks = 6, 20
)

// busyness follows whether a decoder has time to spare.
type busyness struct {
	mu      sync.Mutex
	looks   int
	waiting uint32    // a bit for each
	since   time.Time // it has had none, or zero
	idledAt time.Time // it was last seen waiting
}

func (b *busyness) look(now time.Time, waiting bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.looks, b.waiting = min(b.looks+1, mostLooks), b.waiting<<1&(1<<mostLooks-1); waiting {
		b.waiting, b.idledAt = b.waiting|1, now
	}
	if b.looks < leastLooks || 10*bits.OnesCount32(b.waiting) > b.looks {
		b.since = time.Time{}
	} else if b.since.IsZero() {
		b.since = now
	}
}

// until returns for how long it has had none.
func (b *busyness) until(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.since.IsZero() {
		return 0
	}
	return now.Sub(b.since)
}

// sinceIdle returns how long ago it was last seen waiting.
func (b *busyness) sinceIdle(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.idledAt)
}

func (d *Decoder) watchBusyness() {
	for d.Pause(lookEvery/2 + rand.N(lookEvery)) { // or the looks could keep time with the pictures
		d.busyness.look(time.Now(), d.awaited.Load() && ffmpeg.AllAsleep(d.Process.Pid))
	}
}
