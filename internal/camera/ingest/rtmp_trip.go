package ingest

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// rtmpTrip times a caller's link again while its round trip is long, since its handshake may only have been held up.
type rtmpTrip struct {
	link    *tap.Tap
	pings   uint32
	askedAt time.Time
}

// ask sends a ping if one is due (§7.1.7). They are few, since a caller need not read them.
func (t *rtmpTrip) ask(now time.Time, write func(message.Message) error) error {
	const long, every, most = 150 * time.Millisecond, 2 * time.Second, 300
	if t == nil || now.Sub(t.askedAt) < every || t.pings == most || t.link.Heard().RoundTrip < long {
		return nil
	}
	t.pings, t.askedAt = t.pings+1, now
	return write(&message.UserControlPingRequest{ServerTime: t.pings})
}

// hear takes a message of user control.
func (t *rtmpTrip) hear(now time.Time, body []byte) {
	if t != nil && t.pings > 0 && bytes.Equal(body, binary.BigEndian.AppendUint32([]byte{0, byte(message.UserControlTypePingResponse)}, t.pings)) {
		t.link.NoteRoundTrip(now.Sub(t.askedAt))
	}
}
