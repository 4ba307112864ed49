package sim

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

const (
	// socketBuffer is what the kernel keeps for a process that is not reading.
	socketBuffer units.Bytes = 16 << 20
	// bufferOverhead is what Linux charges each datagram for its bookkeeping.
	bufferOverhead units.Bytes = 768
)

// backlog is what waits for a host's process while it is frozen, or slow with feedback.
type backlog struct {
	freezes int           // faults that hold it frozen
	lag     time.Duration // of feedback

	waiting  []*packet
	buffered units.Bytes
	overdue  []func()
	reader   *vtime.Timer
}

func (p *packet) isFeedback() bool { return p.end != nil && p.from.kind == scenario.Viewers }

// charge returns how much of the socket's buffer a packet takes. What is not
// RTP or RTCP is little, and mostly has a connection of its own.
func (p *packet) charge() units.Bytes {
	if p.end == nil {
		return 0
	}
	return p.size + bufferOverhead
}

func (h *host) hold(p *packet) {
	if h.buffered+p.charge() > socketBuffer {
		h.stock().release(p)
		return
	}
	h.buffered += p.charge()
	if h.waiting = append(h.waiting, p); len(h.waiting) == 1 && h.freezes == 0 {
		h.reader.Set(p.arrived + h.lag)
	}
}

// read takes the waiting packets that are due.
func (h *host) read() {
	if h.freezes > 0 {
		return
	}
	for len(h.waiting) > 0 {
		p := h.waiting[0]
		if due := p.arrived + h.lag; p.isFeedback() && due > h.Now() {
			h.reader.Set(due)
			return
		}
		h.waiting, h.buffered = h.waiting[1:], h.buffered-p.charge()
		h.take(p)
	}
}

// whenAwake calls f now, or if the process is frozen, when it wakes.
func (h *host) whenAwake(f func()) {
	if h.freezes > 0 {
		h.overdue = append(h.overdue, f)
	} else {
		f()
	}
}

// thaw undoes one freeze. The process reads all that waited before any of its
// timers fires, and is told nothing: it must notice the gap itself.
func (h *host) thaw() {
	if h.freezes--; h.freezes > 0 {
		return
	}
	// Feedback that is to wait longer must not hold up the rest.
	slices.SortStableFunc(h.waiting, func(a, b *packet) int { return h.lags(a) - h.lags(b) })
	h.read()
	for _, f := range h.overdue {
		f()
	}
	h.overdue = nil
	h.touch()
}

func (h *host) lags(p *packet) int {
	if p.isFeedback() && p.arrived+h.lag > h.Now() {
		return 1
	}
	return 0
}
