package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
)

// longQueue is a wait that jitter seldom explains.
const longQueue = 20 * time.Millisecond

// Delivery counts what a viewer has reported of its packets. Probes are left out, since they look for overflow on purpose.
type Delivery struct{ Packets, Lost, Queued int64 }

func (d *Delivery) count(samples []path.Sample) {
	for i := range samples {
		s := &samples[i]
		if s.Train != 0 {
			continue
		}
		if d.Packets++; s.Lost {
			d.Lost++
		} else if s.Queue >= longQueue {
			d.Queued++
		}
	}
}

// Delivery returns the counts since the feed began.
func (f *Feed) Delivery() Delivery { return f.link.delivery }
