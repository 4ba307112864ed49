package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// markers notes what the feed sends, for a player that reports only after a marker, as GStreamer does.
type markers struct {
	*rig
	marked bool
	video  wire.Packet // the newest
}

func (m *markers) Send(id session.ID, head, body []byte) {
	var p wire.Packet
	if p.Parse(append(head[:len(head):len(head)], body...), m.Terms.Extensions) == nil {
		if m.marked = m.marked || p.Marker; len(body) > 0 {
			m.video = p
		} else if p.Marker && p.SSRC == videoSSRC && p.Timestamp == m.video.Timestamp {
			m.t.Fatal("padding seems to complete a frame")
		}
	}
	m.rig.Send(id, head, body)
}

func TestAPlayerThatReportsOnlyAtAMarkerIsNotLeftDark(t *testing.T) {
	for name, options := range map[string][]option{"with RTX": nil, "without": {withoutRTX}} {
		r := newRig(t, link(8000*kbps), options...)
		m := &markers{rig: r}
		r.Out, r.framesAreGivenUp = m, true
		r.run(20 * second)
		// A frame is given up halfway, and the player says nothing for long enough to be sent only knocks.
		for r.outsize = 40_000; m.video.Marker || r.outsize != 0; {
			r.run(ms)
		}
		r.mute = true
		r.stall(media.Deadline)
		r.run(2 * second)
		m.marked = false
		for range 2 * second / ms {
			r.mute = !m.marked
			r.run(ms)
		}
		if got := r.watch(second); got.frozen != 0 {
			t.Errorf("%s: saw %+v", name, got)
		}
	}
}

// hoard runs the rig while the player sends its reports in bunches.
func (r *rig) hoard(every, d time.Duration) {
	var held [][]byte
	next := r.now // the first goes at once
	r.forge = func(report []byte) (due [][]byte) {
		if held = append(held, report); r.now >= next {
			due, held, next = held, nil, r.now.Add(every)
		}
		return due
	}
	r.run(d)
}

func TestAPlayerThatHoardsItsFirstReportsDoesNotFreeze(t *testing.T) {
	for _, every := range []time.Duration{300 * ms, 450 * ms, 600 * ms, second} {
		r := newRig(t, link(8000*kbps))
		r.hoard(every, 500*ms)
		if got := r.watch(6 * second); got.frozen != 0 {
			t.Errorf("with reports every %v, saw %+v", every, got)
		}
	}
}

func TestAPlayersSilenceIsBorneOnlyAtFirst(t *testing.T) {
	for every, after := range map[time.Duration]time.Duration{0: 2 * second, 200 * ms: 16 * second} {
		r := newRig(t, link(8000*kbps))
		r.hoard(every, after)
		r.mute = true
		r.run(450 * ms)
		sent := r.Counts.Video
		if r.run(media.Deadline); r.Counts.Video != sent {
			t.Errorf("after %v of reports every %v, video went on into silence", after, every)
		}
	}
}

// GStreamer takes a stop for a loss, and asks again.
func TestAPlayerThatHasLostNothingGetsItsKeyframeWithoutAStop(t *testing.T) {
	r := newRig(t, link(8000*kbps))
	r.run(20 * second)
	r.asked[top] = r.now // so the keyframe is half a second away
	keyframes := r.keyframes
	r.tell(wire.AppendPLI(nil, videoSSRC))
	if got := r.watch(2 * second); !got.steadyOn(top) || r.keyframes != keyframes+1 {
		t.Errorf("saw %+v, and drew %d keyframes", got, r.keyframes-keyframes)
	}
}
