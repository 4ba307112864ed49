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
	share  float64       // of parity packets to video packets; zero on most paths
	wanted float64       // if there were room
	rate   units.Bitrate // that they take
	spare  time.Duration // by which a frame may be later than usual
	room   room
	// belated is the share for a packet that leaves too late for a repair, where most do not.
	belated float64

	losses
	waited    time.Duration // by the last report, as a request for a repair would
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
	if d < unread {
		d = 0
	} else if g.waited == 0 {
		g.planned = g.planned.Add(-planEvery)
	}
	g.waited = d
}

// planParity works out, a few times a second, how much parity the path calls for and how much of that fits.
func (f *Feed) planParity(now units.Instant) {
	g, layer := &f.protection, f.stream.layer
	if !f.stream.begun {
		layer = f.decision.Layer // the first keyframe is the worst to lose
	}
	if layer == media.NoLayer || now.Sub(g.planned) < planEvery && layer == g.plannedAt {
		return
	}
	g.haul = f.Camera.Haul
	g.fade(min(now.Sub(g.planned), planEvery))
	g.share, g.wanted, g.belated, g.rate, g.planned, g.plannedAt = 0, 0, 0, 0, now, layer

	rung, presumed := &f.view.Ladder[layer], f.presumesLoss()
	if loses := g.known() || presumed || f.Gauge.Tide.Running; !loses || !f.canProtect(rung) {
		return
	}
	way := f.pathOf(rung)
	if g.known() || presumed {
		way.Runs, way.Burst = g.estimate()
	}
	way, helps := f.carrier.erases(way)
	if !helps {
		return
	}
	wanted, tcp := way.Share(), false
	switch {
	case wanted > 0 && g.runs > max(1, stuntsTCP*g.packets) && g.waited == 0:
		f.Gauge.Tide.Forget() // it would be the parity's own
	case f.Gauge.Tide.Running && !f.decision.Scarce:
		way, tcp = g.besideTCP(now, way, &f.Gauge), true
		wanted = way.Share()
	}
	usuallyRepaired := f.reliesOnRepairs()
	if g.spare = way.Spare; wanted == 0 && !usuallyRepaired {
		return
	}
	if f.measureRoom(now, selector.Wire(*rung), tcp); presumed {
		g.room.keepClearOf(cmp.Or(f.capacity(), g.room.link))
	}
	g.fit(rung, wanted, usuallyRepaired)
	g.room.short = g.rate == g.room.rate && !presumed
}

// canProtect reports whether the viewer takes parity, and the layer has been measured.
func (f *Feed) canProtect(rung *media.Rung) bool {
	return f.Terms.Formats[f.Camera.Codec].Parity != 0 && f.hasRTX() && rung.Rate != 0 && rung.Interval != 0
}

// pathOf describes the path that a layer takes, but for its losses.
func (f *Feed) pathOf(rung *media.Rung) parity.Path {
	way := parity.Path{
		Packets: packetRate(rung), Interval: rung.Interval,
		RTT: f.Gauge.RTT + f.protection.waited, Spare: f.view.Room,
	}
	if capacity := f.capacity(); capacity > 0 {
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
func (f *Feed) queueDrops() bool {
	return f.Gauge.Tide.Running || f.decision.Scarce || f.decision.Shared
}

// reliesOnRepairs reports whether the path loses packets by chance, and most could be sent again in time.
func (f *Feed) reliesOnRepairs() bool {
	return f.protection.known() && parity.Repairable(f.view.Room, f.Gauge.RTT) && !f.queueDrops() && !f.decision.Even
}

// presumesLoss reports whether to protect a path that has lost nothing yet, because it is
// too long for a repair and the first loss would be a freeze.
func (f *Feed) presumesLoss() bool {
	const noticed = 40 * time.Millisecond     // a loss at a frame's end shows only with the next
	trip := f.Gauge.RTT + f.protection.waited // a request that waits to be read makes it longer
	tooLong := f.view.Room < trip+max(trip/4, min(noticed, f.protection.haul))
	return tooLong && f.protection.untried() && !f.queueDrops() && (f.capacity() > 0 || f.detour.viewer)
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
