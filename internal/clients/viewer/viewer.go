// Package viewer watches one camera at a time across sessions: it connects,
// keeps a standby, and fails over. It does no I/O.
package viewer

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// Config is what a Viewer is made from.
type Config struct {
	Camera string
	// Relays are some relays of the cluster, in any order. One is enough: it names others.
	Relays []session.Address
	// Scatter sends the first offer to any of them: see [failover.Lines.Scatter].
	Scatter bool
	// ReportsPerSecond is the rate of transport-wide feedback. Zero means 20.
	ReportsPerSecond int
	// Delay, if over media.Deadline, asks for a delayed picture whose frames may be so old. The relay may allow less, or none.
	Delay time.Duration
	// Lead is how long a frame may take from Deliver to the screen: see [playout.Gate].
	Lead time.Duration
	// Deliver is given each frame that is whole, fresh and decodable. The
	// frame's Data is valid until it returns. It must not call the Viewer.
	// It returns false if the frame has grown late since now: see [playout.Config].
	Deliver func(now units.Instant, frame media.Frame, from Source) (shown bool)
	Rand    *rand.Rand
}

// Source says where a frame came from.
type Source struct {
	Camera  string
	Relay   session.Address
	Session session.ID
}

// Stats is how watching is going.
type Stats struct {
	Camera         string
	Relay, Standby session.Address // empty while there is none
	Session        session.ID      // the active one
	// Answering says that the relay's answer is not overdue, and StandbyAnswering that the standby's has just come.
	// With no relay, any spare line counts as the standby.
	Answering, StandbyAnswering bool
	Frozen                      bool               // no frame has been delivered of late
	Layer                       media.Layer        // of the last frame delivered
	Why                         control.Why        // as the relay last said, unless the viewer knows better
	Source                      *media.SourceDelay // what the camera's delay is made of, if the relay has blamed it
	Origin                      media.Origin       // of the last frame delivered
	Rival                       media.Rival        // of that one's publisher
	Replaced                    bool               // that publisher has lately followed another
	RTT                         time.Duration
	Grace                       time.Duration // as the relay has granted; zero for a live picture
	GraceRefused                bool          // some was asked for, and the relay allows none
	Frames                      int64
	Bytes                       units.Bytes
	Failovers                   int
	// Refusal is why the last offer failed, until one succeeds. After
	// session.Denied the viewer has given up.
	Refusal *session.Refusal
}

// Viewer is a session.Machine.
type Viewer struct {
	// Small is set by a wall for its small pictures: see [control.Wish]. It counts from the next Limit.
	Small bool

	config Config
	shell  session.Shell
	lines  *failover.Lines
	stats  Stats

	gate      *playout.Gate
	playout   *playout.Session // of the active line; nil once the viewer is leaving it
	videoAt   units.Instant    // when the active line last brought video, or was activated
	bestSince units.Instant    // when the relay last gave another reason than Best

	epoch     control.Epoch
	lease     lease
	proof     proof
	proofAt   units.Instant // when next to repeat an activation
	offered   units.Instant // since when a standby has had the camera that the active relay lacks
	statusAt  units.Instant // when next it may ask about a late source
	wish      wish
	now       units.Instant // of the last Advance
	handover  *handover
	aside     *aside // nil unless another Viewer has its turn
	remnant   remnant
	transit   transit
	senders   publishers
	subflows  subflows
	auto      autoDelay
	inherited inheritance

	excuseUntil units.Instant
	unshownAt   units.Instant // when Deliver last turned a frame down
}

// New returns a viewer that connects at its first Advance.
func New(c Config, shell session.Shell) *Viewer {
	request := session.Request{Role: session.Watch, Camera: c.Camera, Steered: true}
	dialer, _ := shell.(session.SubflowDialer)
	v := &Viewer{
		config: c, shell: shell, subflows: subflows{shell: dialer}, lines: failover.New(request, c.Relays, shell, c.Rand),
		stats: Stats{Camera: c.Camera, Layer: media.NoLayer, Why: control.Starting},
	}
	v.lines.Grace, v.lines.Report = media.GraceFor(c.Delay), v.appendReport
	v.renewGate()
	if c.Scatter {
		v.lines.Scatter()
	}
	return v
}

