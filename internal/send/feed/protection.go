package feed

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

const (
	planEvery = 250 * time.Millisecond
	// On a path too long for a repair, TCP keeps no queue once so many of its packets begin a run of losses.
	stuntsTCP = 0.001
	// When TCP fills a queue, so many of our packets begin a run of losses, of so many.
	crestRuns, crestBurst = 0.02, 1.2
	crestMemory           = 2 * time.Minute
	// belatedShare mends most runs within a few frames. More would keep the video late for longer.
	belatedShare = 0.125
)

// protection decides how much parity (forward error correction) to send, on a path that loses packets and is too
// long, or too deeply queued, for a repair to be counted on.
type protection struct {
	link   *link
	plan   *plan
	stream *stream

	share  float64       // of parity packets to video packets; zero on most paths
	wanted float64       // if there were room
	rate   units.Bitrate // that they take
	spare  time.Duration // by which a frame may be later than usual
	room   room
	// belated is the share for a packet that leaves too late for a repair, where most do not.
	belated float64

	losses
	waited    time.Duration // by the last report, as a request for a repair would
	strained  bool          // the relay was, at the last decision
	haul      time.Duration // the camera's
	planned   units.Instant
	plannedAt media.Layer
}

// byChance reports whether parity is being sent for chance losses, and not for TCP's.
// The queue is then our own, and so can be reckoned with.
func (g *protection) byChance() bool { return g.share > 0 && !g.room.besideTCP }

// reserves returns how much of a frame's spare time is for the parity that follows it, and so not for a probe's queue.
func (g *protection) reserves(room time.Duration) time.Duration {
	if g.byChance() && g.known() {
		return room / 2
	}
	return 0
}

// waits notes how long reports wait to be read. The plan cannot wait for its turn.
func (g *protection) waits(d time.Duration) {
	if d < Unread {
		d = 0
	} else if g.waited == 0 {
		g.planned = g.planned.Add(-planEvery)
	}
	g.waited = d
}

// planParity works out, a few times a second, how much parity the path calls for and how much of that fits.
func (g *protection) planParity(now units.Instant, handedOverLow bool) {
	g.strained, _ = g.link.Trains.Strained()
	layer := g.stream.layer
	if !g.stream.begun {
		layer = g.plan.decision.Layer // the first keyframe is the worst to lose
	}
	if layer == media.NoLayer || now.Sub(g.planned) < planEvery && layer == g.plannedAt {
		return
	}
	g.haul = g.link.Camera.Haul
	g.fade(min(now.Sub(g.planned), planEvery))
	g.share, g.wanted, g.belated, g.rate, g.planned, g.plannedAt = 0, 0, 0, 0, now, layer

	rung, presumed := &g.plan.view.Ladder[layer], g.presumesLoss()
	if loses := g.known() || presumed || g.link.Gauge.Tide.Running; !loses || !g.canProtect(rung) {
		return
	}
	way := g.pathOf(rung)
	if g.known() || presumed {
		way.Runs, way.Burst = g.estimate()
	}
	way, helps := g.link.carrier.erases(way)
	if !helps {
		return
	}
	wanted, tcp := way.Share(), false
	switch {
	case wanted > 0 && g.runs > max(1, stuntsTCP*g.packets) && g.waited == 0:
		g.link.Gauge.Tide.Forget() // it would be the parity's own
	case g.link.Gauge.Tide.Running && !g.plan.decision.Scarce:
		way, tcp = g.besideTCP(now, way, &g.link.Gauge), true
		wanted = way.Share()
	}
	usuallyRepaired := g.reliesOnRepairs()
	if g.spare = way.Spare; wanted == 0 && !usuallyRepaired {
		return
	}
	if g.measureRoom(now, selector.Wire(*rung), tcp, handedOverLow); presumed {
		g.room.keepClearOf(cmp.Or(g.link.capacity(), g.room.link))
	}
	hidden := layer > media.Base && g.link.carrier.hidesLimit()
	if hidden {
		g.room.rate = min(g.room.rate, g.room.video.Times(alwaysFits))
	}
	g.fit(rung, wanted, usuallyRepaired)
	if hidden {
		g.wanted = 0 // a policer shows no queue, so the link only seems to stand idle
	}
	g.room.short = g.rate == g.room.rate && !presumed
}

