package relay

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// threeLoops is a relay whose loops take turns on one goroutine, and of which one may have lost its core within a call.
type threeLoops struct {
	loops   []*Relay
	now     units.Instant
	posted  []func()
	holds   []int // of each loop, by the others
	stopped int
}

func newThreeLoops() *threeLoops {
	l := &threeLoops{now: units.Instant(time.Hour), holds: make([]int, 3), stopped: -1}
	first := New(l.now, Config{
		Address: "http://a", Rand: rand.New(rand.NewPCG(1, 1)), LetGo: func(int) {},
		Post: func(_ int, f func(units.Instant)) { l.posted = append(l.posted, func() { f(l.now) }) },
		Hold: func(loop int, _ bool) (units.Instant, bool) {
			l.holds[loop]++
			return l.now, loop != l.stopped
		},
	}, nil, deafBus{})
	l.loops = []*Relay{first, first.AddLoop(Loop{Rand: rand.New(rand.NewPCG(2, 2))}), first.AddLoop(Loop{Rand: rand.New(rand.NewPCG(3, 3))})}
	return l
}

// watched returns a camera on one loop, whose viewer stands by on another or the same.
func (l *threeLoops) watched(name string, home, viewers int) *camera {
	c := l.loops[home].camera(l.now, name)
	c.enter(l.now, l.loops[viewers])
	return c
}

func (l *threeLoops) run(d time.Duration) {
	l.loops[0].several = true
	for end := l.now.Add(d); l.now < end; l.now = l.now.Add(time.Millisecond) {
		for ; len(l.posted) > 0; l.posted = l.posted[1:] {
			l.posted[0]()
		}
		for i, r := range l.loops {
			if i == l.stopped {
				continue
			}
			if r.Advance(l.now); r.ControlDue() <= l.now {
				r.Control(l.now, nil)
			}
		}
	}
}

func (l *threeLoops) isReviewed(c *camera) bool { return l.now.Sub(c.reviewAt) < reviewEvery }

func TestReviewsBeatsAndHealthHoldNoOtherLoop(t *testing.T) {
	l := newThreeLoops()
	cameras := []*camera{l.watched("one", 0, 0), l.watched("two", 1, 1), l.watched("three", 2, 2)}
	l.run(5 * time.Second)
	if !slices.Equal(l.holds, []int{0, 0, 0}) {
		t.Errorf("the loops were held %v times", l.holds)
	}
	for _, c := range cameras {
		if !l.isReviewed(c) {
			t.Errorf("camera %s is not being reviewed", c.name)
		}
	}
}

func TestWorkThatNeedsAStoppedLoopHoldsUpNoOther(t *testing.T) {
	l := newThreeLoops()
	spread, local := l.watched("spread", 1, 2), l.watched("local", 1, 1)
	l.stopped = 2
	l.run(5 * time.Second)
	if l.isReviewed(spread) || !l.isReviewed(local) || l.holds[0] != 0 {
		t.Errorf("reviewed: the camera with a viewer on it %v, and the other %v; the first loop was held %d times", l.isReviewed(spread), l.isReviewed(local), l.holds[0])
	}
	if waiting := len(l.loops[1].waiting.calls); waiting > 2 {
		t.Errorf("%d calls have piled up", waiting)
	}
	l.stopped = -1
	if l.run(10 * time.Millisecond); !l.isReviewed(spread) {
		t.Error("the review did not follow once the loop was back")
	}
}

func TestAHeldSeatIsGivenUpOnlyInControl(t *testing.T) {
	l := newThreeLoops()
	r := l.loops[1]
	w := r.newWatcher(l.now, r.camera(l.now, "one"), 1, session.Request{Role: session.Watch})
	w.held, w.openedAt, r.several = true, l.now, true
	l.now = l.now.Add(heldFor)
	if w.run(l.now); r.seats.taken != 1 {
		t.Fatal("the machine's seats were written while other loops ran")
	}
	if r.Control(l.now, nil); r.seats.taken != 0 {
		t.Error("the seat was never given up")
	}
}
