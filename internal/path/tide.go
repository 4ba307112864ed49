package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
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
	// patientFor is the most of a rise that one new high can account for.
	patientFor                = 400 * time.Millisecond
	usualMemory, widestMemory = 3 * time.Second, 20 * time.Second
	// It is forgotten by one part in so many of the time that passes.
	forgetting = 8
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
	// Full says that the link is busy now, with or without it.
	Full bool
	// High is where the queue has lately turned.
	High time.Duration

	began  units.Instant // the step
	low    mark          // its packet that met the least queue
	sent   units.Bytes   // ever
	usual  fading        // what is sent, trains aside
	widest units.Bitrate // the most that has lately arrived

	trough   mark          // of the present rise
	crest    time.Duration // its highest
	highs    int
	pending  time.Duration // of the rise, not yet counted
	evidence time.Duration
}

// mark is a packet's place in the stream, and the queue that it met.
type mark struct {
	at    units.Instant
	sent  units.Bytes
	queue time.Duration
}

// Forget starts afresh, when the rise may have been a layer's own overload.
func (t *Tide) Forget() { t.Running, t.evidence, t.highs, t.pending, t.widest = false, 0, 0, 0, 0 }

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
	level, blur := t.low.queue, leastHeight+max(g.Noise*3/2, g.batch.holds-2*g.Noise)
	t.evidence, t.pending = max(0, t.evidence-length/forgetting), min(t.pending+length, patientFor)
	switch gain := level - t.crest; {
	case gain.Seconds() > steepest*length.Seconds()+2*g.Noise.Seconds():
		t.crest, t.trough, t.highs, t.pending = level, t.low, 0, 0
	case gain > 0:
		if t.crest, t.highs = level, t.highs+1; t.highs >= leastHighs && t.others() > blur {
			t.evidence, t.pending = min(t.evidence+t.pending, remembered), 0
		}
	case -gain > min(max((t.crest-t.trough.queue)/2, g.Noise), blur):
		if -gain > blur {
			t.High = max(t.High, t.crest)
		}
		t.crest, t.trough, t.highs, t.pending = level, t.low, 0, 0
	}
	t.widest = max(g.Received(), t.widest.Times(kept(length, widestMemory)))
	t.High = max(0, t.High-length/500)
	t.Full = level > blur+g.Noise || t.highs > 0 && t.others() > leastHeight
	t.Running = t.evidence >= running || t.Running && t.evidence > 0
}

// others returns how much of the rise cannot be down to large frames or padding,
// on any link that carries the usual rate.
func (t *Tide) others() time.Duration {
	rate := max(t.usual.rate(), 1)
	extra := t.low.sent - t.trough.sent - rate.In(t.low.at.Sub(t.trough.at))
	return t.crest - t.trough.queue - max(rate, t.widest).TimeFor(max(extra, 0))
}
