package ingest

import (
	"errors"
	"slices"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpav1"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph265"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmjpeg"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpvp8"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpvp9"
	"github.com/pion/rtp"
)

// payload is how RTP carries a codec.
type payload struct {
	codec Codec
	sets  []byte // from the SDP
	// unpack returns the bytes that a packet completes, if any.
	unpack func(*rtp.Packet) ([]byte, error)
}

func payloadOf(f format.Format) (payload, error) {
	switch f := f.(type) {
	case *format.H264:
		const stapB, mtap16, mtap24, fuA, fuB = 25, 26, 27, 28, 29
		d, err := f.CreateDecoder()
		unpack := nalUnits(d.Decode, rtph264.ErrMorePacketsNeeded, func(p []byte) (bool, byte) { return p[0]&0x1f == fuA, p[1] })
		return payload{H264, annexB(f.SPS, f.PPS), except(unpack, func(first byte) byte { return first & 0x1f }, stapB, mtap16, mtap24, fuB)}, err
	case *format.H265:
		const fu, paci = 49, 50
		d, err := f.CreateDecoder()
		unpack := nalUnits(d.Decode, rtph265.ErrMorePacketsNeeded, func(p []byte) (bool, byte) { return p[0]>>1&0x3f == fu, p[2] })
		return payload{H265, annexB(f.VPS, f.SPS, f.PPS), except(unpack, func(first byte) byte { return first >> 1 & 0x3f }, paci)}, err
	case *format.AV1:
		d, err := f.CreateDecoder()
		return payload{AV1, nil, patiently(func(p *rtp.Packet) ([]byte, error) {
			units, err := d.Decode(p)
			return joinOBUs(units), err
		}, rtpav1.ErrMorePacketsNeeded)}, err
	case *format.VP8:
		d, err := f.CreateDecoder()
		return payload{VP8, nil, patiently(d.Decode, rtpvp8.ErrMorePacketsNeeded)}, err
	case *format.VP9:
		d, err := f.CreateDecoder()
		return payload{VP9, nil, patiently(d.Decode, rtpvp9.ErrMorePacketsNeeded)}, err
	case *format.MJPEG:
		d, err := f.CreateDecoder()
		return payload{MJPEG, nil, patiently(withRestarts(d.Decode), rtpmjpeg.ErrMorePacketsNeeded)}, err
	case *format.MPEG4Video:
		return payload{MPEG4, f.Config, func(p *rtp.Packet) ([]byte, error) { return p.Payload, nil }}, nil
	case *format.MPEG1Video:
		return payload{MPEG2, nil, afterMPEGHeader}, nil
	}
	return payload{}, Unsupported(f.RTPMap())
}

// patiently takes a library's call for more packets for no error.
func patiently(unpack func(*rtp.Packet) ([]byte, error), more error) func(*rtp.Packet) ([]byte, error) {
	return func(p *rtp.Packet) ([]byte, error) {
		data, err := unpack(p)
		if errors.Is(err, more) {
			return nil, nil
		}
		return data, err
	}
}

var (
	errUnfinished  = errors.New("the last NAL unit lacks its end")
	errInterleaved = errors.New("its type of packet is not read")
	errShort       = errors.New("a header is cut short")
)

// except refuses the types of packet that carry pictures in a way that the library does not read.
func except(unpack func(*rtp.Packet) ([]byte, error), typeOf func(first byte) byte, unread ...byte) func(*rtp.Packet) ([]byte, error) {
	return func(p *rtp.Packet) ([]byte, error) {
		if slices.Contains(unread, typeOf(p.Payload[0])) {
			return nil, errInterleaved
		}
		return unpack(p)
	}
}

// nalUnits unpacks H.264 or H.265. Their fragments show that a unit has lost its first or its last, even if a server has
// numbered the rest without a gap. The library tells only of the first. With errUnfinished, this packet's bytes are still good.
func nalUnits(decode func(*rtp.Packet) ([][]byte, error), more error, fragment func([]byte) (is bool, flags byte)) func(*rtp.Packet) ([]byte, error) {
	const start, end = 0x80, 0x40
	var open bool
	return func(p *rtp.Packet) ([]byte, error) {
		if len(p.Payload) < 3 { // no slice, and no parameter set
			return nil, nil
		}
		is, flags := fragment(p.Payload)
		unfinished := open && (!is || flags&start != 0)
		open = is && flags&end == 0
		marked := *p
		marked.Marker = true // or the library would say where pictures end, which is the assembler's job
		units, err := decode(&marked)
		switch {
		case err != nil && !errors.Is(err, more):
			return nil, err
		case unfinished:
			return annexB(units...), errUnfinished
		}
		return annexB(units...), nil
	}
}

// withRestarts adds JPEG's restart markers (RFC 2435 §3.1.7), which many cameras send and the library refuses.
func withRestarts(decode func(*rtp.Packet) ([]byte, error)) func(*rtp.Packet) ([]byte, error) {
	const kind, header, extra, restarts = 4, 8, 4, 64
	return func(p *rtp.Packet) ([]byte, error) {
		if len(p.Payload) < header+extra || p.Payload[kind]&0xc0 != restarts {
			return decode(p)
		}
		plain := *p
		plain.Payload = slices.Concat(p.Payload[:header], p.Payload[header+extra:])
		plain.Payload[kind] -= restarts
		image, err := decode(&plain)
		if err != nil {
			return nil, err
		}
		return slices.Concat(image[:2], []byte("\xff\xdd\x00\x04"), p.Payload[header:header+2], image[2:]), nil
	}
}

// afterMPEGHeader follows RFC 2250 §3.4.
func afterMPEGHeader(p *rtp.Packet) ([]byte, error) {
	const extended = 0x04
	size := 4
	if p.Payload[0]&extended != 0 {
		size = 8
	}
	if len(p.Payload) < size {
		return nil, errShort
	}
	return p.Payload[size:], nil
}
