// Package ingest turns one session's packets, from a publisher or from a relay
// nearer the camera, into a media.Camera: in order, repaired, and on one clock.
package ingest

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// reportEvery is how soon a publisher hears that its uplink is filling.
	reportEvery = 40 * time.Millisecond
	// A loss is reported sooner. Any layer's next packet shows it, so this starts
	// the repair of a frame's end before a NACK could.
	lossReportAfter = 5 * time.Millisecond
	// So is a wait this long between two packets of a frame. If the uplink has
	// collapsed, all that is sent before the news must drain through what is left.
	stretched = 12 * time.Millisecond
	tailWait  = 50 * time.Millisecond
	// A lost repair freezes every viewer of the layer if it takes a second round
	// trip to notice. So on a long path the request is repeated sooner than that.
	minRetry, maxRetry = 15 * time.Millisecond, 50 * time.Millisecond
	// quiet is the silence after which a layer is no longer worth a keyframe.
	quiet = time.Second
)

// Config is what a Session is made from.
type Config struct {
	Session session.ID
	Terms   session.Terms
	// Steered says that the sender speaks the control protocol, as Steadycast's
	// publishers and relays do.
	Steered bool
	// Publisher is the name in a publisher's token. Relayed says that the sender is a relay, whose word is taken if there is none.
	Publisher string
	Relayed   bool
	Out       session.Sender
	Rand      *rand.Rand
	Counts    *Counts // shared by all of a relay's sessions
}

// Counts is what sessions have taken in, and what they have dropped and why.
type Counts struct {
	Packets int64
	Bytes   units.Bytes
	// Repaired packets filled a hole. Lost ones were given up.
	Repaired, Lost int64
	// The reasons for a drop.
	Malformed, UnknownStream, Duplicate, Undecodable, Overflow int64
}

// Session is the receiving end of one Publish or Pull session.
type Session struct {
	Config
	streams []stream
	// Exactly one of these is set: a sender either tells of its clock and its
	// layers, or they are worked out from its packets.
	steered *steered
	foreign *foreign

	// What is known of the video, once described is set.
	described bool
	codec     media.Codec
	timeline  uint32
	time      control.Timekeeper
	trips     units.Least // the round trips to a steered sender
	ages      units.Least // of its frames as they come, if those are long
	timelyAt  units.Instant

	camera  *media.Camera
	claimed bool // the camera has been put on this session's timeline
	guest   bool // it may not put the camera on another
	grown   media.LayerSet
	unfit   string

	arrivals wire.Recorder
	reported units.Instant
	reportAt units.Instant
	midFrame units.Instant // when the last packet came, unless it ended a frame
	recorded int64         // packets, in all
	gaps     int64         // times that one came and some before it had not
	reportOn uint32        // any SSRC of the sender's
	datagram []byte
}

// New returns the receiving end of a session that has just opened. It keeps
// the sender's clock from the start, but writes nothing until Attach.
func New(now units.Instant, c Config) *Session {
	s := &Session{Config: c, streams: newStreams(c.Terms.Streams, c.Steered)}
	if c.Steered {
		s.steered = &steered{opened: now}
	} else {
		s.foreign = &foreign{epoch: now, trip: trip{handshake: c.Terms.RoundTrip}}
	}
	return s
}

// Attach makes the session write to camera, or with nil stop writing. Call
// Advance after it.
//
// Several sessions may write one camera, as in a handover: each packet is taken
// from whichever has it first. But a session on another timeline empties the
// camera and makes it its own, and the others then write nothing until they
// are attached again.
func (s *Session) Attach(camera *media.Camera) { s.camera, s.claimed = camera, false }

// Defer says whether another session has the last word on the camera's timeline.
// While one has, this session writes only if it is on that timeline too.
func (s *Session) Defer(to bool) { s.guest = to }

// Displaced reports whether a session on another timeline has taken the camera from this one.
func (s *Session) Displaced() bool {
	return s.camera != nil && s.claimed && s.camera.Timeline != s.timeline
}

