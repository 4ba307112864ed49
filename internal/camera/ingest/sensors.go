package ingest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/asticode/go-astits"
)

// otherwiseFor is how long a stream must have brought only something else before it is known to be no sensor's.
const otherwiseFor = 2500 * time.Millisecond

// sensors picks one of a programme's streams of KLV, since each may be of another camera on the same platform.
// As with the video, that is the first that its table lists, by PID, whether or not it speaks.
type sensors map[uint16]sensor

// sensor is a stream that is, or may be, a camera's.
type sensor struct {
	datalink  bool      // it has brought ST 0601
	otherwise time.Time // when it first brought something else
}

// follow takes the programme's table. A stream that is described as something else counts only once it has brought ST 0601.
func (s *sensors) follow(table *astits.PMTData) {
	before := *s
	*s = sensors{}
	for _, stream := range table.ElementaryStreams {
		known, described := before[stream.ElementaryPID], stream.ElementaryStreamDescriptors
		mayBeKLV := known.datalink || len(described) == 0 || slices.ContainsFunc(described, namesKLV)
		if mayBeKLV && carriesData(stream) {
			(*s)[stream.ElementaryPID] = known
		}
	}
}

func carriesData(stream *astits.PMTElementaryStream) bool {
	return stream.StreamType == astits.StreamTypePrivateData || stream.StreamType == astits.StreamTypeMetadata
}

// namesKLV reads a registration descriptor, or a metadata descriptor (ISO/IEC 13818-1 §2.6.60).
func namesKLV(d *astits.Descriptor) bool {
	name := []byte("KLVA")
	if d.Registration != nil {
		return d.Registration.FormatIdentifier == binary.BigEndian.Uint32(name)
	}
	return d.Unknown != nil && bytes.Contains(d.Unknown.Content, name)
}

// hear takes what a stream has brought, and reports whether that is ST 0601 of the first sensor.
func (s sensors) hear(now time.Time, pid uint16, datalink bool) bool {
	heard, listed := s[pid]
	if heard.otherwise.IsZero() && !datalink {
		heard.otherwise = now
	}
	heard.datalink = heard.datalink || datalink
	if listed || datalink {
		s[pid] = heard
	}
	for other, earlier := range s {
		if other < pid && !earlier.ruledOut(now) {
			return false
		}
	}
	return datalink
}

func (s sensor) ruledOut(now time.Time) bool {
	return !s.datalink && !s.otherwise.IsZero() && now.Sub(s.otherwise) >= otherwiseFor
}
