package client

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

const ms = time.Millisecond

// process is a viewer in virtual time, whose dials go unanswered.
type process struct {
	session.Shell
	watchful
	now, due units.Instant
	slept    time.Duration
}

func (*process) Dial(session.Address, session.Request) session.ID { return 1 }
func (*process) Stalled(session.ID) time.Duration                 { return time.Hour }
func (*process) Close(session.ID)                                 {}

func newProcess(show func(Frame)) *process {
	p := &process{now: units.Instant(time.Hour)}
	p.watchful = newWatchful(viewer.Config{Camera: "mast", Relays: []session.Address{"relay"}, Rand: newRand()}, p, &lastWord{
		show: show, now: func() units.Instant { return p.now },
		both: func() (units.Instant, int64) { return p.now, int64(p.now.Add(p.slept)) },
	})
	p.due = p.Advance(p.now)
	return p
}

// wake runs the next turn, so much after it was due.
func (p *process) wake(late time.Duration) {
	p.now = max(p.now, p.due).Add(late)
	p.due = p.Advance(p.now)
}

func (p *process) handsOn(age time.Duration) bool {
	return p.last.deliver(p.now, media.Frame{Captured: p.now.Add(-age)}, viewer.Source{})
}

func TestAStarvedViewerLeavesMoreRoomBeforeTheDeadlineForAWhile(t *testing.T) {
	p := newProcess(func(Frame) {})
	if p.wake(2 * ms); !p.handsOn(395 * ms) {
		t.Error("a viewer whose timers are punctual refused a frame that was in time")
	}
	if p.wake(time.Second); p.handsOn(370*ms) || !p.handsOn(365*ms) {
		t.Error("after a stall, it should hand on frames of up to 366 ms")
	}
	for end := p.now.Add(wary); p.now <= end; {
		p.wake(0)
	}
	if !p.handsOn(395 * ms) {
		t.Error("the stall is never forgotten")
	}
}

func TestAViewerNoticesASleepInWhichItHadNoFrame(t *testing.T) {
	p := newProcess(func(Frame) {})
	p.slept = time.Hour
	if p.handsOn(100 * ms) {
		t.Error("its first frame was dated by a clock from before a sleep, and handed on")
	}
}

// No check is atomic with the call that follows it, so no margin is enough for every stall.
func TestAFrameThatIsHandedOnAfterAStallStatesItsTrueAgeAndIsTheLast(t *testing.T) {
	var p *process
	var stated []time.Duration
	p = newProcess(func(f Frame) { stated = append(stated, p.now.Sub(transport.InstantOf(f.Captured))) })
	stall := 100 * ms
	p.last.now = func() units.Instant {
		defer func() { p.now, stall = p.now.Add(stall), 0 }()
		return p.now
	}
	// The machine passed all three in one turn. The stall comes just after the first one's last check.
	turn := p.now
	for _, age := range []time.Duration{350 * ms, 330 * ms, 301 * ms} {
		p.last.deliver(turn, media.Frame{Captured: turn.Add(-age), Origin: media.Origin{Basis: media.FromCapture}}, viewer.Source{})
	}
	if !slices.Equal(stated, []time.Duration{450 * ms}) {
		t.Errorf("the frames that were handed on state ages of %v, want only the first, which is 450ms old", stated)
	}
}