// Receive takes one datagram. It acts on Pong, Ladder and Names, and ignores other
// control messages. Call Advance after it.
func (s *Session) Receive(now, arrived units.Instant, datagram []byte) {
	switch {
	case !wire.IsRTCP(datagram):
		s.notePadding(now)
		if st := s.receiveRTP(arrived, datagram); st != nil && s.writing(now) {
			if st.dated() {
				s.drain(now, st)
			}
			s.noteWaiting(arrived, st)
		}
	case s.Steered:
		s.receiveControl(now, arrived, datagram)
	default:
		s.receiveSenderReports(now, arrived, datagram)
	}
}

// Advance sends what is due, and returns when to call it again.
func (s *Session) Advance(now units.Instant) units.Instant {
	var next units.Instant
	if s.Steered {
		next = min(s.ask(now), s.hurry(now))
	} else {
		next = s.survey(now)
	}

	writing := s.writing(now)
	timing := reorder.Timing{Retry: min(s.time.RTT*5/4+minRetry, maxRetry), Tail: tailWait}
	for i := range s.streams {
		st := &s.streams[i]
		if writing && st.dated() {
			next = min(next, s.drain(now, st))
		} else {
			next = min(next, s.expire(now, st))
		}
		s.send(st.buffer.AppendNACK(s.datagram[:0], now, st.ssrc, timing))
		next = min(next, st.buffer.NACKDue(timing))
	}

	if s.arrivals.Pending() && now >= s.reportAt {
		for s.arrivals.Pending() {
			s.send(s.arrivals.Append(s.datagram[:0], s.reportOn))
		}
		s.reported, s.reportAt = now, now.Add(reportEvery)
	}
	if s.arrivals.Pending() {
		next = min(next, s.reportAt)
	}
	return next
}

// Grown returns the layers whose tracks have grown since it was last called.
// Both Receive and Advance can grow them.
func (s *Session) Grown() media.LayerSet {
	grown := s.grown
	s.grown = 0
	return grown
}

// Broken returns the layers that are arriving but cannot go on without a
// keyframe. Asking for one is the caller's job, since it is rationed.
func (s *Session) Broken(now units.Instant) (broken media.LayerSet) {
	for i := range s.streams {
		if st := &s.streams[i]; st.broken && now.Sub(st.heard) < quiet && !st.buffer.HasEntry() {
			broken = broken.With(st.layer)
		}
	}
	return broken
}

// RequestKeyframe sends one PLI for a layer, after a FIR if its parameter sets are needed too.
func (s *Session) RequestKeyframe(layer media.Layer) {
	for i := range s.streams {
		if st := &s.streams[i]; st.layer == layer && st.ssrc != 0 {
			s.send(wire.AppendPLI(s.askForSets(s.datagram[:0], st), st.ssrc))
			if x := st.stranger; x != nil && x.wanted == 0 {
				x.wanted = st.heard
			}
		}
	}
}

// writing reports whether packets can go into the camera, and claims it for
// this session the first time that they can.
func (s *Session) writing(now units.Instant) bool {
	if s.camera == nil || !s.described {
		return false
	}
	if s.guest && s.camera.Timeline != 0 && s.camera.Timeline != s.timeline {
		return false
	}
	if !s.claimed && s.foreign != nil {
		s.adoptClock(now)
	}
	if !s.time.Known() {
		return false
	}
	if !s.claimed {
		s.claim(now)
	}
	return s.camera.Timeline == s.timeline
}

func (s *Session) claim(now units.Instant) {
	s.claimed = true
	if c := s.camera; c.Timeline != s.timeline || c.Codec != s.codec && !s.Steered {
		c.Timeline, c.Codec = s.timeline, s.codec
		c.Readings = media.Readings{Wanted: c.Readings.Wanted}
		c.Basis, c.Publisher = media.FromArrival, ""
		c.DoubtRival()
		for l := range c.Tracks {
			c.Tracks[l].Clear()
		}
	} else if s.Relayed {
		s.keepTighterBound(now)
	}
	for i := range s.streams {
		s.streams[i].splice = splice{}
	}
	s.camera.Clock, s.camera.Readings.Remote = s.time.Clock, s.Steered
	s.describe()
	if s.Steered {
		s.adoptRungs(now)
		s.passReading()
	} else {
		s.stamped(s.foreign.read(now.Add(-time.Second)))
	}
}

func (s *Session) send(datagram []byte) {
	if s.datagram = datagram; len(datagram) > 0 {
		s.Out.Send(s.Session, datagram, nil)
	}
}
