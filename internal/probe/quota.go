package probe

// Quota is how many more trains a relay has the CPU to start. A train's packets
// leave one by one, so it costs several times what a viewer does. The zero
// Quota has no limit, and nor has a nil one.
type Quota struct {
	limited bool
	left    int
}

// Refill allows so many trains from now on.
func (q *Quota) Refill(trains int) { q.limited, q.left = true, trains }

// take reports whether a train may start, and counts it.
func (q *Quota) take() bool {
	if q == nil || !q.limited {
		return true
	}
	q.left--
	return q.left >= 0
}
