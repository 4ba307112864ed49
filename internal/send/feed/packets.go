package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

func (tr *track) sendRepair(now units.Instant, n int64, lost *send.Packet) {
	if !tr.link.hasRTX() {
		tr.link.Counts.Repair += tr.link.SendRepair(now, &tr.repairs.Stream)
		return
	}
	tr.link.excuseWindow(now)
	tr.link.Counts.Repair += tr.paced(now, tr.link.SendRepair(now, &tr.repairs.Stream))

	// A second loss would take a second round trip, and that is a freeze. So where
	// the way is long, and the loss is chance and not an overflow, send two, far
	// enough apart to miss the same burst. Parity does that better, since it mends any loss.
	const long, apart = 40 * time.Millisecond, 15 * time.Millisecond
	overflowing := tr.link.Gauge.Loss.Overflowing() || tr.link.Gauge.Loss.Recent() >= 0.3 || tr.pacing.overflows(now)
	if lost.Tries%2 == 1 && !tr.protection.byChance() && !lost.Strayed && tr.link.Gauge.RTT+tr.link.Gauge.Queue > long && !overflowing {
		tr.repairs.echoes.Push(echo{n, now.Add(apart)})
	}
}

// rescue sends again what is overdue on one of several paths, and returns when to call it again.
func (tr *track) rescue(now units.Instant) units.Instant {
	if !tr.link.leased(now) || tr.link.unvouched(now) || tr.mistakable() || tr.seam.stopped {
		return units.Never
	}
	before := tr.link.Ledger.NextSeq()
	video, padding, next := tr.link.Rescue(now, tr.oldestOnTime(now), &tr.repairs.Stream, tr.stream.last)
	tr.link.Counts.Repair, tr.link.Counts.Padding = tr.link.Counts.Repair+video, tr.link.Counts.Padding+padding
	tr.link.Counts.Packets += int64(tr.link.Ledger.NextSeq() - before)
	return next
}

// canPad reports whether padding may be sent. With no repair stream to carry
// it, it takes the video's sequence numbers, and so must not split a frame.
func (tr *track) canPad() bool {
	return (tr.link.Terms.Extensions.TransportSeq != 0 || tr.coarse()) && (tr.link.hasRTX() || !tr.stream.midFrame)
}

func (tr *track) sendPadding(now units.Instant, size units.Bytes, marked bool) {
	if tr.canPad() {
		tr.link.excuseWindow(now)
		tr.link.Counts.Padding += tr.paced(now, tr.link.SendPadding(now, &tr.repairs.Stream, size, tr.stream.last, marked))
	}
}

// repeatPadding answers a NACK for padding that took one of the video's sequence
// numbers. Left open, that hole would stop the picture like any other.
func (tr *track) repeatPadding(now units.Instant, seq uint16) {
	n, p := tr.repairs.Find(seq)
	if p == nil || p.Layer != media.NoLayer || p.Tries == maxTries || !tr.link.leased(now) || tr.link.unvouched(now) || !tr.link.mayPad(now) {
		return
	}
	size := tr.link.RepeatPadding(&tr.repairs.Stream, n)
	tr.link.Counts.Padding += size
	tr.link.padding.sent(now, size)
}

// counted notes a packet of that size, which it returns.
func (tr *track) counted(now units.Instant, size units.Bytes) units.Bytes {
	tr.pacing.bottleneck.sent(now, size)
	tr.reception.sent += size
	tr.link.Counts.Packets++
	return size
}

// paced is counted for a packet that the pacer has let go.
func (tr *track) paced(now units.Instant, size units.Bytes) units.Bytes {
	tr.counted(now, size)
	tr.pacing.charge(now, size, tr.pacing.rates(now, 0))
	return size
}
