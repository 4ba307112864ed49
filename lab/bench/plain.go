package bench

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// Other servers do not speak our control protocol, so they get the least that
// WHIP and WHEP ask of a client.

// plainPublisher sends the top layer alone, which spares a server the other two.
type plainPublisher struct {
	out             session.Sender
	id              session.ID
	terms           *session.Terms // nil until the session opens
	requestKeyframe func(media.Layer)
	splitter        codec.Splitter
	sequence        uint16
	head            []byte
}

func newPlainPublisher(shell session.Shell, relay session.Address, camera string, requestKeyframe func(media.Layer)) *plainPublisher {
	id := shell.Dial(relay, session.Request{Role: session.Publish, Camera: camera, Codec: media.VP8, Layers: 1})
	return &plainPublisher{out: shell, id: id, requestKeyframe: requestKeyframe}
}

func (p *plainPublisher) Opened(_ units.Instant, _ session.ID, terms session.Terms) {
	p.terms = &terms
	p.requestKeyframe(top)
}

func (p *plainPublisher) WriteFrame(_ units.Instant, frame media.Frame) {
	if p.terms == nil || frame.Layer != top {
		return
	}
	p.splitter.Split(frame, func(packet media.Packet) {
		p.sequence++
		p.head = wire.Header{
			PayloadType: p.terms.Formats[media.VP8].Media, SSRC: p.terms.Streams[0].SSRC,
			Seq: p.sequence, TransportSeq: p.sequence, Timestamp: frame.Timestamp, Marker: packet.Last,
		}.Append(p.head[:0], p.terms.Extensions)
		p.out.Send(p.id, p.head, packet.Payload)
	})
}

func (p *plainPublisher) Receive(_, _ units.Instant, _ session.ID, datagram []byte) {
	for kind := range wire.Compound(datagram) {
		if kind == wire.KindPLI || kind == wire.KindFIR {
			p.requestKeyframe(top)
		}
	}
}

func (p *plainPublisher) Closed(units.Instant, session.ID, session.Refusal) {}
func (p *plainPublisher) Advance(units.Instant) units.Instant               { return units.Never }

// plainViewer reports what arrives, as often as our own viewers do.
type plainViewer struct {
	out        session.Sender
	id         session.ID
	extensions session.Extensions
	ssrc       uint32
	arrivals   wire.Recorder
	nextReport units.Instant
	report     []byte
}

func newPlainViewer(shell session.Shell, relay session.Address, camera string) *plainViewer {
	return &plainViewer{out: shell, id: shell.Dial(relay, session.Request{Role: session.Watch, Camera: camera}), nextReport: units.Never}
}

func (v *plainViewer) Opened(now units.Instant, _ session.ID, terms session.Terms) {
	v.extensions, v.nextReport = terms.Extensions, now
}

func (v *plainViewer) Receive(_, arrived units.Instant, _ session.ID, datagram []byte) {
	var p wire.Packet
	if !wire.IsRTCP(datagram) && p.Parse(datagram, v.extensions) == nil && p.HasTransportSeq {
		v.ssrc = p.SSRC
		v.arrivals.Record(p.TransportSeq, arrived)
	}
}

func (v *plainViewer) Advance(now units.Instant) units.Instant {
	if now >= v.nextReport {
		for v.arrivals.Pending() {
			v.report = v.arrivals.Append(v.report[:0], v.ssrc)
			v.out.Send(v.id, v.report, nil)
		}
		v.nextReport = now.Add(time.Second / 20)
	}
	return v.nextReport
}

func (v *plainViewer) Closed(units.Instant, session.ID, session.Refusal) {}
