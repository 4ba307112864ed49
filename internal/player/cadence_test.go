package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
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
		if moving > longestGap != tc.allowed || oldestLive > media.Deadline != tc.allowed {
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
	if o.show(10, 330*ms, 100*ms); o.stops > 0 || !o.live() {
		t.Errorf("it stopped %d times, and is live: %v", o.stops, o.live())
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
