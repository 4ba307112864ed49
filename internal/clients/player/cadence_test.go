package player

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestOnlyConsecutiveFramesShowThatACameraIsSlow(t *testing.T) {
	const age, slow = 100 * ms, 500 * ms
	for _, tc := range []struct {
		rule    string
		frames  func(o *onlooker) // after the first
		allowed bool
	}{
		{"two long intervals show it", func(o *onlooker) { o.show(2, slow, age) }, true},
		{"one may be a skip, even at a join", func(o *onlooker) { o.show(1, slow, age) }, false},
		{"and so may two that are apart", func(o *onlooker) { o.show(1, slow, age); o.show(1, 33*ms, age); o.show(1, slow, age) }, false},
		{"keyframes show nothing, however many", func(o *onlooker) {
			for range 20 {
				o.keyframe(slow, age)
			}
		}, false},
		{"nor do they unsay it", func(o *onlooker) { o.show(2, slow, age); o.keyframe(slow, age) }, true},
		{"but after a long break it may be another camera", func(o *onlooker) { o.show(9, slow, age); o.keyframe(time.Minute, age) }, false},
		{"and a camera may speed up", func(o *onlooker) { o.show(9, slow, age); o.show(2, 33*ms, age) }, false},
	} {
		o := newOnlooker()
		o.keyframe(0, age)
		tc.frames(o)
		moving, oldestLive := o.motion.until.Sub(o.now), o.badge.until.Sub(o.now)+age
		if moving > longestGap != tc.allowed || oldestLive > media.Deadline {
			t.Errorf("%s: it moves for %v, and is live until it is %v old", tc.rule, moving, oldestLive)
		}
	}
}

func TestASlowCameraDoesNotStopForOneFrameThatComesEarly(t *testing.T) {
	o := newOnlooker()
	o.show(10, 330*ms, 100*ms)
	o.stops = 0
	o.show(1, 50*ms, 100*ms)
	o.show(1, 280*ms, 100*ms)
	if o.show(10, 330*ms, 100*ms); o.stops > 0 || o.oldestLive > media.Deadline {
		t.Errorf("it stopped %d times, and was live until it was %v old", o.stops, o.oldestLive)
	}
}

func TestASlowCameraIsLiveOnlyIfEachFrameKeepsTheDeadlineUntilTheNext(t *testing.T) {
	for interval := 110 * ms; interval <= time.Second; interval += 10 * ms {
		for age := 20 * ms; age < 350*ms; age += 30 * ms {
			o := newOnlooker()
			o.show(60, interval, age)
			if fits := age+interval+jitter+toMark <= media.Deadline; o.oldestLive > media.Deadline || o.live() != fits {
				t.Fatalf("with frames %v old and %v apart, it is live: %v, and was until one was %v old", age, interval, o.live(), o.oldestLive)
			}
		}
	}
}

func TestACameraThatSendsOnlyKeyframesCanBeLive(t *testing.T) {
	for _, interval := range []time.Duration{33 * ms, 200 * ms} {
		o := newOnlooker()
		for range 5 {
			o.keyframe(interval, 50*ms)
		}
		if !o.live() {
			t.Errorf("with one every %v, each 50 ms old, it is not", interval)
		}
	}
}

func TestASlowCameraWhoseFramesAreUnevenDoesNotStop(t *testing.T) {
	for _, intervals := range [][]time.Duration{
		{200 * ms, 400 * ms}, {133 * ms, 267 * ms}, {333 * ms, 667 * ms}, {200 * ms, 200 * ms, 200 * ms, 400 * ms}, {50 * ms, 450 * ms},
	} {
		o := newOnlooker()
		for i := range 100 {
			if i == 20 {
				o.stops = 0
			}
			o.show(1, intervals[i%len(intervals)], 80*ms)
		}
		if o.stops > 0 {
			t.Errorf("with frames %v apart, it was stopped before %d of 80", intervals, o.stops)
		}
	}
}

func TestSkipsDoNotExcuseAStopForLong(t *testing.T) {
	for _, tc := range []struct {
		then []time.Duration
		most time.Duration
	}{
		{[]time.Duration{33 * ms, 133 * ms}, longestGap},
		{[]time.Duration{200 * ms}, 300 * ms},
		{[]time.Duration{200 * ms, 200 * ms, time.Second}, 600 * ms},
	} {
		o := newOnlooker()
		o.show(30, 33*ms, 80*ms)
		o.show(2, time.Second, 80*ms)
		for i := range 20 {
			o.show(1, tc.then[i%len(tc.then)], 80*ms)
		}
		if moves := o.motion.until.Sub(o.now); moves > tc.most {
			t.Errorf("after two skips and 20 frames %v apart, a picture that stops stays in colour for %v", tc.then, moves)
		}
	}
}

