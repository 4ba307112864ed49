package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/agenda"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Upstream stands for the whole cluster, in the Link of an edge's relay.
const Upstream session.Address = "upstream"

const (
	// epochsEach of the camera's own epochs are set aside for its uplink's moves. So when the camera
	// goes to the edge's other relay, the cluster sees that one's epoch as the later.
	epochsEach = 1 << 10
	// deniedFor is how long a camera that the cluster has refused is not offered again. The edge's token may be replaced.
	deniedFor = 5 * time.Second
	// heldEvery is how often an uplink that only stands by looks at its session.
	heldEvery = time.Second
	// inTouchFor outlasts the time between two of the cluster's Pings.
	inTouchFor = 700 * time.Millisecond
)

// uplink publishes a camera of an edge to the cluster, with a standby, as the camera itself would.
// The edge's relay on which the camera stands by has one too, which keeps a session open for the day that it comes.
// Each session is a downstream, and so is woken, asked for its demand and given turns on the link as a pull is.
type uplink struct {
	agenda.Task
	camera     *camera
	publisher  *publisher.Publisher
	run        control.Run
	began      units.Instant // the camera's publisher
	madeAt     units.Instant
	inVainFrom units.Instant // when it was made, or last in touch or refused
	awaiting   bool          // the camera is being handed over to this relay
	epoch      control.Epoch // the camera's here; Standby until it is released
	noWorseAt  units.Instant // when it last reached the cluster as well as the camera's standby does
	answeredAt units.Instant // when the cluster last showed that it hears this end
	now        units.Instant // of the call to the publisher that is under way
}

// reviewUplink keeps one for the run that has the camera's name here, or that stands by here.
func (c *camera) reviewUplink(now units.Instant) {
	if !c.r.isEdge() || c.reviewStandIn(now) {
		return
	}
	s, run := c.forwardable(now)
	sending := s != nil && s == c.publisher() && now.Sub(s.heard) < goneAfter
	if u := c.uplink; u != nil && (u.run != run || u.released() && (!sending || u.epoch != s.epoch) || u.denied() && now.Sub(u.madeAt) > deniedFor) {
		c.closeUplink()
	}
	if run == 0 {
		return
	}
	if c.uplink == nil {
		c.uplink = c.newUplink(now, run, s.began, s.ingest.Codec(), s.ingest.EitherCodec())
	}
	if u := c.uplink; sending && !u.released() && control.Run(c.video.Timeline) == run {
		u.release(now, s.epoch)
	}
	c.uplink.enlistOthers(now)
	c.uplink.reviewReach(now, s)
}

// enlistOthers gives an uplink that does not reach the cluster more relays to try.
func (u *uplink) enlistOthers(now units.Instant) {
	if u.inTouch(now) || !u.released() || u.denied() {
		u.inVainFrom = now
	}
	edge := &u.camera.r.config.Edge
	if others := append(edge.substitutes(), edge.spares(u.camera.name, now.Sub(u.inVainFrom))...); len(others) > 0 && !u.inTouch(now) {
		u.publisher.Enlist(others)
	}
}

// release has it start, given the camera's epoch here.
func (u *uplink) release(now units.Instant, epoch control.Epoch) {
	u.epoch = epoch
	u.publisher.Release(now, min(epoch-1, control.Farewell/epochsEach-1)*epochsEach)
	u.wake(now)
}

// heardAt returns when the cluster was last heard on any of its sessions, or zero.
func (u *uplink) heardAt() (at units.Instant) {
	for _, d := range u.camera.downstreams {
		if d.uplink == u {
			at = max(at, d.heard)
		}
	}
	return at
}

func (u *uplink) inTouch(now units.Instant) bool {
	return u != nil && now.Sub(u.heardAt()) < inTouchFor
}

// reviewReach brings the camera to the edge's other relay, if only that one can reach the cluster.
func (u *uplink) reviewReach(now units.Instant, s *source) {
	c := u.camera
	partner := c.r.edgeLink.peers[s.partner]
	partnerHeard := now.Sub(partner.at) < dryAfter
	if u.inTouch(now) || !partnerHeard || !partner.InTouch {
		u.noWorseAt = max(u.noWorseAt, now)
	}
	was := u.awaiting
	if u.awaiting = s.standsBy(now) && (c.moving(now) || c.r.cluster.LastLoad(s.partner).Draining && partnerHeard); u.awaiting {
		c.soughtUntil = max(c.soughtUntil, now.Add(linger))
	}
	switch {
	case u.awaiting && !was:
		u.wake(now)
	case !u.released() && u.inTouch(now) && !partnerHeard && s.standsBy(now): // see plead
		c.calledUntil, c.soughtUntil = now.Add(dryAfter), max(c.soughtUntil, now.Add(dryAfter))
	case u.released() && now.Sub(u.noWorseAt) > dryAfter && c.local(now) && c.move.to == "" && !c.departing() && now >= c.move.restUntil:
		c.moveTo(now, s.partner)
	}
}

