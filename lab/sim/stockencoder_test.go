package sim

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/upload"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
	"github.com/steadycast/steadycast/lab/vtime"
)

// stockEncoder publishes as plain WHIP does: on one session, with no control messages.
type stockEncoder struct {
	host    *host
	encoder *synthetic.Camera
	source  *upload.Source
	sender  *upload.Sender
	askedAt units.Instant // for a keyframe
}

func (e *stockEncoder) Send(id session.ID, head, body []byte) {
	if _, _, isControl := control.Parse(head); !isControl {
		e.host.Send(id, head, body)
	}
}

func (e *stockEncoder) Opened(now units.Instant, id session.ID, terms session.Terms) {
	e.sender = upload.Publish(upload.Config{Session: id, Terms: terms, Out: e}, e.source)
	e.sender.Start(now, 1)
}

func (e *stockEncoder) Closed(units.Instant, session.ID, session.Refusal) { e.sender = nil }

func (e *stockEncoder) Receive(now, _ units.Instant, _ session.ID, datagram []byte) {
	e.sender.Receive(now, datagram)
}

func (e *stockEncoder) Advance(now units.Instant) units.Instant {
	if e.sender == nil {
		return units.Never
	}
	next := e.sender.Advance(now)
	if e.sender.Keyframes() != 0 && now.Sub(e.askedAt) > 300*time.Millisecond {
		e.askedAt = now
		e.encoder.RequestKeyframe(media.Base)
	}
	return next
}

// arrivals notes when a relay was last handed a packet of each of an encoder's frames.
type arrivals struct {
	session.Server
	relay   *relay
	reached map[uint32]time.Duration // by the encoder's timestamp
}

func (a arrivals) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	var p wire.Packet
	fromEncoder := a.relay.ends[id].peer.kind == scenario.Cameras && !wire.IsRTCP(datagram)
	if fromEncoder && p.Parse(datagram, session.Extensions{}) == nil && p.PayloadType == vp8.Media {
		a.reached[uint32(p.Timestamp)] = a.relay.Now()
	}
	a.Server.Receive(now, arrived, id, datagram)
}

// filmAsStock starts a stock encoder of one layer. It returns when each frame reaches the relay.
func (s *story) filmAsStock(camera int, r *relay) (reached map[uint32]time.Duration) {
	h, spec := s.hosts[camera], &s.scenario.Cameras[camera]
	e := &stockEncoder{host: h, encoder: synthetic.New(spec), source: upload.NewSource(media.VP8, rand.New(rand.NewPCG(spec.Seed, 0)))}
	reached = map[uint32]time.Duration{}
	h.machine, r.machine = e, arrivals{r.process, r, reached}
	s.shootAsStock(camera, r, e.encoder, func(f synthetic.Frame) { e.source.Write(h.now(), f.Frame) })
	return reached
}

// shootAsStock dials the relay once, and hands each of the encoder's frames to write.
func (s *story) shootAsStock(camera int, r *relay, encoder *synthetic.Camera, write func(synthetic.Frame)) {
	h, spec := s.hosts[camera], &s.scenario.Cameras[camera]
	h.Post(h.Island, h.Now(), vtime.Func(func() {
		h.Dial(s.addresses[r.index], session.Request{Role: session.Publish, Camera: spec.Name, Layers: 1, Insist: true})
	}))
	var shutter *vtime.Timer
	shutter = h.Timer(func() {
		shutter.Set(encoder.Advance(h.Now(), func(f synthetic.Frame) {
			s.Capture(f.Capture(camera))
			f.Captured = h.instant(f.At)
			write(f)
			h.touch()
		}))
	})
	shutter.Set(h.Now())
}
