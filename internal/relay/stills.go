package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/internal/send/upload"
)

const (
	repeatAskEvery = 200 * time.Millisecond
	// A publisher that is heard, and ignores so many asks, does not know the message.
	mostIgnored = 10
)

// StillCall is one request for a still, on the relay that the camera publishes to.
type StillCall struct {
	Camera string
	Ask    still.Ask

	began, askedAt units.Instant
	ignored        int
	reason         still.Reason // the publisher's last
	next           awaited      // by a preview
}

// StillNews is how a StillCall stands. The zero StillNews is none yet.
type StillNews struct {
	Absent   bool // the camera does not publish here
	Replaced bool // the stream that was asked for does not have its name
	Refused  still.Reason
	Keyframe *media.Frame  // the nearest, of a publisher that makes no stills
	Offset   time.Duration // by which that is later than what was asked for
}

// stills is what a camera keeps for them.
type stills struct {
	refusals []still.Refusal // that no call has yet seen
	keyframes
}

// StillOrigin returns the relay to ask for a camera's stills, or "", or on an edge, Upstream.
func (r *Relay) StillOrigin(now units.Instant, camera string) session.Address {
	origin := r.origin(now, camera)
	if c := r.cameras[camera]; r.outside(origin) || r.isEdge() && c != nil && now < c.calledUntil && !c.inEdge(now) {
		return Upstream
	}
	if origin == "" || origin != r.config.Address && r.outOfReach(now, origin) {
		return cmp.Or(r.cluster.Sighted(now, camera), origin)
	}
	return origin
}

// PursueStill is to be called often, until it has news or the publisher's upload has begun.
func (r *Relay) PursueStill(now units.Instant, call *StillCall) StillNews {
	c := r.cameras[call.Camera]
	if c == nil || c.publisher() == nil || c.forsaken(now) {
		return StillNews{Absent: true}
	}
	s := c.publisher()
	if c.video.Timeline == 0 {
		return StillNews{}
	}
	if call.Ask.Run != 0 && call.Ask.Run != c.video.Timeline {
		return StillNews{Replaced: c.replaced(now, s, call.Ask.Run)}
	}
	call.began = cmp.Or(call.began, now)
	c.stills.refusals = slices.DeleteFunc(c.stills.refusals, func(refusal still.Refusal) bool {
		if refusal.Ticket == call.Ask.Ticket {
			call.reason = refusal.Reason
		}
		return refusal.Ticket == call.Ask.Ticket
	})
	switch {
	case call.Ask.Preview:
		return c.nextSmallKeyframe(now, call)
	case !s.steered || call.reason == still.Declined || call.reason == "" && call.ignored > mostIgnored:
		return c.nearestKeyframe(now, call)
	case call.reason != "" && call.reason != still.Making:
		return StillNews{Refused: call.reason}
	case call.askedAt == 0 || now.Sub(call.askedAt) >= repeatAskEvery:
		if s.heard > call.askedAt {
			call.ignored++
		}
		call.began, call.askedAt = now, now
		r.send(s.id, control.KindStill, call.Ask)
	}
	return StillNews{}
}

// FrameAge returns how long ago a frame of a camera that publishes here was captured, or zero if that is not known.
func (m *machine) FrameAge(now units.Instant, camera string, frame still.Frame) time.Duration {
	c := m.cameras[camera]
	if c == nil || c.video.Timeline != frame.Run {
		return 0
	}
	return max(1, now.Sub(c.video.Clock.Captured(now, frame.Timestamp)))
}

// replaced reports whether a run is known to have given way to the publisher here. Or else it may be the later one, on another relay.
func (c *camera) replaced(now units.Instant, s *source, run uint32) bool {
	followed := slices.ContainsFunc(c.shown, func(e observation) bool { return uint32(e.run) == run && e.began < s.began && e.rank <= s.rank })
	location, claimed := c.r.cluster.Locate(c.name)
	nowhereElse := c.r.cluster.HearsAll(now) && !(claimed && c.r.cluster.Current(now, location.Relay)) && !c.r.cluster.Faded(now, c.name)
	return now.Sub(s.heard) < dryAfter && (followed || nowhereElse) && !c.standsInFor(now, s, run)
}

