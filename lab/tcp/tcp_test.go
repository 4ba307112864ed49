package tcp_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/tcp"
)

const ms, roundTrip = time.Millisecond, 40 * time.Millisecond

// connection is a sender and a receiver, on a path that loses what it is told to.
type connection struct {
	*tcp.Sender
	receiver tcp.Receiver
	now      time.Duration
	arrivals map[time.Duration][]func()
	lose     func(tcp.Segment) bool
	read     []byte
	lastSent time.Duration
}

func connect(lose func(tcp.Segment) bool) *connection {
	return &connection{Sender: tcp.NewSender(0, roundTrip), arrivals: map[time.Duration][]func(){}, lose: lose}
}

// step lets a millisecond pass.
func (c *connection) step() {
	c.now += ms
	cross := func(arrive func()) { c.arrivals[c.now+roundTrip/2] = append(c.arrivals[c.now+roundTrip/2], arrive) }
	for _, arrive := range append(c.arrivals[c.now], func() {}) {
		arrive()
		if a, ok := c.receiver.Poll(c.now); ok {
			cross(func() { c.Acknowledge(c.now, a) })
		}
		for s, ok := c.Poll(c.now); ok; s, ok = c.Poll(c.now) {
			if c.lastSent = c.now; !c.lose(s) {
				cross(func() { c.read = c.receiver.Receive(c.now, s, c.read) })
			}
		}
	}
	delete(c.arrivals, c.now)
}

func atRandom(rate float64) func(tcp.Segment) bool {
	random := rand.New(rand.NewPCG(1, 1))
	return func(tcp.Segment) bool { return random.Float64() < rate }
}

func TestEveryByteArrivesInOrderWhateverIsLost(t *testing.T) {
	c, written := connect(atRandom(0.2)), make([]byte, 300_000)
	rand.NewChaCha8([32]byte{}).Read(written)
	for rest := written; len(c.read) < len(written) && c.now < time.Hour; c.step() {
		part := min(len(rest), 700)
		c.Write(rest[:part], true)
		rest = rest[part:]
	}
	if !bytes.Equal(c.read, written) {
		t.Errorf("%d of %d bytes were read, or other ones", len(c.read), len(written))
	}
}

func TestALossStallsTheReaderForAsLongAsItTakesToNotice(t *testing.T) {
	for _, tc := range []struct {
		rule        string
		segments    int
		lost        int64
		least, most time.Duration
	}{
		{"with no loss, half a round trip", 8, -1, roundTrip / 2, roundTrip/2 + 2*ms},
		{"later segments show a loss in one more", 8, 2, roundTrip * 3 / 2, roundTrip*3/2 + 2*ms},
		{"the last segment waits for a probe", 8, 7, 3 * roundTrip, 3*roundTrip + 220*ms},
	} {
		c := connect(func(s tcp.Segment) bool { return s.Number == tc.lost && !s.Again })
		for c.Write(make([]byte, tc.segments*tcp.MSS), false); len(c.read) < tc.segments*tcp.MSS; {
			c.step()
		}
		if c.now < tc.least || c.now > tc.most {
			t.Errorf("%s: it took %v, want %v to %v", tc.rule, c.now, tc.least, tc.most)
		}
	}
}

// Mathis et al., 1997: sqrt(3/2p) segments a round trip, or sqrt(3/4p) with delayed acknowledgements.
func TestAtOnePercentOfLossItCarriesWhatRenoDoes(t *testing.T) {
	c := connect(atRandom(0.01))
	var read units.Bytes
	for ; c.now < 2*time.Minute; c.step() {
		if read, c.read = read+units.Bytes(len(c.read)), c.read[:0]; c.Unsent() < 100*tcp.MSS {
			c.Write(make([]byte, 100*tcp.MSS), false)
		}
	}
	if got := read.Over(c.now); got < 2500*units.Kbps || got > 3900*units.Kbps {
		t.Errorf("it carried %v", got)
	}
}

func TestAUserTimeoutEndsRetransmission(t *testing.T) {
	c := connect(func(tcp.Segment) bool { return true })
	c.UserTimeout = 300 * ms
	for c.Write([]byte("video"), true); c.now < 10*time.Second; {
		c.step()
	}
	if !c.Broken() || !c.HoldsMarked() || c.lastSent > 600*ms {
		t.Errorf("broken = %v, and it last sent at %v", c.Broken(), c.lastSent)
	}
}
