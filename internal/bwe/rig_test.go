package bwe_test

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/beat"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	ms, second = time.Millisecond, time.Second
	kbps       = units.Kbps
	start      = units.Instant(time.Hour)
	oneWay     = 25 * ms

	base, middle, top media.Layer = 0, 1, 2
)

// rig sends a Policy's layer evenly over an emulated link, or else its probe
// cluster, and reports twenty times a second. It has no frames and no repairs.
type rig struct {
	*bwe.Policy
	now      units.Instant
	pipe     *netem.Pipe
	gauge    path.Gauge
	view     bwe.View
	decision bwe.Decision

	parity units.Bitrate // beside the video

	packetAt  units.Instant
	cluster   path.TrainID
	clustered units.Bytes
	flying    []path.Sample
	// lostEvery is how many reports come for one that is lost, or zero.
	lostEvery int
	skipped   units.Bytes

	changes        int
	video, padding units.Bytes
	queue          time.Duration // the longest that any packet met
}

func newRig(lane netem.Lane, seed uint64) *rig {
	r := &rig{
		Policy: bwe.NewPolicy(rand.New(rand.NewPCG(seed, 1))), now: start, gauge: path.NewGauge(),
		pipe: netem.New(netem.Spec{Lane: lane, Delay: oneWay}, start, seed).Forward,
	}
	r.view = bwe.View{Gauge: &r.gauge, Beat: new(beat.Clock), Room: 300 * ms}
	for l, rate := range []units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps} {
		r.view.Ladder[l] = media.Rung{Live: true, Rate: rate, Keyframe: rate.In(4 * second / 30), Interval: second / 30}
		r.view.KeyframeRoom[l] = r.view.Room
	}
	return r
}

// run lets time pass, and returns the layer at its end.
func (r *rig) run(d time.Duration) media.Layer {
	for range d / ms {
		r.send()
		if n := int(r.now.Sub(start) / ms); n%50 == 0 {
			r.report(r.lostEvery != 0 && n/50%r.lostEvery == 0)
			r.view.Sending, r.view.Spare = r.decision.Layer, r.view.Room-r.gauge.Queue
			if r.decision = r.Decide(r.now, &r.view); r.decision.Layer != r.view.Sending {
				r.changes++
			}
		}
	}
	return r.decision.Layer
}

// send sends a millisecond's packets.
func (r *rig) send() {
	r.packetAt, r.now = max(r.packetAt, r.now), r.now.Add(ms)
	var video units.Bitrate
	if l := r.decision.Layer; l != media.NoLayer {
		video = selector.Wire(r.view.Ladder[l]) + r.parity
	}
	r.video += video.In(ms)
	for r.packetAt < r.now {
		c := r.decision.Train
		if c.ID != r.cluster {
			r.cluster, r.clustered = c.ID, 0
		}
		if r.packetAt >= c.Until || c.Size != 0 && r.clustered >= c.Size {
			c.ID, c.Rate, c.Packet = 0, video, min(video.In(15*ms), 1200)
		}
		if c.Rate == 0 {
			return
		}
		if c.ID != 0 {
			r.clustered, r.padding = r.clustered+c.Packet, r.padding+c.Packet-video.In(c.Rate.TimeFor(c.Packet))
		}
		fate := r.pipe.Enter(r.packetAt, netem.Packet{Size: c.Packet})
		r.flying = append(r.flying, path.Sample{
			Sent: path.Sent{At: r.packetAt, Size: uint16(c.Packet), Train: c.ID},
			Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start).Truncate(wire.Tick),
		})
		r.packetAt = r.packetAt.Add(c.Rate.TimeFor(c.Packet))
	}
}

func (r *rig) report(lost bool) {
	known := 0
	for i, s := range r.flying {
		if !s.Lost && start.Add(s.Arrived+oneWay) <= r.now {
			known = i + 1
		}
	}
	samples := r.flying[:known:known]
	if r.flying = r.flying[known:]; known == 0 {
		return
	}
	if lost {
		for _, s := range samples {
			r.skipped += units.Bytes(s.Size)
		}
		return
	}
	samples[0].Skipped, r.skipped = r.skipped, 0
	r.gauge.Take(r.now, r.now, samples)
	r.Report(r.now, samples, &r.gauge)
	for _, s := range samples {
		r.queue = max(r.queue, s.Queue)
	}
}
