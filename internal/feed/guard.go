package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/parity"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	planEvery  = 250 * time.Millisecond
	lossMemory = 30 * time.Second
	// longestRun is the most losses in a row that parity tries to cover. More is an outage.
	longestRun = 12
	// forgotten is what is left of one loss when it no longer counts.
	forgotten = 0.2
	// On a path too long for a repair, TCP keeps no queue once so many of its packets begin a run of losses.
	stuntsTCP = 0.001
	// When TCP fills a queue, so many of our packets begin a run of losses, of so many.
	crestRuns, crestBurst = 0.02, 1.2
	crestMemory           = 2 * time.Minute
	// parityFill is the share of the link that video and parity may take.
	parityFill = 0.95
	// misread is how far out a thin link's capacity may be: its trains hold few packets.
	misread      = 70 * units.Kbps
	mostUnproved = 600 * units.Kbps
	limitMemory  = 10 * time.Second
)

// guard decides how much parity to send, on a path that loses packets and is too
// long, or too deeply queued, for a repair to be counted on.
type guard struct {
	share float64       // of parity packets to video packets; zero on most paths
	rate  units.Bitrate // that they take
	spare time.Duration // by which a frame may be later than usual

	waited    time.Duration // by the last report, as a request for a repair would
	planned   units.Instant
	plannedAt media.Layer
	limit     units.Bitrate // that the link was last seen to have
	limited   units.Instant

	packets, lost, runs float64
	run                 int
	overflowed          units.Instant // when a packet was last lost behind a queue
}

// count learns the path's chance losses. Those of a probe, or that a queue may have
// caused, are left out, since parity would only add to them. A report that waited
// to be read says nothing sure of delay, but what it says was lost was.
func (g *guard) count(samples []path.Sample, gauge *path.Gauge, waited time.Duration) {
	g.waits(waited)
	overflowing, clear := gauge.Loss.Overflowing(), gauge.Empty(gauge.Received())+gauge.Margin()/2
	for i := range samples {
		s := &samples[i]
		if s.Lost && gauge.Queue > gauge.Margin() {
			g.overflowed = s.At
		}
		if s.Train != 0 || s.Doubtful && g.waited == 0 || overflowing {
			continue
		}
		if s.Lost {
			g.run++
			continue
		}
		if s.Queue < clear && g.run <= longestRun {
			g.packets, g.runs, g.lost = g.packets+float64(g.run+1), g.runs+float64(min(g.run, 1)), g.lost+float64(g.run)
		}
		g.run = 0
	}
}

// waits notes how long reports wait to be read. The plan cannot wait for its turn.
func (g *guard) waits(d time.Duration) {
	if d < unread {
		d = 0
	} else if g.waited == 0 {
		g.planned = g.planned.Add(-planEvery)
	}
	g.waited = d
}

// save appends the path's losses to a proof, so that the next relay need not
// learn them from a freeze. They are rounded, or the proof would never rest.
func (g *guard) save(proof []byte) []byte {
	if g.runs < forgotten {
		return append(proof, 0, 0)
	}
	halvings := math.Round(math.Log2(g.packets / g.runs))
	return append(proof, byte(max(halvings, 1)), byte(math.Round(g.lost/g.runs)))
}

// resume takes that off the end of a proof, and returns the rest. It counts for
// a few seconds of packets.
func (g *guard) resume(proof []byte) []byte {
	const worth, mostRuns = 1000, 0.125
	if len(proof) < 2 {
		return nil
	}
	rest, saved := proof[:len(proof)-2], proof[len(proof)-2:]
	if saved[0] != 0 {
		g.packets, g.runs = worth, worth*min(math.Exp2(-float64(saved[0])), mostRuns)
		g.lost = g.runs * float64(min(max(saved[1], 1), longestRun))
		g.waits(media.Deadline) // until the first report, no repair is counted on
	}
	return rest
}

