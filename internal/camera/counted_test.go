package camera

import (
	"log/slog"
	"math"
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

// CountedFlight returns 20 s of a camera whose pictures come at those times after a call. It takes none that would come before that. Each has its true time as its DTS.
func CountedFlight(called time.Time, comes func(taken time.Duration) time.Duration) (stamped []Reencoded) {
	count := countedFrames{called: func() time.Time { return called }}
	for taken := time.Duration(0); taken < 20*time.Second; taken += frameTime {
		if at := comes(taken); at >= 0 {
			stamped = append(stamped, count.add(Reencoded{Unit: ingest.Unit{DTS: taken, Arrived: called.Add(at)}}, frameTime)...)
		}
	}
	return append(stamped, count.release(frameTime)...)
}

// countErrors returns how far each of those stamps is out.
func countErrors(comes func(taken time.Duration) time.Duration) (out []time.Duration) {
	stamped := CountedFlight(time.Unix(1, 0), comes)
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

func TestARateThatABacklogHasRaisedMakesNoHoles(t *testing.T) {
	var count countedFrames
	for taken := time.Duration(0); taken < 5*time.Second; taken += frameTime {
		for _, f := range count.add(Reencoded{Unit: ingest.Unit{DTS: taken, Arrived: time.Unix(1, 0).Add(taken)}}, frameTime/4) {
			if f.DTS-f.PTS > behindCount {
				t.Fatalf("the frame of %v is at %v", f.DTS, f.PTS)
			}
		}
	}
}

// rateAmidRushes is that of a camera which opens behind, keeps pace for a moment, stalls and catches up, with that step in each rush.
func rateAmidRushes(rushed time.Duration) float64 {
	first := []picture{{arrived: time.Unix(1, 0)}}
	rush := slices.Repeat([]time.Duration{rushed}, 100)
	for _, step := range slices.Concat(rush, slices.Repeat([]time.Duration{frameTime}, 40), []time.Duration{8 * time.Second}, rush) {
		first = append(first, picture{arrived: first[len(first)-1].arrived.Add(step)})
	}
	return math.Round(rateBesidePause(first, 14))
}

func TestRushesInTheFirstSecondsAreNoPartOfTheRate(t *testing.T) {
	if rate := rateAmidRushes(10 * time.Millisecond); rate != 30 {
		t.Errorf("it is %v", rate)
	}
}

func TestRushesThatAreNoFasterThanACameraAreNoPartOfTheRate(t *testing.T) {
	if testkit.KnownBug(t, `it is 50\n`) {
		return
	}
	if rate := rateAmidRushes(20 * time.Millisecond); rate != 30 {
		t.Errorf("it is %v", rate)
	}
}

// Several such holes also end a piece, whose frames can then not be dated again.
func TestASlowCameraOnAThinLinkIsGivenNoHoles(t *testing.T) {
	if testkit.KnownBug(t, `frames are stamped up to 2\d\dms apart`) {
		return
	}
	var count countedFrames
	var last, longest time.Duration
	for n := range time.Duration(40) {
		for _, f := range count.add(Reencoded{Unit: ingest.Unit{Arrived: time.Unix(1, 0).Add(n * 143 * time.Millisecond)}}, 100*time.Millisecond) {
			last, longest = f.PTS, max(longest, f.PTS-last)
		}
	}
	if longest > 200*time.Millisecond {
		t.Errorf("frames are stamped up to %v apart", longest)
	}
}

// Two uneven seconds can pass for a rate that is an eighth faster, which is then kept for 30 s.
func TestFramesThatComeInBurstsAreNotCountedEverEarlier(t *testing.T) {
	if testkit.KnownBug(t, `30 s are stamped as 2[5-8]s`) {
		return
	}
	var count countedFrames
	var last time.Duration
	for n := range time.Duration(30 * 15) {
		for _, f := range count.add(Reencoded{Unit: ingest.Unit{Arrived: time.Unix(1, 0).Add(n/15*time.Second + n%15*time.Millisecond)}}, time.Second/17) {
			last = f.PTS
		}
	}
	if last < 28500*time.Millisecond {
		t.Errorf("30 s are stamped as %v", last.Round(time.Second))
	}
}
