package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// wayBackMemory outlasts an outage, after which Chromium may repeat no packet for many seconds.
	wayBackMemory = 30 * time.Second
	// The two clocks are taken to part by at most one in partBy, as they are for a camera of ours.
	partBy = 1600
)

// departures follows the clock by which a browser says when each packet left.
//
// That clock parts a round trip in two: from our request to the echo's departure, and from a departure to
// its arrival. Each part is out by the clocks' offset, which cancels in their sum. So the uplink's part can
// be taken from the frames, and an echo that waited in the uplink's queue is as good as any other.
type departures struct {
	stated wire.SendTime // by the newest packet
	at     units.Instant // when that came
	left   time.Duration // the same, unwrapped

	wayBack  units.Least   // of the echoes, with the clocks' drift taken out
	lastBack time.Duration // the last echo's
	echoed   bool
	wayHere  units.Least // of the frames, less their backlog; negated, since the longest counts
}

// known reports whether the sender says when its packets leave.
func (d *departures) known() bool { return d.stated.Stated }

// sawPacket takes each packet that states its time, before the other methods are told of it.
func (d *departures) sawPacket(arrived units.Instant, t wire.SendTime) {
	if d.known() {
		d.left += t.Since(d.stated, arrived.Sub(d.at))
	}
	d.stated, d.at = t, arrived
}

// sawFrame takes the backlog of the frame that the packet began.
func (d *departures) sawFrame(arrived units.Instant, behind time.Duration) {
	if d.known() {
		d.wayHere.Add(arrived, d.left+behind-arrived.Sub(0), rttMemory)
	}
}

// sawEcho takes when the packet was asked for. A browser also repeats packets unasked, so it takes two in a row to show a short way.
func (d *departures) sawEcho(arrived, asked units.Instant) {
	back := d.left - asked.Sub(0) - arrived.Sub(0)/partBy
	if d.echoed {
		d.wayBack.Add(arrived, max(back, d.lastBack), wayBackMemory)
	}
	d.lastBack, d.echoed = back, d.known()
}

// trip returns the round trip of a frame with no backlog, if that is known.
func (d *departures) trip() (time.Duration, bool) {
	return d.wayBack.Value() + d.at.Sub(0)/partBy - d.wayHere.Value(), d.wayBack.Known() && d.wayHere.Known()
}