// standsInFor reports whether s is only a spare for a run that is late, or silent with no goodbye, and so may be back.
func (c *camera) standsInFor(now units.Instant, s *source, run uint32) bool {
	main := func(other contender) bool {
		other.withheld = false
		return uint32(other.run) == run && other.laterThan(s.contender)
	}
	return uint32(s.yieldsTo) == run && s.mainSentAt > max(s.mainLeftAt, now.Add(-rememberFor)) ||
		slices.ContainsFunc(c.sources, func(other *source) bool { return main(other.contender) }) ||
		slices.ContainsFunc(c.contenders, func(o observation) bool { return o.sentAt > c.goneBy(now) && main(o.contender) })
}

func (c *camera) hearOfStill(body []byte) {
	const most = 4 * still.AtOnce
	if refusal, ok := decode[still.Refusal](c.r, body); ok {
		c.stills.refusals = append(slices.Delete(c.stills.refusals, 0, len(c.stills.refusals)/most), refusal)
	}
}

// ViewerRoom returns what a viewer's link has to spare, or false if that session is sent no video.
func (m *machine) ViewerRoom(now units.Instant, id session.ID) (scavenge.Room, bool) {
	w, ok := m.parties[id].(*watcher)
	if !ok || w.feed == nil {
		return scavenge.Room{}, false
	}
	return w.feed.Spare(now), true
}

// FirstFrameAge returns how old the first frame is by now that a session has been sent of a camera, or 0 if it has been sent none.
func (m *machine) FirstFrameAge(now units.Instant, id session.ID, camera string) time.Duration {
	w, ok := m.parties[id].(*watcher)
	if !ok || w.feed == nil || w.camera != m.cameras[camera] {
		return 0
	}
	if captured, sent := w.feed.FirstCaptured(); sent {
		return now.Sub(captured)
	}
	return 0
}

// StillGate returns the relay of the cluster that an edge should ask for a still, or "" if any will do. Only one that sends it video can tell what the link has to spare.
// If none sends this relay any, it is one that sends to another of the edge's.
func (m *machine) StillGate(now units.Instant, camera string) session.Address {
	gate := m.ownStillGate(now, camera)
	if gate == "" {
		for _, word := range m.edgeLink.peers {
			gate = max(gate, word.Gate)
		}
	}
	return gate
}

func (m *machine) ownStillGate(now units.Instant, camera string) (gate session.Address) {
	for _, c := range m.cameras {
		switch u := c.flowingFromCluster(now); {
		case u == nil || !c.needed(now):
		case c.name == camera:
			return u.relay
		default: // the same each time, since a change ends the transfer
			gate = max(gate, u.relay)
		}
	}
	return gate
}

// StillLink names the link that a still crosses on its way to another relay: that relay's region, if it is not this one.
func (r *Relay) StillLink(to session.Address) string {
	if !r.zoned() || r.zoneOf(to) == "" || !r.far(to) {
		return ""
	}
	return r.zoneOf(to).Region()
}

// LinkRoom returns what the way to a region has to spare, or to an edge that is named after EdgePrefix. It is false if no video is sent there.
func (r *Relay) LinkRoom(now units.Instant, link string) (room scavenge.Room, carrying bool) {
	var pulls []*upload.Sender
	var sent, told units.Bitrate
	for _, c := range r.cameras {
		for _, d := range c.downstreams {
			if d.sender == nil || d.sender.Layers() == 0 || string(d.need.From) != link && r.StillLink(d.need.From) != link {
				continue
			}
			if pulls, sent = append(pulls, d.sender), sent+d.sender.State(now).Rate; d.need.Link != nil {
				told = max(told, d.need.Link.Rate)
			}
		}
	}
	room = scavenge.Room{Sure: scavenge.Fastest, Most: scavenge.Fastest}
	for _, s := range pulls {
		room = room.Within(s.SpareOfLink(now, max(sent, told)))
	}
	return room, len(pulls) > 0
}
