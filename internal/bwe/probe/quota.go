package probe

// Quota is what a relay has the CPU for. A cluster's packets leave one by one, so it
// costs several times what a viewer does. The zero Quota has no limit, and nor has a nil one.
type Quota struct {
	limited, pressed, strained bool
	left                       int
}

// Refill allows so many clusters from now on, and says whether the relay is pressed for time.
func (q *Quota) Refill(clusters int, pressed bool) {
	q.limited, q.pressed, q.left = true, pressed, clusters
}

// Strain says whether the relay is so busy that a ramp, which doubles its sends, would be too much for it.
func (q *Quota) Strain(strained bool) { q.strained = strained }

// Strained reports what Strain said.
func (q *Quota) Strained() bool { return q != nil && q.strained }

// Pressed reports whether clusters should leave in clumps, where a link can take them.
func (q *Quota) Pressed() bool { return q != nil && q.pressed }

// Spent reports whether no more should start.
func (q *Quota) Spent() bool { return q != nil && q.limited && q.left <= 0 }

// Take counts one that has started.
func (q *Quota) Take() {
	if q != nil {
		q.left--
	}
}
