package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// dated is an encoder whose reports have the time of day, and come every five seconds, as ffmpeg's do.
type dated struct {
	*browser
	ahead  time.Duration // of our clock is its time of day
	queued time.Duration // its reports wait that long to leave
	gains  time.Duration // at each report
}

func fallenBehindWithDates(t *testing.T, behind time.Duration, d dated) *dated {
	b := publish(t, new(media.Camera), 500)
	b.encoding, b.lose = 10*ms, func(int) bool { return b.now.Sub(start)%second == 200*ms } // its own reports
	queued := d.queued
	d.browser, d.queued = b, 0
	for at := 300 * ms; at < time.Minute; at += 5 * second {
		b.later(at, d.report)
	}
	b.run(11 * second)
	b.encoding, d.queued = b.encoding+behind, queued
	b.run(11 * second)
	return &d
}

func (d *dated) report() {
	d.ahead += d.gains
	e, day := d.encodings[0], d.now.Sub(0)+d.ahead
	report := wire.SenderReport{SSRC: e.ssrc, Timestamp: d.stamp(e, d.now), NTP: uint64(day.Seconds() * (1 << 32))}
	d.later(d.queued, func() { d.transmit(report.Append(nil)) })
}

// pause stops our machine and its clock. What was sent meanwhile is lost, or comes in a rush.
func (d *dated) pause(length time.Duration, lost bool) {
	e := d.encodings[0]
	d.later(ms, func() {
		for range length / frameTime {
			if e.origin, e.keyframe = e.origin.Add(frameTime), true; !lost {
				d.encode(e, d.now.Add(-d.encoding-ms))
			}
		}
		d.ahead, e.keyframe = d.ahead+length, true
	})
}

func TestAPauseOfOurOwnClockPaysOffNoBacklog(t *testing.T) {
	for _, behind := range []time.Duration{600 * ms, second, 3 * second} {
		for _, pause := range []time.Duration{400 * ms, 800 * ms, 2800 * ms, 8 * second} {
			for _, lost := range []bool{false, true} {
				d := fallenBehindWithDates(t, behind, dated{})
				d.pause(pause, lost)
				if _, stale := d.watch(20*second, true); stale > 0 {
					t.Errorf("%v behind, paused for %v, lost %v: %d late frames passed for fresh", behind, pause, lost, stale)
				}
				d.catchUp()
				if fresh, _ := d.watch(2*second, true); fresh < 45 {
					t.Errorf("%v behind, paused for %v, lost %v: once it has caught up, %d frames of 50 are fresh", behind, pause, lost, fresh)
				}
			}
		}
	}
}

// catchUp throws its queue away, and waits for a report.
func (d *dated) catchUp() {
	d.throwAway()
	d.run(6 * second)
}

func (d *dated) throwAway() {
	d.flying, d.flyingUntil = nil, nil
	for at := 4 * second; at < time.Minute; at += 5 * second {
		d.later(at, d.report)
	}
	d.encoding, d.queued, d.encodings[0].keyframe = 10*ms, 0, true
}

func TestAnEncoderThatThrowsItsQueueAwayIsNotTakenForOurPause(t *testing.T) {
	for rule, tc := range map[string]struct {
		dated
		dark time.Duration
	}{
		"its reports did not wait":           {dated{}, 5 * second},
		"its reports waited with its frames": {dated{queued: 2 * second}, second},
		"its time of day runs fast":          {dated{gains: 5 * second}, second},
	} {
		d := fallenBehindWithDates(t, 2*second, tc.dated)
		d.throwAway()
		d.run(tc.dark)
		if fresh, _ := d.watch(20*second, true); fresh < 490 {
			t.Errorf("%s: %d frames of 500 are fresh", rule, fresh)
		}
	}
}

// Its reports wait in that queue too, each for less than the last.
func TestAQueueOnTheLinkThatDrainsFastIsNotTakenForOurPause(t *testing.T) {
	for _, calm := range []time.Duration{0, 10 * second} {
		d := &dated{browser: publish(t, new(media.Camera), 500)}
		d.encoding, d.lose = 10*ms, func(int) bool { return d.now.Sub(start)%second == 200*ms }
		for at := 900 * ms; at < time.Minute; at += second {
			d.later(at, d.report)
		}
		d.run(calm + 300*ms)
		for range 100 {
			d.delay += 3 * frameTime
			d.run(frameTime)
		}
		for d.delay > 30*ms {
			d.delay -= frameTime * 4 / 5
			d.run(frameTime)
		}
		d.run(12 * second)
		if fresh, _ := d.watch(10*second, true); fresh < 240 {
			t.Errorf("after %v of calm: %d frames of 250 are fresh", calm, fresh)
		}
	}
}

func TestAnEncoderWhoseTimeOfDayIsSetAsItCatchesUpIsNotDark(t *testing.T) {
	d := fallenBehindWithDates(t, 2*second, dated{})
	d.ahead += 3 * second
	d.catchUp()
	d.run(10 * second)
	if fresh, _ := d.watch(2*second, true); fresh < 45 {
		t.Errorf("%d frames of 50 are fresh", fresh)
	}
}