// Hop leaves the camera being watched for another. Call Advance after it.
func (v *Viewer) Hop(now units.Instant, camera string) {
	v.abandonHandover(now)
	v.sayFarewell()
	v.lines.Retarget(camera)
	v.lines.Hopped(now, v.lines)
	v.proof.hop(now)
	v.transit = transit{}
	v.renewGate()
	v.stats.Camera, v.stats.Layer, v.stats.Why = camera, media.NoLayer, control.Starting
	v.stats.Origin, v.senders = media.Origin{}, publishers{}
}

// renewGate starts afresh. What was captured before the last frame was shown may be older than that, and is refused.
func (v *Viewer) renewGate() { v.gate = playout.NewGate(v.config.Lead, v.lines.Grace, v.proof.last) }

// Succeed makes a new viewer go on from one that has just been closed, as if that
// had hopped: it need not find out again what their link carries.
func (v *Viewer) Succeed(old *Viewer) {
	v.proof = old.proof
	v.renewGate()
	v.lines.Hopped(old.now, old.lines)
	v.proof.hop(old.now)
}

// Learn adds relays to those of its Config.
func (v *Viewer) Learn(relays []session.Address) { v.lines.Learn(relays) }

// Close ends all sessions, for good.
func (v *Viewer) Close() {
	v.playout, v.handover, v.gate = nil, nil, new(playout.Gate)
	v.lines.Close()
}

// Stats returns how watching is going.
func (v *Viewer) Stats() Stats {
	stats := v.stats
	stats.Replaced, stats.Frozen = v.now < v.senders.announceUntil, v.proof.frozen(v.now)
	if stats.Grace = v.gate.Grace(); stats.Why == control.Best && stats.Layer == media.NoLayer && v.now.Sub(v.bestSince) < media.Deadline+stats.Grace {
		stats.Why = control.Starting // the first frame is on its way
	} else if stats.Why == control.Best && stats.Frozen {
		stats.Why = control.Undelivered
	}
	stats.Refusal, stats.GraceRefused = v.lines.Refusal(), v.gate.Refused(v.now)
	if l := v.lines.Active; l != nil {
		stats.Relay, stats.Session, stats.RTT, stats.Answering = l.Relay, l.Session, l.RTT(), l.Answering(v.now)
		stats.Rival = v.senders.rival(stats.Origin.Run)
	}
	if l := v.lines.Standby(); l != nil {
		stats.Standby, stats.StandbyAnswering = l.Relay, l.Fresh(v.now)
		if v.lines.Active == nil { // a dead relay's line may stand before one that answers
			stats.StandbyAnswering = v.lines.Spare(func(l *failover.Line) bool { return l.Fresh(v.now) }) != nil
		}
	}
	return stats
}

// Informant returns a relay that may know of more than it has named, or "".
func (v *Viewer) Informant() session.Address { return v.lines.Informant() }

// Enlist takes all the cluster's relays.
func (v *Viewer) Enlist(relays []session.Address) { v.lines.Enlist(relays) }

// Opened implements session.Machine.
func (v *Viewer) Opened(now units.Instant, id session.ID, terms session.Terms) {
	v.lines.Opened(now, id, terms)
}

// Closed implements session.Machine.
func (v *Viewer) Closed(now units.Instant, id session.ID, why session.Refusal) {
	if l := v.lines.Active; l != nil && l.Session == id {
		// The relay may not know of a break at this end. And a WebSocket's end is never its word: a firewall
		// may have reset it, or a kernel that met a new address and goes on sending to the old.
		if why.Reason != session.Ended || l.Terms.WebSocket {
			v.lease.pledged = 0
			v.remnant.add(now, v.lease)
		}
		v.leave()
	}
	if v.handover != nil && v.handover.heir.Session == id {
		v.handover = nil
	}
	v.lines.Closed(now, id, why)
}

