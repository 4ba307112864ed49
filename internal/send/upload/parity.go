package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	planEvery = 250 * time.Millisecond
	// A loss on the uplink holds up every viewer. It should not leave a gap of more
	// than longestGap, nor take more of the deadline than leaves them viewersPart.
	longestGap, viewersPart = 190 * time.Millisecond, 120 * time.Millisecond
	// fill is the share of the uplink that video and its insurance may take.
	fill = 0.9
	// Beside TCP, insuredShare of the link counts as ours. The estimate is on the low side by about caution.
	insuredShare, caution = 0.6, 1.1
	// tailDropBurst is the mean run of a paced flow's losses in a queue that TCP overflows.
	tailDropBurst = 1.3
	// A pull that is too long for a repair is taken to lose one packet in usualGap, and fewer with each that arrives, up to trialPackets.
	usualGap, trialPackets = 200, 2000
)

// room returns what the uplink has left for insurance against loss: parity, and
// repairs that may prove needless.
func (s *Sender) room(now units.Instant, video units.Bitrate) units.Bitrate {
	g, f := s.governor, &s.flight
	standing := f.Gauge.Standing > f.Gauge.Empty(max(video, units.Kbps))+f.Gauge.Margin()
	if standing && !g.besideTCP() || g.others.queued && g.shortage.strain > 0 {
		return 0 // whatever got through that queue was taken from a neighbour
	}
	left := func(link units.Bitrate) units.Bitrate {
		return max(0, min(link, 2*video).Times(fill)-video.Times(1+f.losses.share()))
	}
	link := f.bottleneck.rate()
	if g.besideTCP() {
		return left(link.Times(insuredShare))
	}
	if g.estimate.Limited {
		link = min(link, g.estimate.Likely.Times(caution))
	}
	if policer := g.policer.limit(now, video); policer != unbounded {
		return left(min(link, policer)) / 2 // keyframes live on what the bucket has saved
	}
	return left(link)
}

// planParity decides how much parity follows each layer's frames: none, unless
// the uplink loses packets and a repair cannot be counted on to come in time.
func (s *Sender) planParity(now units.Instant, ladder *media.Ladder, video units.Bitrate) {
	if now.Sub(s.planned) < planEvery || s.Terms.Formats[s.camera.Codec].Parity == 0 {
		return
	}
	s.planned = now
	f := &s.flight
	way := parity.Path{RTT: f.Gauge.RTT + f.Gauge.Standing, Runs: f.losses.runs(), Burst: f.losses.burst()}
	if runs := f.Gauge.Loss.Seen(); s.governor.besideTCP() && runs > way.Runs {
		way.Runs, way.Burst = runs, tailDropBurst // a repair would wait in that queue too
	}
	if s.source == nil && s.sent < trialPackets && way.RTT > viewersPart/2 {
		way.Runs = max(way.Runs, 1/float64(usualGap+s.sent))
	}
	var cost units.Bitrate
	for i := range s.lanes {
		l, rung := &s.lanes[i], ladder[i]
		if l.parity.share = 0; !l.on || rung.Interval == 0 || way.Runs == 0 {
			continue
		}
		way.Packets, way.Interval = max(1, float64(rung.Rate.In(rung.Interval))/wire.MaxPayload+0.5)/rung.Interval.Seconds(), rung.Interval
		way.Spare = min(longestGap-rung.Interval, s.spare()-max(viewersPart, s.onward)-f.Gauge.Standing)
		l.parity.share = way.Share()
		cost += (units.Bytes(way.Packets) * wire.MaxPayload).Over(time.Second).Times(l.parity.share)
	}
	if room := s.room(now, video); cost > room && s.governed() {
		for i := range s.lanes {
			s.lanes[i].parity.share *= float64(room) / float64(cost)
		}
	}
}

// guard is the parity that a lane owes.
type guard struct {
	share, owed float64 // in packets: for each of video, and so far
	frame       int64   // packets so far of the newest
	due         bool    // a frame has just ended
}

// sent notes a packet of video.
func (g *guard) sent(p *media.Packet) {
	if g.frame++; p.First {
		g.frame = 1
	}
	g.owed = min(g.owed+g.share, 1+g.share*parity.Window)
}

// ended notes a frame's last packet. behind says that more frames are waiting:
// parity would then only add to a backlog, which none but a keyframe's is worth.
func (g *guard) ended(p *media.Packet, behind bool) { g.due = g.owed >= 1 && (!behind || p.Keyframe) }
