// Package upload sends a camera's layers on one session: from a publisher over
// its uplink, or from a relay to another that pulls them.
package upload

import (
	"encoding/json"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

// A Ladder is repeated soon after it has changed, and then ever less often.
const soonest, ladderEvery = 40 * time.Millisecond, time.Second

// Config is what a Sender is made from.
type Config struct {
	Session  session.ID
	Terms    session.Terms
	Out      session.Sender
	Lateness send.Lateness // nil if Out writes at once
}

// Sender is the sending end of one Publish or Pull session.
type Sender struct {
	Config
	camera *media.Camera
	lanes  []lane
	epoch  control.Epoch
	want   uint32         // the Serial of the newest Want
	wanted media.LayerSet // by that
	onward time.Duration  // likewise
	vp8    bool           // likewise
	sent   int64          // packets

	source   *Source // nil for a pull
	pull     pull
	overtime overtime
	governor *governor
	flight   flight
	planned  units.Instant  // when parity last was
	rate     units.Bitrate  // the pace
	offered  units.Bitrate  // by a publisher, if no layer rested
	held     media.LayerSet // by the queue ahead
	exposed  bool           // the loss of the last packet would go unnoticed for long

	answerer control.Answerer
	told     control.Ladder
	names    control.Names
	tellAt   units.Instant
	tellWait time.Duration
	datagram []byte
}

// Publish returns the sender for a publisher's session. It answers Pings at
// once, but sends no video until Start or Continue.
func Publish(c Config, source *Source) *Sender {
	if source.forwarded != nil {
		return forward(c, source)
	}
	s := newSender(c, &source.camera)
	s.source, s.governor = source, &source.governor
	return s
}

func newSender(c Config, camera *media.Camera) *Sender {
	s := &Sender{Config: c, camera: camera}
	s.flight = flight{Link: send.NewLink(&s.Terms, camera, s), session: c.Session, lateness: c.Lateness}
	for l, stream := range c.Terms.Streams[:min(len(c.Terms.Streams), media.MaxLayers)] {
		rtp := send.Stream{ID: uint8(l + 1), SSRC: stream.SSRC, RTX: stream.RTX, Most: remembered, Memory: time.Hour}
		s.lanes = append(s.lanes, lane{Stream: rtp, layer: media.Layer(l), track: &camera.Tracks[l]})
	}
	return s
}

// Start makes a publisher's session carry the video from the next keyframes,
// and state epoch in its Pongs and Ladders. Call Advance after it.
func (s *Sender) Start(now units.Instant, epoch control.Epoch) {
	s.epoch = epoch
	s.flight.restart(now)
	s.governor.interrupt(now)
	s.origin().rest.moved(now)
}

// Continue is Start for a handover. It goes on from where the source's last
// sender stopped, and names the frame before, so that the relay can prove that
// none is missing and needs no keyframe.
func (s *Sender) Continue(now units.Instant, epoch control.Epoch) {
	s.Start(now, epoch)
	for i := range s.lanes[:min(len(s.lanes), s.governor.carried())] {
		if !s.lanes[i].on && (s.source != nil || s.wanted.Has(media.Layer(i))) {
			s.lanes[i].start(&s.origin().sent[i])
		}
	}
}

// AtRest reports whether this is a good moment to Continue elsewhere. A frame that is
// half sent would be sent again, and a backlog leaves the uplink no time for that.
func (s *Sender) AtRest(now units.Instant) bool {
	for i := range s.lanes {
		if p := s.lanes[i].peek(s.oldestUseful(now)); p != nil && !p.First {
			return false
		}
	}
	return s.backlog(now) <= moment
}

// Stop makes a publisher's session a standby again. It still repairs what it sent.
func (s *Sender) Stop() {
	s.epoch = control.Standby
	for i := range s.lanes {
		s.lanes[i].on = false
	}
}

// Receive takes RTCP from the far end. It acts on Ping and Want, and ignores
// other control messages. Call Advance after it.
func (s *Sender) Receive(now units.Instant, datagram []byte) {
	for kind, packet := range wire.Compound(datagram) {
		l := s.laneOf(wire.MediaSSRC(packet))
		switch {
		case kind == wire.KindApp:
			s.receiveControl(now, packet)
		case kind == wire.KindReport && (s.serving() || s.publishing()):
			s.receiveReport(now, packet)
		case kind == wire.KindNACK && l != nil:
			for seq := range wire.NACKed(packet) {
				s.repair(now, l, seq)
			}
		case (kind == wire.KindPLI || kind == wire.KindFIR) && l != nil:
			l.asked = true
		}
	}
}

// Advance sends what is due, and returns when to call it again.
func (s *Sender) Advance(now units.Instant) units.Instant {
	if s.reviewOvertime(now); s.publishing() {
		return s.publish(now)
	}
	if s.serving() {
		return s.serve(now)
	}
	for i := range s.lanes {
		for s.sendNext(now, &s.lanes[i]) > 0 {
		}
	}
	return units.Never
}

// Layers returns the layers being sent, or about to be.
func (s *Sender) Layers() (layers media.LayerSet) {
	for i := range s.lanes {
		if l := &s.lanes[i]; l.on {
			layers = layers.With(l.layer)
		}
	}
	return layers
}

// Keyframes returns the layers on which this end or the far one is waiting for
// a keyframe. A layer stays in it until one comes: rationing is the caller's job.
func (s *Sender) Keyframes() (layers media.LayerSet) {
	for i := range s.lanes {
		// A keyframe made for a layer that cannot be sent would only go stale.
		if l := &s.lanes[i]; l.on && (l.adrift || l.asked) && !s.held.Has(l.layer) {
			layers = layers.With(l.layer)
		}
	}
	return layers
}

// NeedsVP8 reports whether the far end has no H.264, or has a viewer beyond it who has none.
func (s *Sender) NeedsVP8() bool { return s.vp8 || s.Terms.Formats[media.H264].Media == 0 }

// Grace returns the longest that a viewer beyond the far end has.
func (s *Sender) Grace() time.Duration { return s.overtime.wanted }

// Packets returns how many it has sent, control messages aside.
func (s *Sender) Packets() int64 { return s.sent }

// Confirmed returns when the newest packet that the far end has reported was
// sent, or zero. It stands still if either direction is cut.
func (s *Sender) Confirmed() units.Instant { return s.flight.Ledger.Acked() }

func (s *Sender) publishing() bool { return s.source != nil && s.epoch != control.Standby }

func (s *Sender) laneOf(ssrc uint32) *lane {
	for i := range s.lanes {
		if s.lanes[i].SSRC == ssrc {
			return &s.lanes[i]
		}
	}
	return nil
}

func (s *Sender) receiveControl(now units.Instant, packet []byte) {
	switch kind, body, _ := control.Parse(packet); kind {
	case control.KindPing:
		if ping, err := control.ParsePing(body); err == nil {
			pong := s.pong(now, ping.Sent)
			s.answerer.Answer(now, ping, s.camera, &pong)
			s.sendControl(pong.Append(s.datagram[:0]))
		}
	case control.KindWant:
		var want control.Want
		if json.Unmarshal(body, &want) != nil || want.Serial <= s.want {
			return
		}
		s.want, s.wanted, s.onward = want.Serial, want.Layers, time.Duration(want.OnwardMs)*time.Millisecond
		s.vp8 = want.VP8
		s.overtime.wanted = media.GraceFor(media.Deadline + time.Duration(want.GraceMs)*time.Millisecond)
		if s.keepBase(now, &want); s.serving() {
			s.follow(now, &want)
		}
	}
}

func (s *Sender) pong(now units.Instant, echo control.Stamp) control.Pong {
	pong := control.Pong{Sent: control.StampAt(now), Epoch: s.epoch, Echo: echo, Layer: media.NoLayer}
	pong.Describe(now, s.camera)
	return pong
}

// AwaitsReading reports whether Advance must be called when a reading of the camera's clock has come.
func (s *Sender) AwaitsReading() bool { return s.answerer.Waiting() }

// sendDeferred tells the camera's clock to a relay that has waited for it, and returns when to call it again.
func (s *Sender) sendDeferred(now units.Instant) units.Instant {
	if now >= s.answerer.Due(s.camera) {
		pong := s.pong(now, 0)
		s.answerer.Defer(now, &pong)
		s.sendControl(pong.Append(s.datagram[:0]))
	}
	return s.answerer.Due(s.camera)
}

// tell sends the Ladder if it is due, and returns when it next will be.
func (s *Sender) tell(now units.Instant, rungs media.Ladder) units.Instant {
	if !s.camera.Clock.Known() {
		return units.Never
	}
	delay := s.camera.Delay(now)
	if s.source != nil && delay.WorthMending() { // the relay cannot judge frames that it never gets
		delay.Stale = now.Add(-s.source.encoding[media.Base]) < s.oldestUseful(now).Add(s.overtime.grace)
	} else if s.source != nil { // a program need not explain its delay, and may have stopped since
		age := s.source.encoding[media.Base]
		// One that is only just in time to set out leaves none for a keyframe.
		stuck := age > tooOld-lastMoment && s.source.newest.Sub(s.source.sent[media.Base]).Abs() > time.Second && !rungs[media.Base].Resting
		delay.Stale = (stuck || age > tooOld) && s.camera.Clock.Latest(now).Sub(s.source.newest) < age+time.Second
	}
	var title control.Title
	if source := s.origin(); source != nil {
		title = source.Title
	}
	names := control.NamesOf(now, s.camera)
	changed := s.names != names || s.told.Epoch != s.epoch || s.told.Title != title || s.told.Timeline != s.camera.Timeline || s.told.Source.Late() != delay.Late()
	changed = changed || s.told.Late != (s.overtime.grace > 0) || s.told.Codec != s.camera.Codec || s.told.Source.Doubted != delay.Doubted
	for l, rung := range rungs {
		told := s.told.Rungs[l]
		changed = changed || rung.Periodic != told.Periodic
		changed = changed || rung.Live != told.Live || rung.Resting != told.Resting || rung.Withheld != told.Withheld || rung.Earlier != told.Earlier || told.Rate > 0 && rung.Rate > told.Rate.Times(media.Risen)
	}
	if changed {
		s.tellAt, s.tellWait = now, 0
	}
	if now >= s.tellAt {
		s.told = control.Ladder{
			Serial: s.told.Serial + 1, Epoch: s.epoch, Late: s.overtime.grace > 0,
			Codec: s.camera.Codec, Timeline: s.camera.Timeline, Rungs: rungs, Source: delay, Title: title,
		}
		if s.names = names; names != (control.Names{}) {
			s.sendControl(names.Append(s.datagram[:0]))
		}
		s.sendControl(control.AppendJSON(s.datagram[:0], control.KindLadder, s.told))
		s.tellWait = min(max(2*s.tellWait, soonest), ladderEvery)
		s.tellAt = now.Add(s.tellWait)
	}
	return s.tellAt
}

func (s *Sender) sendControl(datagram []byte) {
	s.datagram = datagram
	s.Out.Send(s.Session, datagram, nil)
}
