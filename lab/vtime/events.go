package vtime

import "time"

type event struct {
	at      time.Duration
	order   uint64
	handler Handler
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// events is a binary heap. It is written out because every packet passes
// through it, and container/heap would allocate for each.
type events []event

func (h events) next() time.Duration {
	if len(h) == 0 {
		return Never
	}
	return h[0].at
}

// warn tells the Cold events from i down that are due before until.
func (h events) warn(i int, until time.Duration) {
	for ; i < len(h) && h[i].at < until; i = 2*i + 2 {
		if cold, ok := h[i].handler.(Cold); ok {
			cold.Soon()
		}
		h.warn(2*i+1, until)
	}
}

func (h *events) push(e event) {
	*h = append(*h, e)
	h.raise(len(*h)-1, e)
}

// raise puts e in the hole at i, or above it.
func (h events) raise(i int, e event) {
	for ; i > 0 && e.before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i] = h[(i-1)/2]
	}
	h[i] = e
}

func (h *events) pop() Handler {
	all := *h
	first, n := all[0].handler, len(all)-1
	// The last event is seldom early, so sink the hole to the bottom without
	// looking at it, and let it rise from there.
	hole := 0
	for child := 1; child < n; child = 2*hole + 1 {
		if child+1 < n && all[child+1].before(&all[child]) {
			child++
		}
		all[hole], hole = all[child], child
	}
	if n > 0 {
		all.raise(hole, all[n])
	}
	all[n].handler = nil
	*h = all[:n]
	return first
}
