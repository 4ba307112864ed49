package ingest

import (
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// rtpVideo makes units of a video's RTP packets. Each stream of a session may call it from a goroutine of its own.
type rtpVideo struct {
	stream    *Stream
	media     *description.Media // nil if it has no SDP
	kind      uint8              // its payload type
	reporting bool

	mu      sync.Mutex
	numbers numbering
	payload payload
	ts      demuxer // whose assembler serves every other payload too
	klv     rtpKLV
	clock   unwrapper
	count   uint16 // of packets that have been unpacked
	begun   bool
	sender  uint32 // its SSRC
	strayAt uint32 // the timestamp of the last packet that had another type
}

// newRTPVideo takes a format that videoOf would choose.
func (s *Stream) newRTPVideo(f format.Format, reordered int) *rtpVideo {
	v := &rtpVideo{stream: s, kind: f.PayloadType()}
	v.numbers, v.ts.assembler = numbering{room: reordered, pass: v.unpack}, s.assembler()
	v.ts.klv.log = s.config.Telemetry
	v.payload, _ = payloadOf(f) // MPEG-TS has none
	v.ts.setCodec(v.payload.codec, v.payload.sets)
	s.rtp.Store(v)
	return v
}

// take keeps a packet, which may be from the video's stream or from another of its session.
func (v *rtpVideo) take(p *rtp.Packet, ofVideo bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if ofVideo && p.PayloadType == v.kind {
		v.sender = p.SSRC
		v.numbers.take(p)
		return
	}
	v.numbers.account(p.SequenceNumber)
	mayBeVideo := ofVideo && (v.media != nil || p.SSRC == v.sender) // with no SDP, sound may share its port
	if mayBeVideo && p.Timestamp != v.strayAt {
		v.strayAt = p.Timestamp
		v.ts.stray(otherType)
	}
}

// takeFrom is take for a packet of any of a session's streams.
func (v *rtpVideo) takeFrom(m *description.Media, p *rtp.Packet) {
	var err error
	defer func() { // over UDP, and in a pull, this is not the stream's own goroutine
		if err != nil {
			v.stream.Close(err)
		}
	}()
	defer Contain(&err)
	if v.take(p, m == v.media); m != nil && m == v.klv.media {
		v.takeKLV(p)
	}
}

// takeBytes is takeFrom for what may also be a report on the same channel (RFC 5761 §4).
func (v *rtpVideo) takeBytes(packet []byte, m *description.Media) {
	if isRTCP(packet) {
		if report := new(rtcp.SenderReport); v.reporting && report.Unmarshal(packet) == nil { // it comes first in a compound packet
			v.report(m, report)
		}
	} else if p := new(rtp.Packet); p.Unmarshal(packet) == nil && p.Version == 2 {
		v.takeFrom(m, p)
	}
}

// hasType reports whether some bytes are a packet with the video's payload type.
func (v *rtpVideo) hasType(packet []byte) bool {
	var h rtp.Header
	_, err := h.Unmarshal(packet)
	return err == nil && !isRTCP(packet) && h.PayloadType == v.kind
}

func isRTCP(packet []byte) bool { return len(packet) > 1 && packet[1] >= 192 && packet[1] <= 223 }

func (v *rtpVideo) report(m *description.Media, packet rtcp.Packet) {
	r, ok := packet.(*rtcp.SenderReport)
	if !ok {
		return
	}
	switch report := (tap.Report{Arrived: time.Now(), RTP: media.Timestamp(r.RTPTime), Wall: ntp.Decode(r.NTPTime)}); m {
	case v.media:
		v.stream.Link.Note(func(h *tap.Heard) { h.Report = report })
	case v.klv.media:
		v.mu.Lock()
		defer v.mu.Unlock()
		v.klv.report = report
	}
}

func (v *rtpVideo) unpack(p *rtp.Packet, lost bool) {
	if lost {
		v.ts.interrupt()
	}
	if v.payload.unpack == nil {
		v.unpackTS(p)
		return
	}
	v.tie(0)
	var data []byte
	var err error
	if len(p.Payload) > 0 {
		renumbered := *p // the library would take another stream's numbers for a loss
		renumbered.SequenceNumber, v.count = v.count, v.count+1
		data, err = v.payload.unpack(&renumbered)
	}
	a, stamp := &v.ts.assembler, fromTicks(v.clock.unwrap(int64(p.Timestamp), 32))
	if err == errUnfinished {
		a.lose()
	}
	if a.begin(Unit{PTS: stamp, DTS: stamp, NoDTS: true}); err != nil && err != errUnfinished {
		a.lose()
	}
	if err == errInterleaved {
		a.tell(interleaved)
	}
	if a.add(data); p.Marker {
		a.mark()
	}
}

// unpackTS takes MPEG-TS, whose pictures go by the timestamps inside, and its reports by those outside.
func (v *rtpVideo) unpackTS(p *rtp.Packet) {
	v.ts.now = time.Now()
	if err := v.ts.write(p.Payload); err != nil {
		v.stream.Close(err)
	}
	if v.ts.clock.begun {
		v.tie(media.Timestamp(p.Timestamp).Add(-v.ts.unit.PTS))
	}
}

// tie says, once, how the pictures' timestamps and the reports' differ.
func (v *rtpVideo) tie(origin media.Timestamp) {
	if !v.begun && v.reporting {
		v.stream.Link.Note(func(h *tap.Heard) { h.Origin, h.Reporting = origin, true })
	}
	v.begun = true
}
