package tcp

import "time"

// End is one host's half of a connection. Its acknowledgements travel apart
// from its data, which loads a link a little more than Linux does.
type End struct {
	*Sender
	Receiver Receiver
}

// Flush hands over all that is due, and returns when more will be.
func (e *End) Flush(now time.Duration, segment func(Segment), ack func(Ack)) time.Duration {
	if a, ok := e.Receiver.Poll(now); ok {
		ack(a)
	}
	for s, ok := e.Poll(now); ok; s, ok = e.Poll(now) {
		segment(s)
	}
	return min(e.Deadline(), e.Receiver.Deadline())
}
