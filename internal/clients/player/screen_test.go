package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// onlooker watches a screen, and counts what it sees happen.
type onlooker struct {
	screen
	now units.Instant
	// stops is how often the picture ceased to move, and spells how often the badge came on.
	stops, spells int
	oldestLive    time.Duration
}

func newOnlooker() *onlooker { return &onlooker{now: units.Instant(time.Hour)} }

func (o *onlooker) wait(d time.Duration) { o.now = o.now.Add(d) }

// show draws frames of some age at an interval.
func (o *onlooker) show(frames int, interval, age time.Duration) {
	for range frames {
		o.wait(interval)
		o.cadence.note(media.Frame{Timestamp: o.cadence.stamp.Add(interval), Keyframe: !o.cadence.begun})
		if o.motion.until != 0 && o.now > o.motion.until {
			o.stops++
		}
		wasLive, captured := o.live(), o.now.Add(-age)
		if o.draw(o.now, int64(o.now)+1, captured, o.now, 0); o.live() {
			o.oldestLive = max(o.oldestLive, o.badge.until.Sub(captured))
			if !wasLive {
				o.spells++
			}
		}
	}
}

func (o *onlooker) live() bool { return o.now <= o.badge.until }

// hitch holds up the video of a viewer whose frames are 250 ms old, as a keyframe does. The frame in hand fills the gap.
func (o *onlooker) hitch() {
	o.wait(90 * ms)
	o.show(1, 30*ms, 340*ms)
	o.wait(10 * ms)
	o.show(1, 30*ms, 350*ms)
}

func TestHowLongAPictureMovesAndIsLiveIfNoFrameFollows(t *testing.T) {
	for _, tc := range []struct {
		rule                        string
		interval, age, moving, live time.Duration
	}{
		{"a young picture has stopped when it has stood for 250 ms", 30 * ms, 50 * ms, 250 * ms, 250 * ms},
		{"an older one, in time for that to be seen before it is late", 30 * ms, 150 * ms, 210 * ms, 210 * ms},
		{"a far one ceases to be live before it has stopped", 30 * ms, 250 * ms, 200 * ms, 110 * ms},
		{"one that would be late between its frames moves, and is never live", 30 * ms, 350 * ms, 200 * ms, 0},
		{"nor is a slow camera's, which moves until its next frame is overdue", 330 * ms, 270 * ms, 495 * ms, 0},
	} {
		o := newOnlooker()
		if o.show(3, tc.interval, tc.age); tc.interval > longestGap {
			o.stops -= 2 // until two intervals have shown its rate, it cannot be told from a camera that has stopped
		}
		o.show(17, tc.interval, tc.age)
		moving, live := o.motion.until.Sub(o.now), max(o.badge.until.Sub(o.now), 0)
		if o.stops != 0 || o.spells > 1 || moving != tc.moving || live != tc.live {
			t.Errorf("%s: after %d stops and %d spells, it moves for %v and is live for %v", tc.rule, o.stops, o.spells, moving, live)
		}
	}
}

func TestNoPictureOfAnOrdinaryCameraIsLivePastItsDeadline(t *testing.T) {
	for age := 20 * ms; age < media.Deadline; age += 5 * ms {
		o := newOnlooker()
		o.show(20, 30*ms, age)
		o.show(1, 300*ms, age) // it skips some frames
		o.show(20, 30*ms, age)
		o.wait(135 * ms)
		if o.show(1, 30*ms, age+135*ms); o.oldestLive > media.Deadline-toMark {
			t.Errorf("with frames %v old, one was live until it was %v", age, o.oldestLive)
		}
	}
}

func TestOneLateFrameAfterAStopDoesNotExcuseANearViewersLatePicture(t *testing.T) {
	o := newOnlooker()
	o.show(20, 30*ms, 80*ms)
	o.wait(time.Second)
	if o.show(1, 30*ms, 315*ms); o.motion.until.Sub(o.now)+315*ms > media.Deadline {
		t.Errorf("it counts as moving until it is %v old", o.motion.until.Sub(o.now)+315*ms)
	}
}

func TestAFarPictureThatHitchesNeitherStopsNorFlashes(t *testing.T) {
	o := newOnlooker()
	for range 30 {
		o.show(160, 30*ms, 250*ms)
		o.hitch()
	}
	if o.stops > 0 || o.spells > 3 {
		t.Errorf("in 30 hitches it stopped %d times, and the badge came on %d times", o.stops, o.spells)
	}
	if o.show(int(mostHold/(30*ms))+1, 30*ms, 250*ms); !o.live() {
		t.Error("a picture that has kept the deadline for long is not live")
	}
}

func TestOneHitchCostsTheBadgeLittleAndAStopNothing(t *testing.T) {
	o := newOnlooker()
	o.show(20, 30*ms, 250*ms)
	o.wait(time.Second)
	if o.show(1, 30*ms, 250*ms); !o.live() {
		t.Error("it is not live at once after a stop")
	}
	o.hitch()
	if o.show(70, 30*ms, 250*ms); !o.live() {
		t.Error("it is not live 2 s after a hitch")
	}
}

func TestScrapsOfVideoFromTooFarAwayAreNotShownAsMoving(t *testing.T) {
	o := newOnlooker()
	o.motion.marginal = true
	for range 5 {
		o.show(10, 30*ms, 300*ms)
		o.wait(time.Second)
	}
	if o.motion.until != 0 || o.spells > 0 {
		t.Error("the page flashed")
	}
	if o.show(40, 30*ms, 300*ms); !o.live() {
		t.Error("a picture that has lasted is not live")
	}
}

func TestAPictureThatKeepsStoppingDoesNotFlash(t *testing.T) {
	o, flashes := newOnlooker(), 0
	for range 20 {
		if o.show(5, 30*ms, 300*ms); o.motion.until > o.now {
			flashes++
		}
		o.wait(200 * ms)
	}
	if flashes > 2 || o.spells > 2 {
		t.Errorf("it came back %d times, and the badge %d", flashes, o.spells)
	}
	if o.show(40, 30*ms, 300*ms); !o.live() {
		t.Error("a picture that has lasted is not live")
	}
}

func TestTheDeadlineIsCheckedAgainAtTheDraw(t *testing.T) {
	for _, tc := range []struct {
		rule           string
		decoded, slept time.Duration // after the gate passed a frame 100 ms old
		drawn          bool
	}{
		{"a frame that will reach the screen in time is drawn", 260 * ms, 0, true},
		{"one that the compositor could make late is not", 270 * ms, 0, false},
		{"nor one that waited while the computer slept", 0, time.Hour, false},
	} {
		s, start := screen{}, units.Instant(time.Hour)
		s.draw(start, int64(start)+1, start, start, 0)
		now := start.Add(tc.decoded)
		if drawn := s.draw(now, int64(now.Add(tc.slept))+1, start.Add(-100*ms), start, 0); drawn != tc.drawn {
			t.Errorf("%s: drawn = %v", tc.rule, drawn)
		}
	}
}
