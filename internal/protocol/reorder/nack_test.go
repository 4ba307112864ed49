package reorder

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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

func TestAHoleIsLeftToFillWhereThePathReorders(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule        string
		repair      bool
		after, wait time.Duration
	}{
		{"a packet that was overtaken opens the window, by a quarter more", false, 20 * ms, 25 * ms},
		{"a repair does not", true, 20 * ms, 0},
		{"nor does one without a stream of its own, a round trip after the request", false, 100 * ms, 0},
	} {
		var b Buffer
		timing, filled := Timing{Retry: 120 * ms}, start.Add(tc.after)
		b.Add(Packet{Seq: 0, Entry: true, Arrived: start})
		b.Peek(start, true)
		b.Add(Packet{Seq: 2, Arrived: start})
		b.AppendNACK(nil, start, 1, timing)
		b.Add(Packet{Seq: 1, Repair: tc.repair, Arrived: filled})
		b.Add(Packet{Seq: 4, Arrived: filled})
		if wait := b.NACKDue(timing).Sub(filled); wait != tc.wait {
			t.Errorf("%s: the next is asked for after %v, want %v", tc.rule, wait, tc.wait)
		}
	}
}
