package probe

// Quota is what a relay has the CPU for. A train's packets leave one by one, so it
// costs several times what a viewer does. The zero Quota has no limit, and nor has a nil one.
type Quota struct {
	limited, pressed bool
	left             int
}

// Refill allows so many trains from now on, and says whether the relay is pressed for time.
func (q *Quota) Refill(trains int, pressed bool) { *q = Quota{true, pressed, trains} }

// Pressed reports whether trains should leave in clumps, where a link can take them.
func (q *Quota) Pressed() bool { return q != nil && q.pressed }

// take reports whether a train may start, and counts it.
func (q *Quota) take() bool {
	if q == nil || !q.limited {
		return true
	}
	q.left--
	return q.left >= 0
}
