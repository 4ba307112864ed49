// Package probe asks a link whether it has room for a layer, with padding.
//
// Padding can be withdrawn at any moment and costs no keyframe, so a viewer
// never finds out by climbing. A Train is one stretch of sending at a constant
// rate; a Trial is as many trains as one question takes.
package probe

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

// Order tells the pacer to send at exactly Rate, filling the gaps between video
// packets with padding. The zero Order is no train.
type Order struct {
	ID    path.TrainID
	Rate  units.Bitrate
	Until units.Instant
	// Size, if set, ends it once so much has been sent. A short one may have to wait
	// for the packet before it, so a time alone would not say how much that is.
	Size units.Bytes
	// Guard, if set, asks for a silence before each video packet as long as the
	// packet would take at this rate. A policer of at least that rate then has
	// the tokens for it, and drops only padding.
	Guard units.Bitrate
	// Drain, if set, is the link's rate. What follows the train waits until the
	// queue that it made has gone, or that would stand for as long as the link is full.
	Drain units.Bitrate
	// Loose says that only the mean rate matters. On a fast link the padding may
	// then go in clumps with the frames, which costs a relay next to nothing.
	Loose bool
	// Coarse says that its delays are read as means over tens of milliseconds.
	// On a fast link its packets may then leave a few at a time.
	Coarse bool
	// Clocked says that over TCP the padding waits for room in the congestion window. Video then never
	// waits behind it, and the window, being full, grows.
	Clocked bool
	// Packet is the size of the padding packets.
	Packet units.Bytes
}

// Reading is what a train found.
type Reading struct {
	Sent   units.Bitrate // the rate really achieved
	Length time.Duration // of the part that was reported
	// Slope is the queueing delay gained in each unit of time: the share by
	// which the bottleneck was overloaded. Error is its standard error.
	Slope, Error float64
	// Scatter is the standard deviation of delay about that slope.
	Scatter time.Duration
	// Behind says that it began behind a queue. If something keeps the link full,
	// the slope is then what the train added, and no sign that it does not fit.
	Behind bool
	// Full says that it met a queue for most of its length, and Lossy that it lost
	// much. A queue that is full cannot rise, so a flat slope then proves nothing.
	Full, Lossy bool
	// Queued says that it met even a small queue, which a policer does not have.
	Queued bool
	// Overflow is the rate that got through once the link had begun to drop
	// packets, or zero if it lost no more than usual.
	Overflow units.Bitrate
}

// Delivered returns the rate at which the train arrived.
func (r Reading) Delivered() units.Bitrate {
	delayed := r.Sent.Times(1 / (1 + max(r.Slope, 0)))
	if r.Overflow != 0 {
		return min(r.Overflow, delayed)
	}
	return delayed
}

// Overload returns the share by which the train exceeded what got through.
func (r Reading) Overload() float64 {
	if r.Overflow == 0 {
		return r.Slope
	}
	return float64(r.Sent)/float64(r.Delivered()) - 1
}

// IDs hands out one viewer's train IDs.
type IDs struct{ last path.TrainID }

// Next returns an ID that no recent train has had.
func (i *IDs) Next() path.TrainID {
	i.last = i.last%255 + 1
	return i.last
}

// correlated returns how long jitter of that size holds its value: packets
// closer together do not average it out.
func correlated(noise time.Duration) time.Duration { return max(shortest, 5*noise) }

const (
	// shortest is the least length of a train.
	shortest = 25 * time.Millisecond
	// resolution is the least noise to assume, from timers and report ticks.
	resolution = 300 * time.Microsecond
	// On a link with less Noise than quiet, a loss behind activeQueue is that queue's doing.
	quiet, activeQueue = 4500 * time.Microsecond, 4 * time.Millisecond
	// patience is how long after its end a train waits to be reported.
	patience = time.Second
)

// Train is one Order and the reports on it.
type Train struct {
	Order
	budget   time.Duration // the queue that it may build
	line     line
	overflow overflow
	first    path.Sample
	last     units.Instant
	bytes    units.Bytes // after those that left first
	lost     float64     // packets
	// shed is the queue that its packets would have added, had a queue not dropped
	// them. CoDel would otherwise flatten the slope of any small overload.
	queue, shed time.Duration
	reported    bool
	risen       bool // it was stopped for the queue that it built
}

// NewTrain returns a train that runs from now for length, unless it has built a
// queue of half its budget before then.
func NewTrain(now units.Instant, id path.TrainID, rate units.Bitrate, length, budget time.Duration) Train {
	// Each packet waits for its own time. A long wait would be cut short by the next
	// frame, again and again, and the train would never reach its rate.
	const leastPackets, longestWait = 8, 7 * time.Millisecond
	size := min(max(rate.In(min(length/leastPackets, longestWait)), 150), 1200)
	return Train{Order: Order{ID: id, Rate: rate, Until: now.Add(length), Packet: size}, budget: budget}
}

