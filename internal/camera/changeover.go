package camera

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// mostHeld bounds the bytes of a new connection that wait for the old one to finish.
const mostHeld = 64 << 20

// changeover gives a Recorder one connection's units at a time. While a late or silent connection is being replaced,
// the new one's wait until the old one has brought all that was filmed before them.
type changeover struct {
	Observer // the recorder
	waiting  sync.WaitGroup

	mu     sync.Mutex
	spent  int // the last connection that was sought and given up
	active int // the one that is recorded
	clock  backlog.Clock
	began  time.Time // of that clock

	hangUp func() // on that one, while it is being replaced
	held   []heldUnit
	bytes  int
}

type heldUnit struct {
	id SourceID
	ingest.Unit
}

// Unit implements Observer.
func (h *changeover) Unit(id SourceID, u ingest.Unit) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case id.Connection < h.active || id.Connection > h.active && id.Connection <= h.spent:
	case id.Connection > h.active && h.hangUp != nil:
		if h.held, h.bytes = append(h.held, heldUnit{id, u}), h.bytes+len(u.Data); h.bytes > mostHeld || len(h.held) > mostKept {
			h.finish()
		}
	case h.caughtUp(u, h.filmed(id, u)):
		h.finish()
	default:
		h.Observer.Unit(id, u)
	}
}

// filmed takes the next unit to be recorded, and returns when it would have come but for a backlog.
func (h *changeover) filmed(id SourceID, u ingest.Unit) time.Time {
	if id.Connection != h.active {
		h.active, h.clock, h.began = id.Connection, backlog.Clock{}, u.Arrived
	}
	return u.Arrived.Add(-h.clock.Observe(u.Arrived.Sub(h.began), u.DTS))
}

// caughtUp reports whether the new connection has a keyframe that is no later than a unit of the old one.
func (h *changeover) caughtUp(u ingest.Unit, filmed time.Time) bool {
	at := slices.IndexFunc(h.held, func(u heldUnit) bool { return u.Key })
	return at >= 0 && (!filmed.Before(h.held[at].Arrived) || u.DTS == h.held[at].DTS && bytes.Equal(u.Data, h.held[at].Data))
}

// finish hangs up on the old connection, and records the new one. The lock is held.
func (h *changeover) finish() {
	if h.hangUp != nil {
		h.hangUp()
	}
	for _, u := range h.held {
		h.filmed(u.id, u.Unit)
		h.Observer.Unit(u.id, u.Unit)
	}
	h.hangUp, h.held, h.bytes = nil, nil, 0
}

// begin says that another connection is sought in place of the newest.
func (h *changeover) begin(hangUp func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.finish()
	h.hangUp = hangUp
}

// cancel says that the old connection stays, and that the one with this number is given up.
func (h *changeover) cancel(connection int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hangUp, h.held, h.bytes, h.spent = nil, nil, 0, connection
}

func (h *changeover) underWay() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.hangUp != nil
}

// await finishes the changeover once the old connection has ended, or is silent after so long. It does not wait for that.
func (h *changeover) await(ctx context.Context, old *connection, patience time.Duration) {
	h.waiting.Go(func() {
		for end, tick := time.Now().Add(patience), time.Tick(pulse); ctx.Err() == nil && !old.over(); <-tick {
			if !time.Now().Before(end) && old.silence() > sourcePatience {
				break
			}
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.active == old.observers.connection {
			h.finish()
		}
	})
}
