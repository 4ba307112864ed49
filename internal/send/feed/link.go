package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send"
	"github.com/steadycast/steadycast/internal/send/wayback"
)

// link is the link to one viewer: the right to send on it, what it carries, and how long that takes.
// It knows nothing of frames or layers.
type link struct {
	Config
	send.Link
	carrier carrier
	policy  Policy // which holds the estimate of its capacity
	rtx     bool   // the session has a stream for repairs

	lease    lease
	pledge   pledge
	move     move
	padding  padding
	lag      lag
	silence  silence
	quiet    quiet
	hoarding hoarding
	delivery Delivery
	sound    soundProofs

	wayBack     *wayback.Bound     // nil unless the operator has stated an Asymmetry
	credited    time.Duration      // what the viewer says that it holds of that
	waning      bool               // and that this feed does not renew
	retesting   bool               // and keeps a layer back until it has proved again
	told        time.Duration      // the Transit of its last Ping
	lead        time.Duration      // that the viewer needs to show a frame: see control.Wish
	pausedUntil units.Instant      // see earlyDrop
	abroad      bool               // a fault has brought the viewer from another region
	kernel      session.Connection // as last read

	head []byte // reused from one control message to the next
}

func (ln *link) hasRTX() bool { return ln.rtx && ln.Terms.Formats[ln.Camera.Codec].RTX != 0 }

// sourceDelay returns the camera's account of its source, as of when the viewer was last heard.
func (ln *link) sourceDelay() media.SourceDelay { return ln.Camera.Delay(ln.leaseBegins()) }

func (ln *link) capacity() units.Bitrate {
	var link control.Status
	ln.policy.Describe(&link)
	return link.Capacity
}

func (ln *link) sendControl(message []byte) {
	ln.head = message
	ln.Out.Send(ln.Session, message, nil)
}

// ahead returns the queueing delay in store for a packet sent now.
func (ln *link) ahead(now units.Instant) time.Duration {
	inFlight, _ := ln.Ledger.InFlight()
	return ln.Gauge.Ahead(now, inFlight)
}

// queued returns the queue that a packet sent now will meet, as far as the
// reports and the bytes in flight agree.
func (ln *link) queued(now units.Instant) time.Duration {
	queue := min(ln.Gauge.Queue, ln.ahead(now))
	if ln.pausedUntil != 0 && ln.Ledger.Acked() < ln.pausedUntil { // no report has yet shown what the pause drained
		return queue * 3 / 4
	}
	return queue
}

// deadline returns the greatest age at which the viewer shows a frame.
func (ln *link) deadline() time.Duration { return media.Deadline + ln.Grace }

// spare returns how much later a frame could leave the bottleneck, and still be
// shown.
func (ln *link) spare(captured, leaves units.Instant) time.Duration {
	return ln.deadline() - gateSlack - ln.transit() - leaves.Sub(captured)
}
