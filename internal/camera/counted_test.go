package camera

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func worstCount(comes func(time.Duration) time.Duration) time.Duration {
	return slices.Max(countErrors(comes))
}

// countErrors returns how far each stamp is out, in 20 s of a camera whose pictures come at those times. It takes none that would come before zero.
func countErrors(comes func(taken time.Duration) time.Duration) (out []time.Duration) {
	var count countedFrames
	var stamped []Reencoded
	for taken := time.Duration(0); taken < 20*time.Second; taken += frameTime {
		if at := comes(taken); at >= 0 {
			stamped = append(stamped, count.add(Reencoded{Unit: ingest.Unit{DTS: taken, Arrived: time.Unix(1, 0).Add(at)}}, frameTime)...)
		}
	}
	stamped = append(stamped, count.release(frameTime)...)
	last := stamped[len(stamped)-1]
	for _, f := range stamped {
		out = append(out, (f.PTS - last.PTS - f.DTS + last.DTS).Abs())
	}
	return out
}

func TestFramesWithNoTimestampsAreDatedWhenTheyWereTaken(t *testing.T) {
	const s = time.Second
	unless := func(leftOut bool, at time.Duration) time.Duration {
		if leftOut {
			return -1
		}
		return at
	}
	for name, comes := range map[string]func(time.Duration) time.Duration{
		"jitter":              func(at time.Duration) time.Duration { return at + at*7919%(20*time.Millisecond) },
		"a rush at the start": func(at time.Duration) time.Duration { return max(at, 2*s) },
		"a pause":             func(at time.Duration) time.Duration { return unless(at > 7*s && at < 10*s, at) },
		"half the rate":       func(at time.Duration) time.Duration { return unless(at > 7*s && at/frameTime%2 == 0, at) },
		"a stall":             func(at time.Duration) time.Duration { return max(at, unless(at < 7*s, 10*s)) },
		"a stall that lets one through": func(at time.Duration) time.Duration {
			return max(at, unless(at < 7*s, 8500*time.Millisecond), unless(at < 7*s+frameTime, 10*s))
		},
		"a stall that barely drains": func(at time.Duration) time.Duration { return max(at, unless(at < 4*s, 6*s+(at-4*s)*5/6)) },
		"a stall that drains slowly": func(at time.Duration) time.Duration { return max(at, unless(at < 7*s, 10*s+(at-7*s)/2)) },
	} {
		if worst := worstCount(comes); worst > behindCount+frameTime {
			t.Errorf("after %s, a frame is out by %v", name, worst)
		}
	}
}

// Until its queue drains, it passes for a camera that has slowed.
func TestFramesWithNoTimestampsKeepTheirTimesOnALinkThatIsTooThin(t *testing.T) {
	if testkit.KnownBug(t, `out by (2\.\d+|3(\.0\d*)?)s`) {
		return
	}
	const s = time.Second
	if worst := worstCount(func(at time.Duration) time.Duration { return max(at, min(2*at-6*s, 9*s+at/3)) }); worst > behindCount+frameTime {
		t.Errorf("a frame is out by %v", worst)
	}
}

func TestARecordedCameraWhoseLinkIsThinIsNotHungUpOn(t *testing.T) {
	for _, recorder := range []Observer{nil, new(tally)} {
		d := &dater{Config: Config{Source: Source{Name: "http://camera/video"}, Recorder: recorder, Log: slog.New(slog.DiscardHandler)}}
		source := &decoder{source: d.Source, tap: new(tap.Tap)}
		source.untimed.Store(true)
		source.counter.countAt(30)
		now := time.Unix(1, 0)
		d.connect(source, frameTime, []picture{{arrived: now}})
		var err error
		for n := 0; n < 300 && err == nil; n++ {
			now = now.Add(frameTime * time.Duration(1+n/150))
			p := picture{arrived: now}
			source.counter.restamp(&p)
			d.date(&p)
			err = d.reviewCount(now)
		}
		if (err == nil) != (recorder != nil) || err == nil && !d.delay().Late() {
			t.Errorf("recorded %v: got %v, at an age of %v", recorder != nil, err, d.delay().Total())
		}
	}
}

func TestAPauseInTheFirstSecondsIsNoPartOfTheRate(t *testing.T) {
	var first []picture
	for n := range time.Duration(180) {
		if n < 30 || n > 150 {
			first = append(first, picture{arrived: time.Unix(1, 0).Add(n * frameTime)})
		}
	}
	if rate := rateBesidePause(first, 10); rate < 29.9 || rate > 30.1 {
		t.Errorf("it is %v", rate)
	}
}

// misdatedBySlowing returns how many frames are, of a camera that takes only one in so many for a while.
func misdatedBySlowing(every time.Duration) int {
	return len(slices.DeleteFunc(countErrors(func(at time.Duration) time.Duration {
		if at > 7*time.Second && at < 17*time.Second && at/frameTime%every != 0 {
			return -1
		}
		return at
	}), func(out time.Duration) bool { return out <= behindCount+frameTime }))
}

func TestACameraWithNoTimestampsThatSlowsIsDatedByItsArrivals(t *testing.T) {
	for _, every := range []time.Duration{15, 60} {
		if n := misdatedBySlowing(every); n > 1 {
			t.Errorf("at one in %d, %d are misdated", int(every), n)
		}
	}
}

// It must be on the disk before the next shows that no stall has let it through.
func TestTheFirstPictureOfACameraThatHasSlowedIsDatedRightly(t *testing.T) {
	if testkit.KnownBug(t, ` 1 are misdated`) {
		return
	}
	if n := misdatedBySlowing(60); n > 0 {
		t.Errorf("of its frames %d are misdated", n)
	}
}

// Its first frames must be on the disk before the rest show how many had waited, as for a decoder that hung at its start.
func TestALongBacklogAtTheStartOfASourceWithNoTimestampsKeepsItsTimes(t *testing.T) {
	if testkit.KnownBug(t, `out by [78](\.\d+)?s`) {
		return
	}
	if worst := worstCount(func(at time.Duration) time.Duration { return max(at, 10*time.Second+at/8) }); worst > behindCount+frameTime {
		t.Errorf("a frame is out by %v", worst)
	}
}
