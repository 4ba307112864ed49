package probe_test

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	ms, second = time.Millisecond, time.Second
	kbps       = units.Kbps
	start      = units.Instant(time.Hour)
	oneWay     = 25 * ms
)

// rig sends each frame of a video in one burst, or else the train that is
// ordered, and reports on them twenty times a second.
type rig struct {
	now    units.Instant
	random *rand.Rand
	pipe   *netem.Pipe
	video  units.Bitrate
	quota  *probe.Quota
	gauge  path.Gauge
	// stallEvery is how often the train in progress is cut short, or zero.
	stallEvery time.Duration

	frameAt, packetAt units.Instant
	flying            []path.Sample
	extra             units.Bytes   // sent in trains, beyond the video's rate
	queue             time.Duration // the longest that any packet met
	least             time.Duration // that any in the last report did
}

func newRig(lane netem.Lane, video units.Bitrate, seed uint64) *rig {
	return &rig{
		now: start, frameAt: start, random: rand.New(rand.NewPCG(seed, 1)), video: video, gauge: path.NewGauge(),
		pipe: netem.New(netem.Spec{Lane: lane, Delay: oneWay}, start, seed).Forward,
	}
}

// idle sends only video.
func (r *rig) idle(d time.Duration) {
	for range d / ms {
		r.step(probe.Order{})
	}
}

// ask runs a trial to its end, or for a minute.
func (r *rig) ask(q probe.Question) (verdict probe.Verdict) {
	var ids probe.IDs
	q.Floor, q.Video, r.queue = r.video, r.video, 0
	trial, g := probe.NewTrial(q), &r.gauge
	for end := r.now.Add(time.Minute); verdict.Answer == probe.Pending && r.now < end; {
		if samples := r.step(trial.Order()); len(samples) > 0 {
			trial.Take(r.now, samples, g)
		}
		if r.stallEvery != 0 && r.now.Sub(start)%r.stallEvery == 0 {
			trial.Interrupt(r.now)
		}
		conditions := probe.Conditions{Gauge: g, Quota: r.quota, Budget: 30*ms + 4*g.Noise, Ready: r.least < g.Standing+g.Margin()}
		verdict = trial.Advance(r.now, conditions, r.random, &ids)
	}
	return verdict
}

// step lets a millisecond pass, and returns the report that came in it, if any.
func (r *rig) step(order probe.Order) []path.Sample {
	before := r.now
	r.now = r.now.Add(ms)
	if before < order.Until {
		for r.packetAt = max(r.packetAt, before); r.packetAt < min(r.now, order.Until); r.packetAt = r.packetAt.Add(order.Rate.TimeFor(order.Packet)) {
			r.send(r.packetAt, order.Packet, order.ID)
		}
		r.extra += (order.Rate - r.video).In(ms)
		r.frameAt = r.frameAt.Add(ms) // the train carried the video
	} else if r.now >= r.frameAt {
		r.frameAt = r.frameAt.Add(second / 30)
		size := r.video.Times(1 + 0.15*r.random.NormFloat64()).In(second / 30)
		packets := size/(wire.MaxPayload+64) + 1
		for range packets {
			r.send(r.now, size/packets, 0)
		}
	}
	if r.now.Sub(start)%(50*ms) != 0 {
		return nil
	}
	known := 0
	for i, s := range r.flying {
		if !s.Lost && start.Add(s.Arrived+oneWay) <= r.now {
			known = i + 1
		}
	}
	samples := r.flying[:known:known]
	if r.flying = r.flying[known:]; known > 0 {
		r.gauge.Take(r.now, r.now, samples)
	}
	for i, s := range samples {
		if r.queue = max(r.queue, s.Queue); !s.Lost && (i == 0 || s.Queue < r.least) {
			r.least = s.Queue
		}
	}
	return samples
}

func (r *rig) send(at units.Instant, size units.Bytes, train path.TrainID) {
	fate := r.pipe.Enter(at, netem.Packet{Size: size})
	r.flying = append(r.flying, path.Sample{
		Sent: path.Sent{At: at, Size: uint16(size), Train: train},
		Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start).Truncate(wire.Tick),
	})
}
