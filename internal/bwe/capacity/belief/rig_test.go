package belief_test

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/capacity/belief"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	ms, second = time.Millisecond, time.Second
	kbps       = units.Kbps
	start      = units.Instant(time.Hour)
	oneWay     = 25 * ms
	// The layers' rates on the wire.
	base, middle, top = 325 * kbps, 1270 * kbps, 3685 * kbps
)

// rig sends video and the planner's clusters over a link, and reports on them twenty
// times a second, as a browser does: to the millisecond, by a clock that drifts.
type rig struct {
	bwe.Estimator
	belief belief.Belief
	gauge  path.Gauge
	now    units.Instant
	random *rand.Rand
	pipe   *netem.Pipe

	video units.Bitrate
	edge  capacity.Edge                     // that it asks about, if any
	spoil func([]path.Sample) []path.Sample // a report on its way

	frameAt, free units.Instant
	waiting       units.Bytes // of video
	cluster       probe.Cluster
	clustered     units.Bytes
	flying        []path.Sample
	tag           uint64 // of flying[0]

	padding units.Bytes
	queue   time.Duration // the longest that any packet met
}

func newRig(lane netem.Lane, video units.Bitrate, seed uint64) *rig {
	r := &rig{
		now: start, frameAt: start, random: rand.New(rand.NewPCG(seed, 1)), video: video, gauge: path.NewGauge(),
		pipe: netem.New(netem.Spec{Lane: lane, Delay: oneWay}, start, seed).Forward,
	}
	r.Estimator = bwe.NewEstimator(&r.belief)
	return r
}

// run lets time pass, and returns the estimate.
func (r *rig) run(d time.Duration) capacity.Estimate {
	for end := r.now.Add(d); r.now < end; {
		if samples := r.play(); len(samples) > 0 {
			r.gauge.Take(r.now, r.now, samples)
			r.Report(r.now, samples, &r.gauge)
			for _, s := range samples {
				r.queue = max(r.queue, s.Queue)
			}
		}
		r.Target(r.now, r.video)
		band := selector.Band{From: r.edge.From.Times(selector.Share), To: r.edge.To.Times(selector.Share)}
		last := r.cluster.ID
		if r.cluster = r.Probe(r.now, &r.gauge, r.video, 250*ms, selector.Band{}, band); r.cluster.ID != last {
			r.clustered = 0
		}
	}
	return r.Capacity()
}

// proves asks about an edge, and reports whether the link is found to be over it in time.
func (r *rig) proves(edge capacity.Edge, within time.Duration) bool {
	r.edge = edge
	for range within / (50 * ms) {
		if r.run(50*ms).Low >= edge.From {
			return true
		}
	}
	return false
}

// play sends for 50 ms, and returns the report that comes then.
func (r *rig) play() []path.Sample {
	for range 50 {
		r.now = r.now.Add(ms)
		r.send()
	}
	known := 0
	for i, s := range r.flying {
		if s.Arrived != 0 && start.Add(s.Arrived+oneWay) > r.now {
			break
		} else if s.Arrived != 0 {
			known = i + 1
		}
	}
	samples := r.flying[:known:known]
	if r.flying, r.tag = r.flying[known:], r.tag+uint64(known); r.spoil != nil {
		return r.spoil(samples)
	}
	return samples
}

func (r *rig) send() {
	if r.now >= r.frameAt {
		r.frameAt = r.frameAt.Add(second / 30)
		r.waiting += r.video.Times(1 + 0.15*r.random.NormFloat64()).In(second / 30)
	}
	for r.free = max(r.free, r.now.Add(-ms)); r.free <= r.now; {
		sent, rate := path.Sent{At: r.now, Size: uint16(min(r.waiting, 1200))}, r.video.Times(1.5)
		if c := &r.cluster; r.now < c.Until && r.clustered < c.Size {
			if sent.Train, rate = c.ID, c.Rate; sent.Size == 0 {
				sent.Size, r.padding = uint16(c.Packet), r.padding+c.Packet
			}
			r.clustered += units.Bytes(sent.Size)
		}
		size := units.Bytes(sent.Size)
		if size == 0 {
			break
		}
		r.waiting, r.free = max(r.waiting-size, 0), r.free.Add(rate.TimeFor(size))
		r.flying = append(r.flying, path.Sample{Sent: sent})
		tag := r.tag + uint64(len(r.flying)-1)
		r.settle(tag, r.pipe.Enter(r.now, netem.Packet{Size: size, Tag: tag}))
	}
	for tag, fate, ok := r.pipe.Leave(r.now); ok; tag, fate, ok = r.pipe.Leave(r.now) {
		r.settle(tag, fate)
	}
}

func (r *rig) settle(tag uint64, fate netem.Fate) {
	const drift = 1 + 50e-6
	switch s := &r.flying[tag-r.tag]; fate.Verdict {
	case netem.Held:
	case netem.Delivered:
		s.Arrived = time.Duration(drift * float64(fate.Arrives.Sub(start))).Truncate(ms)
	default:
		s.Lost = true
	}
}
