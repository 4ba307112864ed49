package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// A bound lies so many standard errors from what was measured, and a link
	// counts as having slowed a cluster by so many.
	confidence, significance = 2, 3
	// leastQueue is a delay that packets' own sizes do not explain.
	leastQueue = 2 * time.Millisecond
	// leastPause is more than a late timer leaves between two packets.
	leastPause = 15 * time.Millisecond
	// A link that goes on dropping one packet in overflowEvery is overflowing.
	overflowEvery = 7
)

// cluster is what became of one probe cluster: video and padding sent at one rate.
type cluster struct {
	id          path.TrainID
	start       mark
	idle        time.Duration // since the one before, up to a second, in which any bucket has been filling
	first, last units.Instant // when its packets were sent
	bytes       units.Bytes   // after the first
	dropped     units.Bytes
	noise       time.Duration // the link's when it began: its own queue, draining, would pass for more
	ahead       time.Duration // the queue that it began behind
	delay       line          // queueing delay on send time
	paused      bool          // the sender was held up, and so sent faster than the mean while it ran
	withheld    bool          // by TCP, whose window it has then measured, and made larger
	resent      int           // by TCP, before it was sent
	repaired    bool          // TCP has lost a packet since
	busy        busy
}

// mark is a place in the flow: when a packet was sent, and all that was delivered before it.
type mark struct {
	at        units.Instant
	delivered units.Bytes
}

// busy is the end of a cluster, for as long as the bottleneck has been holding its
// packets or dropping them. Only then do they arrive at the link's own rate: a
// token bucket lets the start of a cluster through as fast as it comes.
type busy struct {
	began         mark
	from, to      time.Duration // arrivals
	queue         time.Duration // summed over them
	delivered     units.Bytes
	through, lost units.Bytes
	service       line // arrival time on megabits delivered
	// debt is how many more packets must arrive before the losses are forgotten.
	debt, arrived     int
	runs, packets     float64
	inRun, overflowed bool
}

func (c *cluster) add(s *path.Sample, here mark, g *path.Gauge) {
	if c.first == 0 || c.bytes == 0 && s.At.Sub(c.last) > leastPause+20*time.Millisecond {
		if !s.Lost && !s.Doubtful {
			c.first, c.last, c.ahead = s.At, s.At, s.Queue
			c.delay.add(0, s.Queue.Seconds())
		}
		return
	}
	if s.At < c.last {
		return // reported again, having been overtaken
	}
	size := units.Bytes(s.Size)
	b := &c.busy
	if c.paused = c.paused || s.Doubtful || c.pausedBefore(s); c.pausedBefore(s) && b.debt == 0 {
		*b = busy{} // the link may have stood idle, which says nothing of its rate
	}
	c.last, c.bytes, b.delivered = s.At, c.bytes+size+s.Skipped, b.delivered+s.Skipped
	switch {
	case s.Doubtful: // it counts toward the rate, but its delay may be the relay's own
		b.delivered += size
		return
	case s.Lost:
		c.dropped += size
	default:
		c.ahead = min(c.ahead, s.Queue)
		c.delay.add(s.At.Sub(c.first).Seconds(), s.Queue.Seconds())
		if b.debt == 0 && s.Queue < c.ahead+leastQueue+2*c.noise {
			*b = busy{}
			return
		}
	}
	if b.began.at == 0 {
		*b = busy{began: here}
	}
	if b.add(s); !b.overflowed && c.overflowing(g) {
		// A loss by chance may have come first, so the link's rate is taken from here on.
		b.overflowed, b.service = true, line{}
	}
}

// pausedBefore reports whether the sender was held up between the cluster's last packet and s.
func (c *cluster) pausedBefore(s *path.Sample) bool {
	return c.bytes > 0 && s.At.Sub(c.last) > leastPause+c.rate().TimeFor(2*(units.Bytes(s.Size)+s.Skipped))
}

func (b *busy) add(s *path.Sample) {
	if b.packets++; s.Lost {
		if !b.inRun {
			b.runs++
		}
		b.lost, b.debt, b.inRun = b.lost+units.Bytes(s.Size), min(b.debt+overflowEvery, 3*overflowEvery), true
		return
	}
	if b.service.n == 0 {
		b.from, b.delivered = s.Arrived, 0
	} else {
		b.delivered += units.Bytes(s.Size)
	}
	b.through, b.arrived = b.through+units.Bytes(s.Size), b.arrived+1
	b.to, b.queue, b.debt, b.inRun = s.Arrived, b.queue+s.Queue, max(b.debt-1, 0), false
	b.service.add(float64(b.delivered)*8/1e6, (s.Arrived - b.from).Seconds())
}

func (c *cluster) length() time.Duration { return c.last.Sub(c.first) }

func (c *cluster) rate() units.Bitrate { return c.bytes.Over(c.length()) }

// overflowing reports whether the link is dropping more of the cluster than chance would.
func (c *cluster) overflowing(g *path.Gauge) bool {
	b := &c.busy
	return b.debt > 0 && (b.overflowed || g.Loss.Unusual(b.runs, b.packets) || b.runs >= 3 && b.lost > 4*b.through)
}

// served returns the rate at which the busy end of the cluster arrived, and its
// standard error as a share of that.
func (c *cluster) served(g *path.Gauge) (rate units.Bitrate, stderr float64) {
	b := &c.busy
	perMegabit, stderr := b.service.fit(b.to-b.from, c.noise)
	if span := c.last.Sub(b.began.at); perMegabit <= 0 && b.lost > 4*b.through && span > 30*time.Millisecond && c.overflowing(g) {
		return (b.through + 1200).Over(span), 0.15 // too few got through for a line
	} else if perMegabit <= 0 {
		return 0, stderr
	}
	rate = units.Mbps.Times(1 / perMegabit)
	if !c.overflowing(g) { // what a radio loses has had its turn on the link
		rate = rate.Times(1 + min(float64(b.lost)/float64(b.through), 0.04))
	}
	return rate, stderr / perMegabit
}

// heldBack reports whether the busy end was served more slowly than it was sent, beyond doubt.
// It was picked for its delay, so a lump of jitter or a run of large packets can look like one.
func (c *cluster) heldBack(served units.Bitrate, stderr float64, g *path.Gauge) bool {
	if served == 0 || stderr >= 1.0/(2*significance) || served.Times(1+significance*stderr) >= c.rate() {
		return false
	}
	rise := (c.busy.to - c.busy.from).Seconds() * (1 - float64(served)/float64(c.rate()))
	// A run of losses, or a frame that went ahead of its turn, also slows the arrivals, but delays nothing.
	rise = min(rise, (c.busy.to - c.busy.from - c.last.Sub(c.busy.began.at)).Seconds())
	return c.overflowing(g) || rise > (c.unevenness()+6*c.noise).Seconds()
}

// unevenness returns the most by which packets' sizes alone make their delays differ, on a link that carries the cluster.
func (c *cluster) unevenness() time.Duration { return max(c.rate(), 1).TimeFor(800) }

// aheadOf returns how much more than rate had passed since from, when the cluster made the link busy.
func (c *cluster) aheadOf(rate units.Bitrate, from mark) units.Bytes {
	return c.busy.began.delivered - from.delivered - rate.In(c.busy.began.at.Sub(from.at))
}

// slope returns the delay that the cluster gained in a unit of time, and its standard error.
// The gauge's noise includes what video's uneven packets add, and a cluster has little of that.
func (c *cluster) slope() (slope, stderr float64) { return c.delay.fit(c.length(), c.noise*7/10) }
