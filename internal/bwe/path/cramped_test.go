package path_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
)

// connection is a TCP connection whose packets are reported one by one.
type connection struct {
	path.Gauge
	sent, released time.Duration
}

// send sends so many packets, each of which meets that queue.
func (c *connection) send(packets int, queue time.Duration) {
	for range packets {
		c.sent += rate.TimeFor(size)
		samples := []path.Sample{{Sent: path.Sent{At: start.Add(c.sent), Size: size}, Arrived: max(c.sent+oneWay+queue, c.released)}}
		now := start.Add(samples[0].Arrived + oneWay)
		c.Take(now, now, samples)
	}
}

// lose has so many segments sent again, after a packet that met that queue.
func (c *connection) lose(segments int, queue time.Duration) {
	c.send(1, queue)
	c.Resent, c.released = c.Resent+segments, c.sent+4*oneWay+queue
	c.send(100, 0)
}

func TestWhichLossesShowAShortQueue(t *testing.T) {
	const none, short, long = 0, 7 * ms, 40 * ms
	for _, tc := range []struct {
		rule   string
		losses func(*connection)
		want   bool
	}{
		{"the first one behind a packet that is still queued", func(c *connection) { c.lose(1, short) }, true},
		{"three together, as a policer drops them", func(c *connection) { c.lose(3, none) }, true},
		{"not one on an idle link", func(c *connection) { c.lose(1, none) }, false},
		{"not one behind a long queue", func(c *connection) { c.lose(1, long) }, false},
		{"not one after chance has taken another", func(c *connection) { c.lose(1, none); c.lose(1, short) }, false},
		{"not those that go on at the even pace", func(c *connection) { c.lose(1, short); c.lose(1, short) }, false},
		{"unless they are rare", func(c *connection) { c.lose(1, short); c.send(1000, 0); c.lose(1, none) }, true},
		{"not those of an earlier connection", func(c *connection) { c.lose(1, short); c.Resent = 0; c.send(1, 0) }, false},
		{"not three that were far apart, of which two delayed nothing", func(c *connection) { c.Resent += 2; c.send(100, 0); c.lose(1, none) }, false},
	} {
		c := connection{Gauge: path.NewGauge()}
		c.Ordered = true
		c.send(100, 0)
		if tc.losses(&c); c.Cramped != tc.want {
			t.Errorf("%s: cramped = %v", tc.rule, c.Cramped)
		}
	}
}

func TestRepairsThatTCPHasCountedAreNoBatches(t *testing.T) {
	c := connection{Gauge: path.NewGauge()}
	c.Ordered = true
	c.send(100, 0)
	for range 20 {
		c.lose(1, 0)
	}
	if c.Noise > 3*ms {
		t.Errorf("the noise is %v", c.Noise)
	}
}