// Take learns from one report, and ends the train if the link has had enough.
func (t *Train) Take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	for i := range samples {
		s := &samples[i]
		if s.Train != t.ID {
			// Ordinary packets after the train's own: it is over, or was cut short.
			t.reported = t.reported || s.At > t.Until || t.first.At != 0 && s.At > t.last
			continue
		}
		if s.At < t.last || s.Doubtful && t.first.At == 0 {
			continue
		}
		if t.first.At == 0 {
			t.first = *s
		} else if s.At > t.first.At {
			t.bytes += units.Bytes(s.Size)
		}
		t.last = s.At
		t.reported = t.reported || s.At.Add(t.Rate.TimeFor(t.Packet)) >= t.Until // there was no time for another
		if t.overflow.add(s); s.Doubtful {
			continue // it counts toward the rate, but its delay may be the relay's own
		}
		if !s.Lost {
			t.queue = s.Queue
			t.line.add(s.At.Sub(t.first.At).Seconds(), (s.Queue + t.shed).Seconds())
		} else if t.lost++; t.Guard == 0 && g.Noise < quiet && t.queue > activeQueue+t.Rate.TimeFor(t.Packet)+g.Held() {
			t.shed += t.Rate.TimeFor(units.Bytes(s.Size))
		}
	}
	if now >= t.Until {
		return
	}
	r := t.Reading(g)
	if risen := r.Slope * r.Length.Seconds(); risen > t.budget.Seconds()/2 && r.Slope > 3*r.Error {
		t.risen = true
		t.Stop(now)
	} else if r.Overflow != 0 && t.Guard == 0 {
		t.Stop(now)
	}
}

// Stop ends the sending early. What was sent still counts.
func (t *Train) Stop(now units.Instant) { t.Until = min(t.Until, now) }

// Done reports whether there is no more to learn.
func (t *Train) Done(now units.Instant) bool { return t.reported || now.Sub(t.Until) >= patience }

// Reading returns what the train has found so far. With too little to go by,
// its Error is infinite.
func (t *Train) Reading(g *path.Gauge) Reading {
	r := Reading{Length: t.last.Sub(t.first.At), Error: math.Inf(1), Overflow: t.overflow.rate(&g.Loss)}
	r.Sent = t.bytes.Over(r.Length)
	r.Behind = t.first.Queue > g.Empty(t.Rate)+g.Margin()/2
	if t.line.n < 4 || r.Length <= 0 {
		return r
	}
	r.Full = t.line.y/t.line.n > (g.Empty(t.Rate) + g.Margin()/2).Seconds()
	r.Queued = t.line.y/t.line.n > (g.Standing + 3*g.Noise + 2*time.Millisecond).Seconds()
	r.Lossy = t.lost > 2+t.line.n/10
	if r.Overflow == 0 && (r.Queued || r.Full) && t.lost > 1+t.line.n/5 {
		r.Overflow = r.Sent.Times(t.line.n / (t.line.n + t.lost)) // in runs too long to count
	}
	slope, scatter := t.line.fit()
	r.Scatter = time.Duration(scatter * float64(time.Second))
	// A short train can fall inside one lump of jitter, and look smooth.
	noise := max(scatter, 0.7*g.Noise.Seconds(), resolution.Seconds())
	independent := min(t.line.n, max(3, float64(r.Length)/float64(correlated(time.Duration(noise*float64(time.Second))))))
	r.Slope, r.Error = slope, noise*math.Sqrt(12/independent)/r.Length.Seconds()
	return r
}

// LengthFor returns how long a train must be to find a slope to within
// wanted, on a link with that noise.
func LengthFor(wanted float64, noise time.Duration) time.Duration {
	perRoot := noise.Seconds() * math.Sqrt(12*correlated(noise).Seconds()) / wanted
	return time.Duration(math.Cbrt(perRoot*perRoot) * float64(time.Second))
}

// line is a least-squares fit of y on x.
type line struct{ n, x, y, xx, xy, yy float64 }

func (l *line) add(x, y float64) {
	*l = line{l.n + 1, l.x + x, l.y + y, l.xx + x*x, l.xy + x*y, l.yy + y*y}
}

// fit returns the line's slope, and the standard deviation of y about it.
func (l *line) fit() (slope, scatter float64) {
	xx, xy, yy := l.xx-l.x*l.x/l.n, l.xy-l.x*l.y/l.n, l.yy-l.y*l.y/l.n
	if xx <= 0 {
		return 0, math.Inf(1)
	}
	slope = xy / xx
	return slope, math.Sqrt(max(0, yy-slope*xy) / (l.n - 2))
}
