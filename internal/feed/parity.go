package feed

import (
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
	// parityFill is the share of the link that video and parity may take.
	parityFill   = 0.95
	mostUnproved = 600 * units.Kbps
	limitMemory  = 10 * time.Second
)

// guard sends parity after each frame, on a path that loses packets by chance
// and is too long for a repair to be counted on.
type guard struct {
	share     float64 // of parity packets to video packets; zero on most paths
	spare     time.Duration
	owed      float64
	encoder   parity.Encoder
	keyframe  int64 // the sequence number that the last keyframe began at
	planned   units.Instant
	plannedAt media.Layer
	limit     units.Bitrate // that the link was last seen to have
	limited   units.Instant

	packets, lost, runs float64
	run                 int
}

// count learns the path's chance losses. Those of a probe or a full queue are
// left out, since parity would only add to them.
func (g *guard) count(samples []path.Sample, gauge *path.Gauge) {
	if gauge.Loss.Overflowing() {
		return
	}
	for i := range samples {
		s := &samples[i]
		if s.Train != 0 || s.Doubtful {
			continue
		}
		if g.packets++; s.Lost {
			g.run++
		} else if g.run > 0 {
			if g.run <= longestRun {
				g.runs, g.lost = g.runs+1, g.lost+float64(g.run)
			}
			g.run = 0
		}
	}
}

// planParity decides how much parity to send.
func (f *Feed) planParity(now units.Instant) {
	g, layer := &f.guard, f.stream.layer
	if layer == media.NoLayer || now.Sub(g.planned) < planEvery && layer == g.plannedAt {
		return
	}
	kept := float64(lossMemory) / float64(lossMemory+min(now.Sub(g.planned), planEvery))
	g.packets, g.lost, g.runs = kept*g.packets, kept*g.lost, kept*g.runs
	g.share, g.planned, g.plannedAt = 0, now, layer

	rung := f.view.Ladder[layer]
	const forgotten = 0.2 // of one loss
	if g.runs < forgotten || rung.Rate == 0 || rung.Interval == 0 || f.Terms.Formats[f.Camera.Codec].Parity == 0 || !f.hasRTX() {
		return
	}
	g.spare = media.Deadline - f.stream.age - f.gauge.RTT
	perFrame := float64(rung.Rate.In(rung.Interval))/wire.MaxPayload + 0.5
	g.share = parity.Path{
		Packets: max(perFrame, 1) / rung.Interval.Seconds(), Interval: rung.Interval,
		RTT: f.gauge.RTT, Spare: g.spare,
		Runs: g.runs / g.packets, Burst: g.lost / g.runs,
	}.Share()
	if g.share > 0 {
		// A parity packet is as large as the largest that it covers.
		each := (wire.MaxPayload + header).Over(rung.Interval).Times(max(perFrame, 1))
		g.share = max(0, min(g.share, float64(f.room(now, selector.Wire(rung)))/float64(each)))
	}
}

// room returns how much parity the link will take beside the video. Probes stop
// once they have proved a layer, so where none has met a limit, it is the queue
// that shows one.
func (f *Feed) room(now units.Instant, video units.Bitrate) units.Bitrate {
	g, limit := &f.guard, video+max(video/2, mostUnproved)
	if served := f.gauge.Busy.Rate(); served != 0 && f.gauge.Busy.For >= planEvery {
		g.limit, g.limited = served, now
	} else if f.gauge.Loss.Overflowing() && f.gauge.Loss.Recent() > 0.1 {
		g.limit, g.limited = f.gauge.Received(), now
	}
	if now.Sub(g.limited) < limitMemory {
		limit = min(limit, g.limit)
	}
	var link control.Status
	if f.policy.Describe(&link); f.decision.Tight && link.Capacity > video {
		limit = min(limit, link.Capacity)
	}
	return limit.Times(parityFill) - video
}

// sent notes the video packet numbered n.
func (g *guard) sent(n int64, p *media.Packet) {
	if p.First && p.Keyframe {
		g.keyframe = n
	}
	g.owed = min(g.owed+g.share, g.share*parity.MaxWindow)
}

// owesParity is true only between frames, since none is of use before its end.
// It gives way to video in a train, whose rate leaves it no room of its own, and
// to video that is about to be late.
func (f *Feed) owesParity(now units.Instant, inTrain bool) bool {
	if f.guard.owed < 1 || f.stream.midFrame {
		return false
	}
	return f.stream.pending() == nil || !inTrain && f.stream.backlog(now) < f.guard.spare/2
}

// sendParity covers the packets since the last keyframe that could still be on time.
func (f *Feed) sendParity(now units.Instant) {
	g, log := &f.guard, &f.repairs.log
	g.owed--
	video := func(n int64) *media.Packet { return f.Camera.Tracks[log.At(n).layer].At(log.At(n).index) }
	first, oldest := log.Head(), f.oldestOnTime(now)
	usable := func(p *media.Packet) bool { return p != nil && p.Captured >= oldest }
	for first > max(log.Tail(), log.Head()-parity.MaxWindow, g.keyframe) && usable(video(first-1)) {
		first--
	}
	if first == log.Head() {
		return
	}
	var h wire.Header
	g.encoder.Begin(uint16(first))
	for n := first; n < log.Head(); n++ {
		h = f.header(video(n), uint16(n))
		g.encoder.Add(parity.Packet{Seq: h.Seq, PayloadType: h.PayloadType, Marker: h.Marker, Timestamp: h.Timestamp, Payload: video(n).Payload})
	}
	h = f.asRTX(h)
	h.PayloadType, h.Marker = f.Terms.Formats[f.Camera.Codec].Parity, false
	f.head = h.Append(f.head[:0], f.Terms.Extensions)
	f.Counts.Repair += f.emit(now, g.encoder.Payload(), path.Sent{})
}
