package tcp

import "time"

const (
	// delayedAck is how long Linux lets a lone segment wait for a second.
	delayedAck = 40 * time.Millisecond
	// quickAcks is how many segments it acknowledges singly, at the start and after a gap.
	quickAcks = 16
)

// Receiver puts segments in order, and acknowledges them. The zero Receiver is ready to use.
type Receiver struct {
	next   int64
	early  map[int64][]byte // beyond a gap; the sender's window bounds them
	ack    Ack
	owed   int // segments that are not yet acknowledged
	due    time.Duration
	steady int // segments since the start or the last gap
}

// Receive takes a segment, and appends to stream whatever can now be read.
func (r *Receiver) Receive(now time.Duration, s Segment, stream []byte) []byte {
	if s.Number != r.next || len(r.early) > 0 {
		r.steady = 0
	}
	if s.Number == r.next {
		stream = append(stream, s.Data...)
		for r.next++; r.early[r.next] != nil; r.next++ {
			stream = append(stream, r.early[r.next]...)
			delete(r.early, r.next)
		}
	} else if s.Number > r.next {
		r.keep(s)
	}
	if r.owed == 0 {
		r.ack.Echo, r.due = s.Sent, now+delayedAck
	}
	r.owed, r.steady = r.owed+1, r.steady+1
	if r.owed > 1 || r.steady <= quickAcks {
		r.due = now
	}
	return stream
}

// keep holds a segment that is beyond a gap, and puts its block first.
func (r *Receiver) keep(s Segment) {
	if r.early == nil {
		r.early = map[int64][]byte{}
	}
	r.early[s.Number] = s.Data
	newest := block{s.Number, s.Number + 1}
	for r.early[newest.from-1] != nil {
		newest.from--
	}
	for r.early[newest.to] != nil {
		newest.to++
	}
	blocks, kept := [3]block{newest}, 1
	for _, older := range r.ack.Blocks {
		if kept < len(blocks) && !newest.has(older.from) {
			blocks[kept] = older
			kept++
		}
	}
	r.ack.Blocks = blocks
}

// Deadline returns when Poll will next have something.
func (r *Receiver) Deadline() time.Duration {
	if r.owed == 0 {
		return Never
	}
	return r.due
}

// Poll returns an acknowledgement, if one is due.
func (r *Receiver) Poll(now time.Duration) (Ack, bool) {
	if now < r.Deadline() {
		return Ack{}, false
	}
	if r.owed, r.ack.Next = 0, r.next; len(r.early) == 0 {
		r.ack.Blocks = [3]block{}
	}
	return r.ack, true
}
