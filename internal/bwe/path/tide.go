package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A step is long enough to hold the first packet of a frame, which has waited
	// behind none of ours, and with jitter several of them.
	shortestStep, longestStep = 50 * time.Millisecond, 200 * time.Millisecond
	// steepest is the most queue that TCP adds in a unit of time, once it is past
	// its start: a packet in each round trip, on a slow and short link.
	steepest = 0.2
	// A rise counts once it has set so many new highs, and is this high.
	leastHighs, leastHeight = 3, 3 * time.Millisecond
	// The tide is running after so much rising, and is remembered up to so much.
	running, remembered = 900 * time.Millisecond, 1500 * time.Millisecond
	// overshoot is how far a keyframe can lift the queue past where it turns.
	overshoot = 30 * time.Millisecond
	// ownNoise is as much Noise as TCP makes itself. What is beyond it has long tails.
	ownNoise = 3500 * time.Microsecond
	// patientFor is the most of a rise that one new high can account for.
	patientFor                = 400 * time.Millisecond
	usualMemory, widestMemory = 3 * time.Second, 20 * time.Second
	// It is forgotten by one part in so many of the time that passes.
	forgetFull, forgetSlack = 20, 6
	// unevenness is how much packets differ in size, and so in their own time on the link.
	unevenness units.Bytes = 300
)

// Tide notices TCP in the bottleneck's queue, by the shape that it gives it.
//
// TCP adds a packet in every round trip until one is dropped, and then halves, so
// its queue rises for most of the time and falls at once. A keyframe, a probe or a
// neighbour's burst does the opposite, and steady traffic does neither. The
// queue's height would not tell: a shallow one empties at every halving, and a
// layer that only just fits keeps one standing by itself.
type Tide struct {
	// Running says that there is such traffic.
	Running bool
	// Slack is how long the link has had room. It is zero while a queue stands or rises.
	Slack time.Duration
	// High is where the queue has lately turned.
	High time.Duration

	deaf       units.Instant    // to what was sent before this
	discounted [2]units.Instant // a rise between the two is no evidence
	began      units.Instant    // the step
	low        mark             // its packet that met the least queue
	sent       units.Bytes      // ever
	usual      fading           // what is sent, trains aside
	widest     units.Bitrate    // the most that has lately arrived

	trough   mark // of the present rise
	crest    mark
	highs    int
	pending  time.Duration // of the rise, not yet counted
	evidence time.Duration
	gaveWay  time.Duration // the highest queue from which others have backed off
}

// mark is a packet's place in the stream, and the queue that it met.
type mark struct {
	at    units.Instant
	sent  units.Bytes
	queue time.Duration
}

// Turned reports whether it is running, and has been seen to give way to a queue
// about as high as the present one.
func (t *Tide) Turned() bool {
	return t.Running && t.gaveWay > 0 && t.low.queue < t.gaveWay*5/4+overshoot
}

// Usual returns the rate that has lately been sent, trains aside.
func (t *Tide) Usual() units.Bitrate { return t.usual.rate() }

// Forget starts afresh, when the rise may have been a layer's own overload.
func (t *Tide) Forget() {
	t.Running, t.evidence, t.widest = false, 0, 0
	t.beginRise()
}

// Ignore passes over what is sent until then, while the sender clears a backlog:
// that queue rises slowly too.
func (t *Tide) Ignore(until units.Instant) { t.deaf = until }

// Ignores reports whether Ignore covers a packet sent at that time.
func (t *Tide) Ignores(sent units.Instant) bool { return sent < t.deaf }

// Discount says that neighbours may raise the queue in just TCP's way, from one time
// until another. A rise that goes on afterwards still counts.
func (t *Tide) Discount(from, until units.Instant) { t.discounted = [2]units.Instant{from, until} }

// add takes a packet that was sent gap after the one before.
func (t *Tide) add(s *Sample, gap time.Duration, g *Gauge) {
	if t.sent += units.Bytes(s.Size); s.Train == 0 {
		t.usual.add(units.Bytes(s.Size), min(gap, longestStep), usualMemory)
	}
	if length := s.At.Sub(t.began); length >= min(max(20*g.Noise, shortestStep), longestStep) {
		t.step(min(length, longestStep), g)
		t.began = s.At
	} else if s.Queue >= t.low.queue {
		return
	}
	t.low = mark{s.At, t.sent - units.Bytes(s.Size), s.Queue}
}

func (t *Tide) step(length time.Duration, g *Gauge) {
	if t.low.at < t.deaf {
		t.beginRise()
		return
	}
	// blur is the most that the level moves by with nobody else on the link.
	blur := leastHeight + max(g.Noise*3/2, 5*(g.Noise-ownNoise), g.batch.holds-2*g.Noise) + t.timeFor(unevenness)
	t.age(length, g)
	switch gain := t.low.queue - t.crest.queue; {
	case gain.Seconds() > steepest*length.Seconds()+2*g.Noise.Seconds(): // a burst
		t.beginRise()
	case gain > 0 && t.low.at > t.discounted[0] && t.low.at < t.discounted[1]:
		t.trough.queue, t.crest, t.pending = t.trough.queue+gain, t.low, 0
	case gain > 0:
		if t.crest, t.highs = t.low, t.highs+1; t.highs >= leastHighs && t.others() > blur {
			t.evidence, t.pending = min(t.evidence+t.pending, remembered), 0
		}
	case -gain > blur:
		t.High = max(t.High, t.crest.queue)
		if -gain > blur+t.timeFor(-t.extra(t.crest)) { // more than any pause of ours
			t.gaveWay = max(t.gaveWay, t.crest.queue)
		}
		t.beginRise()
	case -gain > max((t.crest.queue-t.trough.queue)/2, g.Noise):
		t.beginRise()
	}
	if t.Slack += length; t.low.queue > blur+g.Noise || t.highs > 0 && t.others() > leastHeight {
		t.Slack = 0
	}
	t.Running = t.evidence >= running || t.Running && t.evidence > 0
	if t.evidence == 0 {
		t.gaveWay = 0
	}
}

func (t *Tide) age(length time.Duration, g *Gauge) {
	forgotten := length / forgetSlack
	if t.Slack == 0 && t.gaveWay > 0 {
		forgotten = length / forgetFull // a deep queue takes half a minute to fill
	}
	t.evidence, t.pending = max(0, t.evidence-forgotten), min(t.pending+length, patientFor)
	t.widest = max(g.Received(), t.widest.Times(kept(length, widestMemory)))
	t.High = max(0, t.High-length/500)
}

func (t *Tide) beginRise() { t.trough, t.crest, t.highs, t.pending = t.low, t.low, 0, 0 }

// others returns how much of the rise cannot be down to large frames or padding,
// on any link that carries the usual rate.
func (t *Tide) others() time.Duration {
	return t.crest.queue - t.trough.queue - t.timeFor(t.extra(t.trough))
}

// extra returns how much more than usual was sent since from.
func (t *Tide) extra(from mark) units.Bytes {
	return t.low.sent - from.sent - t.usual.rate().In(t.low.at.Sub(from.at))
}

// timeFor returns the most queue that so many bytes can make.
func (t *Tide) timeFor(size units.Bytes) time.Duration {
	return max(t.usual.rate(), t.widest, 1).TimeFor(max(size, 0))
}
