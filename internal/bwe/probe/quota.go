package probe

// Quota is what a relay has the CPU for. A cluster's packets leave one by one, so it
// costs several times what a viewer does. The zero Quota has no limit, and nor has a nil one.
type Quota struct {
	limited, pressed, strained, saturated bool
	thrifty, quiet                        bool
	left                                  int
}

// Refill allows so many clusters from now on, and says whether the relay is pressed for time.
func (q *Quota) Refill(clusters int, pressed bool) {
	q.limited, q.pressed, q.left = true, pressed, clusters
}

// Strain says whether the relay is too busy for a ramp to double its sends, and whether it has no time left at all.
func (q *Quota) Strain(strained, saturated bool) { q.strained, q.saturated = strained, saturated }

// Strained returns what Strain said.
func (q *Quota) Strained() (strained, saturated bool) {
	return q != nil && q.strained, q != nil && q.saturated
}

// SetThrifty says whether the relay is so busy that it sends frames whole on calm links, and whether it asks their viewers for fewer reports. Both change seldom.
func (q *Quota) SetThrifty(thrifty, quiet bool) { q.thrifty, q.quiet = thrifty, quiet }

// Quiet returns what SetThrifty said.
func (q *Quota) Quiet() bool { return q != nil && q.quiet }

// Thrifty returns what SetThrifty said.
func (q *Quota) Thrifty() bool { return q != nil && q.thrifty }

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
