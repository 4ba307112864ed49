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
	zero    time.Time     // when its timestamps began, by the picture that the last ping followed
	wait    time.Duration // for the next, unless the link's queue shrinks
}

// ask takes a picture's timestamp, and sends a ping if one is due (§7.1.7). They are few, since a caller need not read them,
// and since one that comes after the caller has closed costs it all that is in its queue.
func (t *rtmpTrip) ask(now time.Time, stamp time.Duration, write func(message.Message) error) {
	const long, soonest, most, jitter = 150 * time.Millisecond, 2 * time.Second, 300, 50 * time.Millisecond
	if t == nil || now.Sub(t.askedAt) < soonest || t.pings == most || t.link.Heard().RoundTrip < long {
		return
	}
	zero := now.Add(-stamp)
	switch grown := zero.Sub(t.zero); {
	case t.pings == 0, grown < -jitter:
		t.wait = soonest
	case grown > long, now.Sub(t.askedAt) < t.wait: // it would time the queue
		return
	default: // only the way back can have got quicker
		t.wait *= 2
	}
	t.pings, t.askedAt, t.zero = t.pings+1, now, zero
	_ = write(&message.UserControlPingRequest{ServerTime: t.pings}) // if it has gone, what it sent is still read
}

// hear takes a message of user control.
func (t *rtmpTrip) hear(now time.Time, body []byte) {
	if t != nil && t.pings > 0 && bytes.Equal(body, binary.BigEndian.AppendUint32([]byte{0, byte(message.UserControlTypePingResponse)}, t.pings)) {
		t.link.NoteRoundTrip(now.Sub(t.askedAt))
	}
}