func (f *Feed) planParity(now units.Instant) {
	g, gauge, layer := &f.guard, &f.gauge, f.stream.layer
	if !f.stream.begun {
		layer = f.decision.Layer // the first keyframe is the worst to lose
	}
	if layer == media.NoLayer || now.Sub(g.planned) < planEvery && layer == g.plannedAt {
		return
	}
	kept := float64(lossMemory) / float64(lossMemory+min(now.Sub(g.planned), planEvery))
	g.packets, g.lost, g.runs = kept*g.packets, kept*g.lost, kept*g.runs
	g.share, g.rate, g.planned, g.plannedAt = 0, 0, now, layer

	rung := f.view.Ladder[layer]
	if g.runs < forgotten && !gauge.Tide.Running || rung.Rate == 0 || rung.Interval == 0 || f.Terms.Formats[f.Camera.Codec].Parity == 0 || !f.hasRTX() {
		return
	}
	perFrame := max(float64(rung.Rate.In(rung.Interval))/wire.MaxPayload+0.5, 1)
	way := parity.Path{
		Packets: perFrame / rung.Interval.Seconds(), Interval: rung.Interval,
		RTT: gauge.RTT + g.waited, Spare: f.view.Room,
	}
	if g.runs >= forgotten {
		way.Runs, way.Burst = g.runs/g.packets, g.lost/g.runs
	}
	wanted, room := way.Share(), f.room
	switch {
	case wanted > 0 && g.runs > max(1, stuntsTCP*g.packets) && g.waited == 0:
		gauge.Tide.Forget() // it would be the parity's own
	case gauge.Tide.Running && !f.decision.Scarce:
		way = g.besideTCP(now, way, gauge)
		wanted, room = way.Share(), f.roomBesideTCP
	}
	if g.spare = way.Spare; wanted > 0 {
		// A parity packet is as large as the largest that it covers.
		oneForOne := (wire.MaxPayload + header).Over(rung.Interval).Times(perFrame)
		g.rate = max(0, min(oneForOne.Times(wanted), room(now, selector.Wire(rung))))
		g.share = float64(g.rate) / float64(oneForOne)
	}
}

// besideTCP adds to a path the queue that a repair would meet, and the losses
// that come when that queue is back where it last turned. Until some have, the
// tide may be our own, and parity would only raise it.
func (g *guard) besideTCP(now units.Instant, way parity.Path, gauge *path.Gauge) parity.Path {
	way.RTT, way.Spare = way.RTT+gauge.Queue, way.Spare-gauge.Queue
	if crest := gauge.Tide.High; now.Sub(g.overflowed) < crestMemory && gauge.Queue+max(gauge.Margin(), crest/8) > crest {
		way.Runs, way.Burst = max(way.Runs, crestRuns), max(way.Burst, crestBurst)
	}
	return way
}

// room returns how much parity the link will take beside the video. Probes stop
// once they have proved a layer, so where none has met a limit, it is the queue
// that shows one.
func (f *Feed) room(now units.Instant, video units.Bitrate) units.Bitrate {
	g, gauge, capacity := &f.guard, &f.gauge, f.capacity()
	limit := max(video+max(video/2, mostUnproved), capacity)
	if capacity > 0 && f.decision.Tight {
		limit = capacity
	}
	if served := gauge.Busy.Rate(); served != 0 && gauge.Busy.For >= planEvery {
		g.limit, g.limited = served, now
	} else if gauge.Loss.Overflowing() && gauge.Loss.Recent() > 0.1 || gauge.Standing > gauge.Empty(video)+gauge.Margin() {
		g.limit, g.limited = gauge.Received(), now
	}
	if now.Sub(g.limited) < limitMemory {
		limit = min(limit, g.limit)
	}
	return limit.Times(parityFill) - video - misread
}

// roomBesideTCP is room where the queue shows nothing. An eighth fits wherever a
// layer above the base is allowed.
func (f *Feed) roomBesideTCP(_ units.Instant, video units.Bitrate) units.Bitrate {
	room := min(f.capacity().Times(parityFill)-video-misread, video/2)
	if f.stream.layer > media.Base {
		return max(room, video/8)
	}
	return room
}

func (f *Feed) capacity() units.Bitrate {
	var link control.Status
	f.policy.Describe(&link)
	return link.Capacity
}