// Receive implements session.Machine.
func (v *Viewer) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	l := v.lines.Line(id)
	if l == nil {
		return
	}
	kind, body, isControl := control.Parse(datagram)
	isRTP := !wire.IsRTCP(datagram)
	newPong := isControl && v.lines.Receive(now, l, kind, body)
	if kind == control.KindNames { // on any line, since they come before the Pong that ends a handover
		v.senders.hearNames(body)
	}
	if h := v.handover; h != nil && l == h.heir {
		h.ready = h.ready || kind == control.KindHandover
		if started := isRTP || newPong && l.Pong.Epoch == h.Epoch; started && v.aside == nil {
			v.completeHandover(now)
		}
	}
	if l != v.lines.Active {
		if kind == control.KindRollCall {
			v.lines.Send(l, kind, control.Query{})
		}
		return
	}
	switch {
	case newPong:
		v.senders.hearPong(datagram)
		v.pong(now, l)
		v.askAboutSource(now, l)
	case v.playout == nil:
	case isRTP:
		v.lease.extend(now)
		if !wire.IsPadded(datagram) { // a relay goes on probing when it has no video
			v.videoAt = now
			v.proof.video(now)
		}
	case kind == control.KindStatus:
		if source, err := control.ParseSource(body); err == nil {
			v.stats.Source = source
		}
	case kind == control.KindRelease:
		v.hearRelease(body)
	case kind == control.KindSubflows:
		v.subflows.hear(l, body)
	case kind == control.KindProof:
		if proof, err := control.ParseProof(body); err == nil {
			v.proof.hear(now, proof)
		}
	}
	if v.playout != nil {
		v.playout.Receive(now, arrived, datagram)
	}
}

// askAboutSource asks for the Status once a second while the relay blames the camera.
func (v *Viewer) askAboutSource(now units.Instant, l *failover.Line) {
	if l.Pong.Why != control.LateSource {
		v.stats.Source = nil
	} else if now >= v.statusAt {
		v.statusAt = now.Add(time.Second)
		v.AskForStatus()
	}
}

// Advance implements session.Machine.
func (v *Viewer) Advance(now units.Instant) units.Instant {
	v.now = now
	v.proof.lapse(now)
	v.chooseDelay(now)
	v.lines.StartOn(v.proof.message().Layer)
	next := units.Never
	if v.playout != nil {
		// A relay's own lateness passes for a jam, which then ends for all its viewers at once. A crowded one could not bear their reports.
		v.playout.Sparing = v.lines.Jammed(now) || v.playout.Sparing && v.lines.Active.Route.Crowded
		v.playout.Quiet = v.lines.Active.Grant.Quiet != 0
		next = v.playout.Advance(now)
	}
	next = min(next, v.gate.Advance(now), v.steer(now), v.repeatWish(now), v.claimInheritance(now))
	if l := v.lines.Active; l != nil {
		l.Grant.WayBack = v.gate.WayBack(now) // a new relay must know how much time its frames have
		l.Grant.Urgent = v.gate.Urgent()
	}
	return min(next, v.lines.Advance(now))
}

// play starts taking video from the active line.
func (v *Viewer) play(now units.Instant) {
	l := v.lines.Active
	from := Source{Camera: v.stats.Camera, Relay: l.Relay, Session: l.Session}
	v.videoAt, v.proof.activated, v.proof.lowest = now, now, media.Base
	shown := false
	var playing *playout.Session
	playing = playout.New(now, playout.Config{
		Session: l.Session, Terms: l.Terms, Out: v.feedbackOn(l), Gate: v.gate, ReportsPerSecond: v.config.ReportsPerSecond,
		Deliver: func(now units.Instant, frame media.Frame) bool {
			switch {
			case frame.Grace > 0: // it crossed the link long ago, and to refuse it would throw away all that has since
			case v.proof.needsKeyframe(now, frame):
				return false
			case playing.Unnamed() && v.stats.Layer != media.NoLayer && v.proof.doubts(now, frame, !shown):
				return false // the next keyframe comes with Pongs of its own
			case !v.proof.allows(now, frame, !shown):
				v.lines.Send(l, control.KindProof, control.Proof{Layer: v.proof.proven, Refused: true})
				return false
			}
			frame.Origin.Name = v.senders.of(frame.Origin.Run).Publisher
			if !v.config.Deliver(now, frame, from) {
				v.unshownAt = now
				return false
			}
			v.proof.delivered(now, frame, !shown && v.stats.Layer != media.NoLayer)
			v.senders.delivered(now, frame.Origin.Run)
			shown = true
			v.stats.Layer, v.stats.Origin = frame.Layer, frame.Origin
			v.stats.Frames++
			v.stats.Bytes += units.Bytes(len(frame.Data))
			return true
		},
	})
	v.playout = playing
}
