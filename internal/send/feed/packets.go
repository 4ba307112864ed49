package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

func (f *Feed) sendVideo(now units.Instant, p *media.Packet) {
	if f.switched && p.Last {
		// Once more, or one lost Pong would have the viewer misname the layer.
		f.announce(now)
		f.switched = false
	}
	f.outlook.sent(p)
	f.tellDeadline(p)
	f.cover.sent(f.repairs.Log.Head(), f.repairs.Keyframe, p, max(f.parityEarned(now), f.parityIfBelated(now, p)), f.protection.wanted)
	f.excuseWindow(now)
	f.Counts.Video += f.paced(now, f.SendVideo(now, &f.repairs.Stream, f.stream.layer, f.stream.next, p))
	f.padding.earn(now, units.Bytes(len(p.Payload)))
	f.restart.sent(now, f.acked(), f.stream.layer, f.view.Ladder[f.stream.layer].Interval)
	if p.Last {
		f.restart.frames = min(f.restart.frames+1, framesToTime)
	}
	f.trial.sent(now, f.stream.layer)
	f.stream.advance(now, p)
}

func (f *Feed) sendRepair(now units.Instant, n int64, lost *send.Packet) {
	if !f.hasRTX() {
		f.Counts.Repair += f.SendRepair(now, &f.repairs.Stream)
		return
	}
	f.excuseWindow(now)
	f.Counts.Repair += f.paced(now, f.SendRepair(now, &f.repairs.Stream))

	// A second loss would take a second round trip, and that is a freeze. So where
	// the way is long, and the loss is chance and not an overflow, send two, far
	// enough apart to miss the same burst. Parity does that better, since it mends any loss.
	const long, apart = 40 * time.Millisecond, 15 * time.Millisecond
	overflowing := f.Gauge.Loss.Overflowing() || f.Gauge.Loss.Recent() >= 0.3 || f.overflows(now)
	if lost.Tries%2 == 1 && !f.protection.byChance() && !lost.Strayed && f.Gauge.RTT+f.Gauge.Queue > long && !overflowing {
		f.repairs.echoes.Push(echo{n, now.Add(apart)})
	}
}

// rescue sends again what is overdue on one of several paths, and returns when to call it again.
func (f *Feed) rescue(now units.Instant) units.Instant {
	if !f.leased(now) || f.unvouched(now) || f.mistakable() || f.seam.stopped {
		return units.Never
	}
	before := f.Ledger.NextSeq()
	video, padding, next := f.Rescue(now, f.oldestOnTime(now), &f.repairs.Stream, f.stream.last)
	f.Counts.Repair, f.Counts.Padding = f.Counts.Repair+video, f.Counts.Padding+padding
	f.Counts.Packets += int64(f.Ledger.NextSeq() - before)
	return next
}

// canPad reports whether padding may be sent. With no repair stream to carry
// it, it takes the video's sequence numbers, and so must not split a frame.
func (f *Feed) canPad() bool {
	return (f.Terms.Extensions.TransportSeq != 0 || f.coarse()) && (f.hasRTX() || !f.stream.midFrame)
}

func (f *Feed) sendPadding(now units.Instant, size units.Bytes, marked bool) {
	if f.canPad() {
		f.excuseWindow(now)
		f.Counts.Padding += f.paced(now, f.SendPadding(now, &f.repairs.Stream, size, f.stream.last, marked))
	}
}

// repeatPadding answers a NACK for padding that took one of the video's sequence
// numbers. Left open, that hole would stop the picture like any other.
func (f *Feed) repeatPadding(now units.Instant, seq uint16) {
	n, p := f.repairs.Find(seq)
	if p == nil || p.Layer != media.NoLayer || p.Tries == maxTries || !f.leased(now) || f.unvouched(now) || !f.mayPad(now) {
		return
	}
	size := f.RepeatPadding(&f.repairs.Stream, n)
	f.Counts.Padding += size
	f.padding.sent(now, size)
}

// counted notes a packet of that size, which it returns.
func (f *Feed) counted(now units.Instant, size units.Bytes) units.Bytes {
	f.bottleneck.sent(now, size)
	f.reception.sent += size
	f.Counts.Packets++
	return size
}

// paced is counted for a packet that the pacer has let go.
func (f *Feed) paced(now units.Instant, size units.Bytes) units.Bytes {
	f.counted(now, size)
	rate := f.linkRate()
	f.Pacer.Sent(now, size, f.underOverflow(now, f.pace(now, rate)))
	// A guarded train follows scouts that met no queue at its rate. Charged at the old
	// limit, it would seem to make frames late, and no link that had grown could show it.
	if f.decision.Tight && f.Pacer.Train().Guard == 0 {
		f.drained = min(max(f.drained, now).Add(f.served(rate).TimeFor(size)), now.Add(maxGrowth))
	}
	return size
}

func (f *Feed) hasRTX() bool { return f.HasRTX(&f.repairs.Stream) }
