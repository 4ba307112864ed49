package ingest

import (
	"reflect"
	"slices"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
)

const (
	// senderPatience is how long a sender keeps its port in silence, so that a stray one cannot take it between two pictures.
	senderPatience = 3 * time.Second
	// secondLook is how much longer. After a pause of ours, the kernel may still hold what it has sent.
	secondLook = 100 * time.Millisecond
	// mostUnread is in bytes: over that long at 100 Mbps.
	mostUnread = 40 << 20
	// datagramOverhead is counted for each, so that empty ones are bounded too.
	datagramOverhead = 64
)

// succession finds when the sender to a port has given way to one of another format, and keeps what that has sent meanwhile.
type succession struct {
	format  format.Format // of the present sender's RTP; nil for bare MPEG-TS
	heard   time.Time     // when that sender last was
	overdue time.Time     // when it was first seen to have been silent for too long

	tail    []byte     // of MPEG-TS, whose packets may span datagrams
	last    rtp.Header // with the present payload type
	picture []piece    // the last few with its source and timestamp

	unread  []piece // what others have sent since
	bytes   int
	foreign int     // bytes of those that are not RTP
	rival   *uint32 // the source of those that are video in RTP
}

// take reports whether a datagram may be shown to the present sender's reader, which skips what it does not know.
func (s *succession) take(p piece) bool {
	var h rtp.Header
	_, err := h.Unmarshal(p.data)
	isRTP := err == nil && h.Version == 2
	switch {
	case s.format == nil && s.continuesTS(p.data):
		s.hear(p)
		return true
	case isRTP && isRTCP(p.data):
		if len(s.unread) == 0 {
			return true
		}
	case isRTP:
		if s.continuesRTP(p, h) {
			s.hear(p)
			return true
		}
	default:
		s.foreign += len(p.data)
	}
	s.keep(p)
	// A datagram may begin anywhere in a packet of MPEG-TS, and so pass for RTP.
	return !isRTP || s.format == nil && h.PayloadType != mpegtsInRTP && mayBeMPEGTS(p.data) || s.rival == nil || h.SSRC != *s.rival
}

// contested reports whether another sender waits for the port.
func (s *succession) contested() bool { return s.rival != nil || s.foreign >= sniffedBytes }

// due reports whether the port is now that sender's.
func (s *succession) due(now time.Time) bool {
	if s.overdue.IsZero() && s.contested() && now.Sub(s.heard) >= senderPatience {
		s.overdue = now
	}
	return !s.overdue.IsZero() && now.Sub(s.overdue) >= secondLook
}

func (s *succession) hear(p piece) {
	s.heard, s.overdue = p.arrived, time.Time{}
	s.unread, s.bytes, s.foreign, s.rival = nil, 0, 0, nil
}

func (s *succession) keep(p piece) {
	s.unread, s.bytes = append(s.unread, p), s.bytes+len(p.data)+datagramOverhead
	for s.bytes > mostUnread {
		s.bytes -= len(s.unread[0].data) + datagramOverhead
		s.unread[0], s.unread = piece{}, s.unread[1:]
	}
}

func (s *succession) continuesTS(data []byte) bool {
	s.tail = append(s.tail, data...)
	endsPacket := len(s.tail) > (packetsOfProof-1)*tsPacket && aligned(s.tail[len(s.tail)%tsPacket:], len(s.tail))
	continues := endsPacket || isMPEGTS(s.tail)
	s.tail = slices.Delete(s.tail, 0, max(0, len(s.tail)-(packetsOfProof-1)*tsPacket))
	return continues
}

const mpegtsInRTP = 33 // RFC 3551 §6

// mayBeMPEGTS is for a datagram that is too short to prove it, as the first after a loss may be.
func mayBeMPEGTS(data []byte) bool {
	for at := range min(tsPacket, len(data)-tsPacket) {
		if aligned(data[at:], len(data)) {
			return true
		}
	}
	return false
}

func (s *succession) continuesRTP(p piece, h rtp.Header) bool {
	ofKind := s.format != nil && h.PayloadType == s.format.PayloadType()
	follows := ofKind && h.SSRC == s.last.SSRC
	if ofKind && (!follows || h.Timestamp != s.last.Timestamp) {
		s.picture = nil
	}
	f := staticFormats[h.PayloadType]
	if f == nil {
		f = formatOf(p.data)
	}
	same := ofKind && reflect.TypeOf(f) == reflect.TypeOf(s.format)
	if f != nil && !same && s.rival == nil {
		if s.rival = &h.SSRC; ofKind {
			for _, before := range s.picture {
				s.keep(before)
			}
		}
	}
	if s.rival != nil && h.SSRC == *s.rival && !same {
		return false
	}
	if ofKind {
		s.last, s.picture = h, append(s.picture[max(0, len(s.picture)-beforeSPS):], p)
	}
	return follows
}
