package source

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// mostReplaced bounds an agent's connections that are read only for what they may have queued.
const mostReplaced = 2

// RetransmitsWithin returns how soon a sender that has not been heard for so long tries again. TCP doubles its wait, up to two minutes.
func RetransmitsWithin(silence time.Duration) time.Duration {
	return min(silence, 2*time.Minute) + time.Second
}

// changeover gives a Recorder the newest connection's units, and those of one that it has replaced until that has brought all that was filmed before them.
type changeover struct {
	Observer // the recorder
	waiting  sync.WaitGroup

	mu       sync.Mutex
	calls    []*recordedCall // oldest first
	spent    int             // the last connection that was sought and given up
	replaced *Filming        // of the one whose successor is yet to bring a unit
	seeking  bool
	held     []heldUnit // of the one that is sought, for the moment until it is taken or given up
}

type heldUnit struct {
	id ID
	ingest.Unit
}

type recordedCall struct {
	number int
	Filming
	hangUp     func()        // once it has been replaced
	before     *Filming      // of the one that it replaced
	successor  *recordedCall // the first later one to bring a keyframe
	seam       *ingest.Unit  // its own copy of its successor's, once that has come
	refreshing int           // pictures after that
	keyframe   ingest.Unit   // its first
}

// Unit implements Observer.
func (h *changeover) Unit(id ID, u ingest.Unit) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pass(id, u)
}

func (h *changeover) pass(id ID, u ingest.Unit) {
	at := slices.IndexFunc(h.calls, func(c *recordedCall) bool { return c.number == id.Connection })
	if at < 0 {
		if n := len(h.calls); id.Connection <= h.spent || n > 0 && id.Connection < h.calls[n-1].number {
			return
		}
		if h.seeking {
			h.held = append(h.held, heldUnit{id, u})
			return
		}
		h.calls = slices.DeleteFunc(h.calls, func(c *recordedCall) bool { return c.hangUp == nil }) // it has ended
		at, h.calls = len(h.calls), append(h.calls, &recordedCall{number: id.Connection, before: h.replaced})
		h.replaced = nil
	}
	c := h.calls[at]
	if c.Of(u); c.before != nil && u.Arrived.Sub(c.began) < CalledPatience { // by when it has sent a report
		if c.inherit(*c.before); c.owed > 0 {
			u.Behind = c.late
		}
	}
	if c.isDone(u) {
		h.end(c)
		return
	}
	if u.Key && c.keyframe.Arrived.IsZero() {
		c.keyframe = u
		for _, old := range h.calls[:at] {
			old.successor = cmp.Or(old.successor, c)
		}
	}
	h.Observer.Unit(id, u)
}

// isDone takes its last unit, and reports whether its successor can show that and all after it.
// From a keyframe that is no IDR picture, it cannot show the B-frames that lead that, nor the pictures of a refresh.
func (c *recordedCall) isDone(u ingest.Unit) bool {
	if c.seam != nil {
		c.refreshing--
		return c.refreshing <= 0 && u.PTS > c.seam.PTS || u.PTS < c.seam.PTS-time.Second
	}
	if !c.caughtUp(u) {
		return false
	}
	if !u.Key || !slices.Contains([]ingest.Codec{ingest.H264, ingest.H265, ingest.MPEG2, ingest.MPEG4}, u.Codec) || u.Codec == ingest.H264 && verify.IsIDR(u) {
		return true
	}
	if c.seam = new(u); u.Codec == ingest.H264 {
		r, _ := verify.ReadRefresh(u.Data)
		c.refreshing = r.Pictures
	}
	return false
}

// caughtUp takes its last unit, and reports whether its successor has a keyframe that is no later.
func (c *recordedCall) caughtUp(u ingest.Unit) bool {
	if c.successor == nil {
		return false
	}
	const rounding = 5 * time.Millisecond
	key := c.successor.keyframe
	ahead := key.DTS - u.DTS // if the two connections have one clock
	if !key.Reported.IsZero() && !u.Reported.IsZero() {
		if ahead = key.Reported.Sub(u.Reported); ahead <= rounding && ahead > -time.Second {
			return true
		}
	}
	if ahead > rounding && ahead < UnseenDelay {
		return false
	}
	return !c.filmed.Before(key.Arrived.Add(-key.Held-c.successor.owed)) || u.DTS == key.DTS && u.Key
}

// end hangs up on one that was replaced. The lock is held.
func (h *changeover) end(c *recordedCall) {
	c.hangUp()
	h.calls, h.spent = slices.DeleteFunc(h.calls, func(other *recordedCall) bool { return other == c }), max(h.spent, c.number)
}

// begin says that another connection is sought in place of the newest.
func (h *changeover) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.seeking = true
}

// cancel says that the old connection stays, and that the one with this number is given up.
func (h *changeover) cancel(connection int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.seeking, h.held, h.spent = false, nil, connection
}

// commit takes the connection that was sought in place of the newest, which it returns.
func (h *changeover) commit(hangUp func()) *recordedCall {
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.calls[len(h.calls)-1]
	if old.hangUp = hangUp; len(h.calls) > mostReplaced {
		h.end(h.calls[0])
	}
	held := h.held
	h.seeking, h.held, h.replaced = false, nil, new(old.Filming)
	for _, u := range held {
		h.pass(u.id, u.Unit)
	}
	return old
}

// underWay reports whether a connection that was replaced is still bringing its backlog.
func (h *changeover) underWay() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.calls, func(c *recordedCall) bool { return c.hangUp != nil && time.Since(c.Last) < SourcePatience })
}

// replace commits. It hangs up on the old connection if that is silent when its sender should have been heard, but does not wait for that.
func (h *changeover) replace(ctx context.Context, old *connection) {
	call, end := h.commit(old.hangUp), time.Now().Add(RetransmitsWithin(old.silence()))
	h.waiting.Go(func() {
		for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil && !old.over() && (time.Now().Before(end) || old.silence() < CalledPatience); {
			<-tick
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.end(call)
	})
}
