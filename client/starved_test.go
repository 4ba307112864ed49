package client

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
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
func TestAViewerThatLosesItsCoreAfterItsLastCheckHandsOnNoLateFrame(t *testing.T) {
	if testkit.KnownBug(t, `a frame was handed on 450ms old`) {
		return
	}
	var p *process
	var shownAt units.Instant
	p = newProcess(func(Frame) { shownAt = p.now })
	p.last.now = func() units.Instant {
		defer func() { p.now = p.now.Add(100 * ms) }()
		return p.now
	}
	captured := p.now.Add(-350 * ms)
	if p.handsOn(350 * ms); shownAt.Sub(captured) > media.Deadline {
		t.Errorf("a frame was handed on %v old", shownAt.Sub(captured))
	}
}