// greyed reports whether a picture ever stops, once its camera has repeated some intervals for a while.
func greyed(intervals ...time.Duration) bool {
	o := newOnlooker()
	for i := range 100 {
		next := intervals[i%len(intervals)]
		if i > 30 && o.now.Add(next) > o.motion.until {
			return true
		}
		o.show(1, next, 80*ms)
	}
	return false
}

func TestASlowCameraWhoseFramesComeInBurstsIsNotGrey(t *testing.T) {
	for _, intervals := range [][]time.Duration{
		{100 * ms, 100 * ms, 300 * ms}, {67 * ms, 67 * ms, 267 * ms}, {33 * ms, 33 * ms, 33 * ms, 900 * ms},
		{100 * ms, 300 * ms, 100 * ms, 100 * ms, 300 * ms},
	} {
		if greyed(intervals...) {
			t.Errorf("with frames %v apart, it is", intervals)
		}
	}
}

func TestBurstsDoNotExcuseAQuickCamerasStop(t *testing.T) {
	for _, tc := range []struct {
		rule         string
		bursts, then int // of short intervals
		long         time.Duration
	}{
		{"one of over ten frames a second is not slow", 3, 1, 200 * ms},
		{"nor one that only hitches", 4, 1, time.Second},
		{"a burst that is longer than before ends the allowance", 2, 3, time.Second},
	} {
		o := newOnlooker()
		for range 10 {
			o.show(tc.bursts, 33*ms, 80*ms)
			o.show(1, tc.long, 80*ms)
		}
		if o.show(tc.then, 33*ms, 80*ms); o.motion.runUntil.Sub(o.now) > longestGap {
			t.Errorf("%s: a picture that stops moves for %v", tc.rule, o.motion.runUntil.Sub(o.now))
		}
	}
}

func TestACameraThatPausesEverySecondIsNotGrey(t *testing.T) {
	for _, intervals := range [][]time.Duration{{125 * ms, 125 * ms, 500 * ms}, {100 * ms, 100 * ms, 100 * ms, 100 * ms, 300 * ms}} {
		if greyed(intervals...) {
			t.Errorf("with frames %v apart, it is", intervals)
		}
	}
}

// One whose pauses are further apart than a second may be marked in them, but is shown between.
func TestNoRhythmOfASlowCameraKeepsItGrey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	choice := []time.Duration{33 * ms, 33 * ms, 33 * ms, 67 * ms, 100 * ms, 125 * ms, 125 * ms, 200 * ms, 267 * ms, 400 * ms, 500 * ms, 900 * ms}
	for range 400 {
		intervals, round := make([]time.Duration, 1+random.IntN(14)), time.Duration(0)
		for i := range intervals {
			intervals[i] = choice[random.IntN(len(choice))]
			round += intervals[i]
		}
		if round <= time.Duration(len(intervals))*slowInterval {
			continue
		}
		o, grey := newOnlooker(), 0
		for i := range 100 {
			if o.show(1, intervals[i%len(intervals)], 80*ms); o.now > o.motion.until {
				grey++
			}
		}
		if grey > 50 || round <= time.Second && greyed(intervals...) {
			t.Fatalf("with frames %v apart it stops, and %d of 100 are drawn grey", intervals, grey)
		}
	}
}

func TestAHabitOfPausingEndsWithThePauses(t *testing.T) {
	for _, then := range []struct {
		frames   int
		interval time.Duration
	}{{3, 33 * ms}, {12, 125 * ms}} {
		o := newOnlooker()
		for range 10 {
			o.show(2, 125*ms, 80*ms)
			o.show(1, 500*ms, 80*ms)
		}
		if o.show(then.frames, then.interval, 80*ms); o.motion.until.Sub(o.now) > longestGap {
			t.Errorf("after %+v, a picture that stops moves for %v", then, o.motion.until.Sub(o.now))
		}
	}
}

// Only a slow camera's pauses are forgiven. To show a quick one between its stops would make the page flash.
func TestAQuickCameraThatKeepsPausingStaysGrey(t *testing.T) {
	o := newOnlooker()
	for range 20 {
		o.show(1, 300*ms, 80*ms)
		o.show(9, 33*ms, 80*ms)
	}
	if o.now <= o.motion.until {
		t.Error("it is shown as moving between its stops")
	}
}
