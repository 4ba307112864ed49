package backlog

import "time"

// hold keeps a backlog as it stood at a jump, until the new timestamps keep pace.
//
// They may be a new sender's, whose first pictures have waited at the sender and come in
// a rush. That looks just like catching up, though the queue behind it is as long as ever.
type hold struct {
	owed     time.Duration // or 0, if nothing is held
	withheld time.Duration // of what the new timestamps have gained
	pace     pace          // theirs, with nothing withheld
}

// observe takes a picture's offset and its backlog by that, and returns how much of its gain is not to count.
func (h *hold) observe(arrived, offset, step, backlog time.Duration, proof Proof) (gain time.Duration) {
	if h.owed == 0 {
		return 0
	}
	gain = max(0, h.owed-backlog)
	h.pace.observe(arrived, offset-h.withheld, step, gain, proof)
	if h.withheld += gain; h.pace.steady {
		*h = hold{}
	}
	return gain
}

// mayBeRushing reports whether a jump is being borne out over a backlog. Packets
// that a network delivers are of one session, so their sender is still the same.
func (c *Clock) mayBeRushing() bool {
	j := &c.jumps
	return !c.Proof.Jittery && j.agreeing > 0 && (j.first.stamp-c.last.stamp).Abs() > leap && c.Standing() > Noise
}
