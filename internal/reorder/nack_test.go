package reorder

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

func TestSilenceCountsFromWhenAPacketWasRead(t *testing.T) {
	const arrived = units.Instant(time.Hour)
	woke, timing := arrived.Add(120*time.Millisecond), Timing{Retry: time.Second, Tail: 50 * time.Millisecond}
	var b Buffer
	b.Add(Packet{Entry: true, Arrived: arrived, Expires: units.Never, Payload: []byte("the start of a frame")})
	b.Peek(woke, true)
	b.Pop(woke)
	if due := b.NACKDue(timing).Sub(woke); due != timing.Tail {
		t.Errorf("the rest of the frame is asked for %v after a stall, want %v", due, timing.Tail)
	}
}