// forwardable returns the source whose video the cluster should get from this relay, now or after a failover.
func (c *camera) forwardable(now units.Instant) (*source, control.Run) {
	// What is pulled, from the edge's other relay or from the cluster itself, must not go up again.
	handedOver := c.departing() && c.direct(now) != nil
	if s := c.publisher(); s != nil && !handedOver && (!c.flowing(now) || now.Sub(s.videoAt) < c.dryAfter()) && !s.ingest.Displaced() && !c.forsaken(now) {
		if s.steered {
			return s, s.run
		}
		return s, control.Run(s.ingest.Timeline())
	}
	for _, s := range c.sources {
		if s.standsBy(now) {
			return s, s.run
		}
	}
	return nil, 0
}

func (c *camera) newUplink(now units.Instant, run control.Run, began units.Instant, codec media.Codec, eitherCodec bool) *uplink {
	r := c.r
	u := &uplink{camera: c, run: run, began: began, madeAt: now, inVainFrom: now, noWorseAt: now.Add(dialTimeout)}
	u.publisher = publisher.Forward(publisher.Forwarding{
		Camera: c.name, Codec: codec, EitherCodec: eitherCodec, Run: uint32(run), Video: &c.video,
		Relays: r.config.Edge.gates(c.name), Lateness: r.config.Lateness, Rand: r.config.Rand,
	}, u)
	u.Run, u.Note = u.advance, c
	r.agenda.Set(&u.Task, now)
	return u
}

func (c *camera) closeUplink() {
	if u := c.uplink; u != nil {
		c.uplink = nil
		c.r.agenda.End(&u.Task)
		for _, d := range c.downstreams {
			if d.uplink == u {
				c.r.condemn(d.id)
			}
		}
	}
}

func (u *uplink) denied() bool {
	refusal := u.publisher.Stats().Refusal
	return refusal != nil && refusal.Reason == session.Denied
}

func (u *uplink) advance(now units.Instant) units.Instant {
	next := units.Never
	if u.now = now; !u.camera.r.config.Guard.Try(0, func() { next = u.publisher.Advance(now) }) {
		u.camera.closeUplink()
	} else if u.resting() {
		return now.Add(heldEvery)
	}
	return next
}

// resting reports whether it has the session that it needs to stand by. A publisher with none active would ping in a hurry.
func (u *uplink) resting() bool {
	return !u.released() && !u.awaiting && u.publisher.Stats().Standby != ""
}

func (u *uplink) released() bool { return u.epoch != control.Standby }

// awaited returns the layers to pull of a camera that is being handed over to this relay, so that the cluster gets them without a break.
func (u *uplink) awaited() (layers media.LayerSet) {
	if u == nil || !u.awaiting {
		return 0
	}
	for _, d := range u.camera.downstreams {
		if d.uplink == u && d.sender != nil {
			layers |= d.sender.Wanted()
		}
	}
	return layers
}

func (u *uplink) wake(now units.Instant) { u.camera.r.agenda.Set(&u.Task, now) }

func (u *uplink) opened(now units.Instant, id session.ID, terms session.Terms) *upload.Sender {
	u.publisher.Opened(now, id, terms)
	u.wake(now)
	return u.publisher.Sender(id)
}

func (u *uplink) receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	u.publisher.Receive(now, arrived, id, datagram)
	switch kind, body, _ := control.Parse(datagram); kind {
	case control.KindPong, control.KindRoute:
		if kind == control.KindPong {
			u.answeredAt = now
		}
		if !u.resting() {
			u.wake(now)
		}
	case control.KindStill: // the cluster then serves a keyframe
		if ask, ok := decode[still.Ask](u.camera.r, body); ok {
			u.camera.r.send(id, control.KindStill, still.Refusal{Ticket: ask.Ticket, Reason: still.Declined})
		}
	}
}

// end tells a party that its session is over. Only an uplink needs to know why.
func end(now units.Instant, p party, why session.Refusal) {
	p.ended(now)
	if d, ok := p.(*downstream); ok && d.uplink != nil && !d.uplink.Ended() {
		d.uplink.publisher.Closed(now, d.id, why)
		d.uplink.wake(now)
	}
}

// Dial implements session.Shell.
func (u *uplink) Dial(relay session.Address, request session.Request) session.ID {
	r := u.camera.r
	request.Edge, request.Age = r.config.Edge.Name, u.now.Sub(u.began)
	d := newDownstream(u.camera, r.shell.Dial(relay, request), "")
	d.uplink, d.need = u, control.Need{From: Upstream, Playing: ^media.LayerSet(0)}
	r.carry(d.id, d)
	return d.id
}

// Send implements session.Shell.
func (u *uplink) Send(id session.ID, head, body []byte) { u.camera.r.shell.Send(id, head, body) }

// Stalled implements session.Shell.
func (u *uplink) Stalled(id session.ID) time.Duration { return u.camera.r.shell.Stalled(id) }

// Close implements session.Shell. The session ends after this turn, so that the publisher is not called from within its own call.
func (u *uplink) Close(id session.ID) { u.camera.r.condemn(id) }
