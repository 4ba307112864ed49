package mesh

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// origin names one run of one Mesh.
type origin uint64

func newOrigin(started units.Instant, self session.Address) origin {
	return origin(digestOf(fmt.Sprintf("%s  %d", self, int64(started))))
}

// stamp names a message. It travels as the first member of the JSON object, which those who read the rest pass over.
type stamp struct {
	origin origin
	number uint32 // counts up, and wraps
}

const (
	stampOpens           = `{"msg":"`
	stampSize, stampText = 12, 16 // in bytes, and in base64
)

func (s stamp) put(object []byte) []byte {
	var raw [stampSize]byte
	binary.BigEndian.PutUint64(raw[:], uint64(s.origin))
	binary.BigEndian.PutUint32(raw[8:], s.number)
	b := append(make([]byte, 0, len(stampOpens)+stampText+1+len(object)), stampOpens...)
	b = append(base64.RawURLEncoding.AppendEncode(b, raw[:]), '"')
	if len(object) > len("{}") {
		b = append(b, ',')
	}
	return append(b, object[1:]...)
}

func stampOf(message []byte) (s stamp, ok bool) {
	var raw [stampSize]byte
	text, ok := bytes.CutPrefix(message, []byte(stampOpens))
	if !ok || len(text) < stampText {
		return s, false
	}
	_, err := base64.RawURLEncoding.Decode(raw[:], text[:stampText])
	return stamp{origin(binary.BigEndian.Uint64(raw[:])), binary.BigEndian.Uint32(raw[8:])}, err == nil
}

// seen is the newest message that one origin is known to have published on a subject.
type seen struct {
	number uint32
	at     units.Instant
}

// An origin is remembered for longer than any copy can wait in a broker.
const rememberFor, mostOrigins = 10 * time.Minute, 1 << 14

// IsNews reports whether a message is to be acted on, and is asked once for each that the broker brings.
// It is not, if it has come already, or if a later one on its subject has from the same relay.
func (m *Mesh) IsNews(now units.Instant, subject string, message []byte) bool {
	s := m.subscriptions[subject]
	stamp, stamped := stampOf(message)
	if s == nil || !stamped {
		return true
	}
	last, known := s.newest[stamp.origin]
	switch {
	case stamp.origin == m.last.origin, known && int32(stamp.number-last.number) <= 0:
		return false
	case s.newest == nil:
		s.newest = map[origin]seen{}
	case !known:
		maps.DeleteFunc(s.newest, func(_ origin, old seen) bool { return now.Sub(old.at) > rememberFor })
		if len(s.newest) == mostOrigins {
			return true
		}
	}
	s.newest[stamp.origin] = seen{stamp.number, now}
	return true
}
