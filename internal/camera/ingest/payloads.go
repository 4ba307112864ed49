package ingest

import (
	"errors"
	"slices"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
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
		_, err := f.CreateDecoder() // which refuses the modes that are not read
		return payload{H264, annexB(f.SPS, f.PPS), h264InRTP.unpacker()}, err
	case *format.H265:
		_, err := f.CreateDecoder()
		return payload{H265, annexB(f.VPS, f.SPS, f.PPS), h265InRTP.unpacker()}, err
	case *format.AV1:
		return payload{AV1, nil, av1Unpacker()}, nil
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
