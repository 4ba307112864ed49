package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// What waits for TCP's window leaves in bursts, as acknowledgements open it. Behind a queue of a few packets each burst
// loses one, which halves the window, so that more waits. Such a connection is paced evenly, and is given a packet only
// when it holds none. That costs a path which loses by chance some of its rate, so it is kept up only if it stops the losses.

const (
	// A loss fades over lossesOver packets. It takes two that are about so close to say anything.
	lossesOver, leastLost = 3000, 1.3
	// fewPackets keeps a short record from saying much.
	fewPackets = 300
	// The even pace must lose so many times less, or the bursts were not to blame.
	gentler = 3
	// Packets that are lost behind deepQueue, or in a silence as long, are not lost to bursts.
	deepQueue = 150 * time.Millisecond
	// brittleLasts is how long the belief outlives the last loss. To find that it was still true costs a freeze.
	brittleLasts = 10 * time.Minute
)

// brittle tells whether a TCP connection loses packets to its own bursts.
type brittle struct {
	bursty, even lossRate
	resent, sent int64
	until        units.Instant
	lostAt       units.Instant
	probed       units.Instant // when the link was last sent more than the video, or the even pace began
	waited       bool          // for the kernel, when last asked
}

// lossRate is the share of recent packets that were sent again.
type lossRate struct{ lost, packets float64 }

func (r *lossRate) add(lost, packets int64) {
	kept := lossesOver / (lossesOver + float64(packets))
	r.lost, r.packets = kept*r.lost+float64(lost), kept*r.packets+float64(packets)
}

func (r *lossRate) share() float64 { return r.lost / (r.packets + fewPackets) }

func (b *brittle) on(now units.Instant) bool { return now < b.until }

// take is told how many segments have been sent again and how many packets in all, and whether a probe or a full link may explain a loss.
func (b *brittle) take(now units.Instant, resent, sent int64, probed, full bool) {
	lost, packets := resent-b.resent, sent-b.sent
	b.resent, b.sent = resent, sent
	switch {
	case full:
		return
	case !b.on(now):
		b.bursty.add(lost, packets)
	case !probed:
		b.even.add(lost, packets)
	}
	if lost <= 0 {
		return
	}
	chance := b.even.lost > leastLost && gentler*b.even.share() > b.bursty.share()
	if !b.on(now) {
		b.probed = now // the last bursts have yet to be heard of
	}
	if b.until = 0; !chance && b.bursty.lost > leastLost {
		b.until = now.Add(brittleLasts)
	}
}

// noteLosses is called at each report over TCP, before the gauge has taken it.
func (f *Feed) noteLosses(now units.Instant) {
	g := &f.gauge
	if g.Resent == 0 {
		g.Cramped = false
	} else if !g.Cramped && f.cramping.add(now, f.decision.Why, g.Resent, f.written) {
		g.Cramped, f.lateLayer = true, lateLayer{} // the keyframes that were late have waited for repairs, which may now end
	}
	if f.decision.Train.ID != 0 && !f.decision.Train.Plain || f.view.InKeyframe {
		f.brittle.probed = now
	}
	if int64(f.connection.Resent) > f.brittle.resent {
		f.brittle.lostAt = now
	}
	if g.Cramped && now.Sub(f.brittle.lostAt) < brittleLasts {
		f.pacer.Lost(now) // no report shows it, so clumps would grow until they caused the next
	}
	full := g.Queue > deepQueue || g.Reported != 0 && now.Sub(g.Reported) > g.RTT+deepQueue
	f.brittle.take(now, int64(f.connection.Resent), f.written, now.Sub(f.brittle.probed) < time.Second, full)
	if !g.Cramped {
		f.brittle.until = 0
	}
}

// awaitsKernel reports whether a brittle connection still holds the last packet.
func (f *Feed) awaitsKernel(now units.Instant) bool {
	b := &f.brittle
	if !b.on(now) || !f.overTCP() {
		return false
	}
	if f.TCP.Backlog(f.Session) > 0 {
		if b.waited = true; f.pacer.Train().Clocked || f.stream.backlog(now) > burstBacklog {
			f.gauge.Withheld = now
		}
		return true
	}
	if b.waited {
		b.waited = false
		f.pacer.Resume(now)
	}
	return false
}
