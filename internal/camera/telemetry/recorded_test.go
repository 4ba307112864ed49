package telemetry

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestARecordedFramesReadingIsAsOldAsItsRecordingSays(t *testing.T) {
	const step, radio = 100 * time.Millisecond, time.Second
	zero := time.Unix(1e9, 0)
	for rule, tc := range map[string]struct {
		later, paused time.Duration // its recording's date than the live picture's
		undated       bool
		want, age     time.Duration // when its reading was posted
	}{
		"the two agree":               {want: 4 * time.Second},
		"nearly":                      {later: agreed, want: 4 * time.Second},
		"a pause has been proved":     {later: 3 * time.Second, paused: 3 * time.Second, want: 7 * time.Second},
		"or only suspected":           {later: 3 * time.Second, want: 4 * time.Second, age: 3 * time.Second},
		"or explains only some of it": {later: 3 * time.Second, paused: time.Second, want: 5 * time.Second, age: 2 * time.Second},
		"only the recording has one":  {later: 3 * time.Second, undated: true, want: 7 * time.Second},
	} {
		var camera Log
		camera.Connection().Pause(tc.paused)
		l := camera.Connection()
		for at := time.Duration(0); at < 10*time.Second; at += step {
			if camera.post(zero.Add(at), fmt.Sprintf(`{"at":%q}`, at)); at <= 5*time.Second {
				l.Video(zero.Add(at), at)
				l.Date(at, zero.Add(at-radio))
			}
		}
		if l.Upstream(radio); tc.undated {
			l = l.Undated(radio)
		}
		recorded := zero.Add(5*time.Second + tc.later)
		if got := l.AtRecorded(5*time.Second, recorded, recorded); got.JSON != fmt.Sprintf(`{"at":%q}`, tc.want) || got.Age != tc.age || !got.ByArrival {
			t.Errorf("%s: %+v", rule, got)
		}
	}
}

func TestVideoThatIsAMinuteBehindGetsWhatWasPostedAsItWasTaken(t *testing.T) {
	var l Log
	zero := time.Unix(1e9, 0)
	for at := time.Duration(0); at <= 2*time.Minute; at += 100 * time.Millisecond {
		l.post(zero.Add(at), fmt.Sprintf(`{"at":%q}`, at))
		l.Video(zero.Add(at), at/2)
	}
	if got := l.AtRecorded(time.Minute, zero.Add(2*time.Minute), zero.Add(time.Minute)); got.JSON != `{"at":"1m0s"}` || got.Age != 0 {
		t.Errorf("it gets %+v", got)
	}
}

func TestNoFrameOfAnOpeningBacklogGetsWhatWasPostedAfterItOnceThatIsSeenToDrain(t *testing.T) {
	for _, speed := range []time.Duration{105, 115, 130} {
		var l Log
		zero, last := time.Unix(1e9, 0), ""
		for at := time.Duration(0); at < 80*time.Second; at += 40 * time.Millisecond {
			arrived := zero.Add(max(at, 3*time.Second+at*100/speed))
			l.post(arrived, `{"a":1}`)
			l.Video(arrived, at)
			last = l.AtRecorded(at, arrived, arrived).JSON
			if behind := arrived.Sub(zero) - at; last != "" && behind > 0 && behind < 3*time.Second-rush && at < longestDrain {
				t.Fatalf("at %d%% of real time, the frame of %v has a post of %v later", speed, at, behind)
			}
		}
		if last == "" {
			t.Errorf("at %d%% of real time, it has none though it has caught up", speed)
		}
	}
}

// Until then it is like a source that is on time, and its frames cannot wait for the disk.
func TestTheFirstFramesOfASlowlyDrainingBacklogGetNothingThatWasPostedAfterThem(t *testing.T) {
	if testkit.KnownBug(t, ` [12]\d frames have a later post`) {
		return
	}
	var l Log
	wrong := 0
	for at := time.Duration(0); at < 10*time.Second; at += 40 * time.Millisecond {
		arrived := time.Unix(1e9, 0).Add(at * 100 / 105)
		l.post(arrived, `{"a":1}`)
		if l.Video(arrived, at); l.AtRecorded(at, arrived, arrived).JSON != "" {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d frames have a later post", wrong)
	}
}

// lastWithNoPost returns the timestamp of the last such frame, of a camera whose timestamps run 4% fast.
func lastWithNoPost() (stamp time.Duration) {
	var l Log
	for at := time.Duration(0); at < 2*time.Minute; at += 40 * time.Millisecond {
		arrived := time.Unix(1e9, 0).Add(at * 100 / 104)
		l.post(arrived, `{"a":1}`)
		if l.Video(arrived, at); l.AtRecorded(at, arrived, arrived).JSON == "" {
			stamp = at
		}
	}
	return stamp
}

func TestACameraWithFastTimestampsHasItsPostsOnceItCannotBeDraining(t *testing.T) {
	if at := lastWithNoPost(); at >= longestDrain {
		t.Errorf("it has none at %v", at)
	}
}

// At first it sends just what one does whose backlog is draining.
func TestACameraWithFastTimestampsHasItsPostsFromItsStart(t *testing.T) {
	if testkit.KnownBug(t, `it has none at 29\.`) {
		return
	}
	if at := lastWithNoPost(); at > time.Second {
		t.Errorf("it has none at %v", at)
	}
}
