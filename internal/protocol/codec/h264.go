package codec

import (
	"bytes"
	"encoding/binary"
	"iter"

	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// NAL unit types (H.264 table 7-1), and those that RTP adds (RFC 6184 §5.2).
const (
	nalSlice = 1
	nalIDR   = 5
	nalSPS   = 7
	nalPPS   = 8
	nalAUD   = 9
	nalSTAPA = 24
	nalFUA   = 28

	nalType     = 0x1f
	nalPriority = 0x60
	fuStart     = 0x80
	fuEnd       = 0x40
	// firstMacroblock is how a slice header begins when first_mb_in_slice is 0.
	firstMacroblock = 0x80
)

var startCode = []byte{0, 0, 0, 1}

// h264Contents is what matters in one payload.
type h264Contents struct {
	sps, pps  []byte
	delimiter bool
	// slice is set if a slice begins here; top if it is its picture's first.
	slice, top, idr bool
}

func inspectH264(payload []byte) (c h264Contents) {
	note := func(kind byte, body []byte) {
		if !c.slice && kind >= nalSlice && kind <= nalIDR && len(body) > 0 {
			c.slice, c.top, c.idr = true, body[0]&firstMacroblock != 0, kind == nalIDR
		}
	}
	if len(payload) > 2 && payload[0]&nalType == nalFUA && payload[1]&fuStart != 0 {
		note(payload[1]&nalType, payload[2:])
	}
	for unit := range wholeUnits(payload) {
		switch kind := unit[0] & nalType; kind {
		case nalSPS:
			c.sps = unit
		case nalPPS:
			c.pps = unit
		case nalAUD:
			c.delimiter = true
		default:
			note(kind, unit[1:])
		}
	}
	return c
}

// wholeUnits yields the NAL units of a payload that is not a fragment.
func wholeUnits(payload []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		switch {
		case len(payload) == 0:
		case payload[0]&nalType < nalSTAPA:
			yield(payload)
		case payload[0]&nalType == nalSTAPA:
			for b := payload[1:]; len(b) > 2; {
				end := 2 + int(binary.BigEndian.Uint16(b))
				if end == 2 || end > len(b) || !yield(b[2:end]) {
					return
				}
				b = b[end:]
			}
		}
	}
}

func joinH264(frame, payload []byte) ([]byte, error) {
	if len(payload) > 2 && payload[0]&nalType == nalFUA {
		if payload[1]&fuStart != 0 {
			frame = append(append(frame, startCode...), payload[0]&^nalType|payload[1]&nalType)
		}
		return append(frame, payload[2:]...), nil
	}
	before := len(frame)
	for unit := range wholeUnits(payload) {
		frame = append(append(frame, startCode...), unit...)
	}
	if len(frame) == before {
		return frame, ErrMalformed
	}
	return frame, nil
}

func (s *Splitter) splitH264(frame []byte, flush func(last bool)) {
	s.units = s.units[:0]
	for unit := range bytes.SplitSeq(frame, startCode[1:]) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			s.units = append(s.units, unit)
		}
	}
	for units := s.units; len(units) > 0; {
		fit := 0
		for size := 1; fit < len(units) && size+2+len(units[fit]) <= wire.MaxPayload-s.Short; fit++ {
			size += 2 + len(units[fit])
		}
		switch {
		case fit > 1:
			s.payload = aggregate(s.payload[:0], units[:fit]...)
			flush(fit == len(units))
		case len(units[0]) <= wire.MaxPayload-s.Short:
			s.payload = append(s.payload[:0], units[0]...)
			flush(len(units) == 1)
		default:
			s.fragment(units[0], len(units) == 1, flush)
		}
		units = units[max(fit, 1):]
	}
}

// aggregate appends a STAP-A.
func aggregate(b []byte, units ...[]byte) []byte {
	header := len(b)
	b = append(b, nalSTAPA)
	for _, unit := range units {
		b[header] = max(b[header], nalSTAPA|unit[0]&nalPriority)
		b = append(binary.BigEndian.AppendUint16(b, uint16(len(unit))), unit...)
	}
	return b
}

// fragment sends one unit as FU-As.
func (s *Splitter) fragment(unit []byte, last bool, flush func(last bool)) {
	for rest, flags := unit[1:], byte(fuStart); len(rest) > 0; flags = 0 {
		n := s.share(len(unit)-1, len(rest), 2)
		if n == len(rest) {
			flags |= fuEnd
		}
		s.payload = append(append(s.payload[:0], unit[0]&^nalType|nalFUA, unit[0]&nalType|flags), rest[:n]...)
		rest = rest[n:]
		flush(last && len(rest) == 0)
	}
}