// canProtect reports whether the viewer takes parity, and the layer has been measured.
func (g *protection) canProtect(rung *media.Rung) bool {
	return g.link.Terms.Formats[g.link.Camera.Codec].Parity != 0 && g.link.hasRTX() && rung.Rate != 0 && rung.Interval != 0
}

// pathOf describes the path that a layer takes, but for its losses.
func (g *protection) pathOf(rung *media.Rung) parity.Path {
	way := parity.Path{
		Packets: packetRate(rung), Interval: rung.Interval,
		RTT: g.link.Gauge.RTT + g.affordableWait(), Spare: g.plan.view.Room,
	}
	if capacity := g.link.capacity(); capacity > 0 {
		// A loss shows when the next packet has crossed the link, and its repair must cross too.
		way.RTT += capacity.TimeFor(2 * min(rung.Rate.In(rung.Interval), wire.MaxPayload))
	}
	return way
}

func packetsPerFrame(rung *media.Rung) float64 {
	return max(float64(rung.Rate.In(rung.Interval))/wire.MaxPayload+0.5, 1)
}

// packetRate returns a layer's packets a second, or zero if it has not been measured.
func packetRate(rung *media.Rung) float64 {
	if rung.Interval == 0 {
		return 0
	}
	return packetsPerFrame(rung) / rung.Interval.Seconds()
}

// fit takes as much of the share that is wanted as there is room for.
func (g *protection) fit(rung *media.Rung, wanted float64, usuallyRepaired bool) {
	// A parity packet is as large as the largest that it covers.
	oneForOne := (wire.MaxPayload + send.Header).Over(rung.Interval).Times(packetsPerFrame(rung))
	g.rate = min(oneForOne.Times(wanted), g.room.rate)
	if g.share = float64(g.rate) / float64(oneForOne); g.byChance() {
		g.wanted = wanted
	}
	if usuallyRepaired {
		g.belated = min(belatedShare, float64(g.room.rate)/float64(oneForOne))
	}
}

// queueDrops reports whether the link's queue is dropping for TCP, for neighbours or for a
// layer that is too much. Parity would then add to the cause.
func (g *protection) queueDrops() bool {
	return g.link.Gauge.Tide.Running || g.plan.decision.Scarce || g.plan.decision.Shared
}

// reliesOnRepairs reports whether the path loses packets by chance, and most could be sent again in time.
func (g *protection) reliesOnRepairs() bool {
	return g.known() && parity.Repairable(g.plan.view.Room, g.link.Gauge.RTT) && !g.queueDrops() && !g.plan.decision.Even
}

// presumesLoss reports whether to protect a path that has lost nothing yet, because it is
// too long for a repair and the first loss would be a freeze.
func (g *protection) presumesLoss() bool {
	const noticed = 40 * time.Millisecond       // a loss at a frame's end shows only with the next
	trip := g.link.Gauge.RTT + g.presumedWait() // a request that waits to be read makes it longer
	tooLong := g.plan.view.Room < trip+max(trip/4, min(noticed, g.haul))
	return tooLong && g.untried() && !g.queueDrops() && (g.link.capacity() > 0 || g.link.abroad)
}

// presumedWait returns how much of the reports' wait is a reason for parity on a path that has lost nothing. On a strained
// relay none is: they wait for want of CPU, and parity would take half as much again, and so make them wait longer.
func (g *protection) presumedWait() time.Duration {
	if g.waited == 0 {
		return 0
	}
	if strained, _ := g.link.Trains.Strained(); strained {
		return 0
	}
	return g.waited
}

// affordableWait returns how much of the reports' wait is a reason for parity on a path that does lose packets.
// On a saturated relay none is, since that parity would be a fifth of its packets, and would keep it late.
func (g *protection) affordableWait() time.Duration {
	if _, saturated := g.link.Trains.Strained(); saturated {
		return 0
	}
	return g.waited
}

// besideTCP adds to a path the queue that a repair would meet, and the losses
// that come when that queue is back where it last turned. Until some have, the
// tide may be our own, and parity would only raise it.
func (g *protection) besideTCP(now units.Instant, way parity.Path, gauge *path.Gauge) parity.Path {
	way.RTT, way.Spare = way.RTT+gauge.Queue, way.Spare-gauge.Queue
	if crest := gauge.Tide.High; now.Sub(g.overflowed) < crestMemory && gauge.Queue+max(gauge.Margin(), crest/8) > crest {
		way.Runs, way.Burst = max(way.Runs, crestRuns), max(way.Burst, crestBurst)
	}
	return way
}
