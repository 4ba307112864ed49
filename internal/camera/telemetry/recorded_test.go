package telemetry

import (
	"fmt"
	"testing"
	"time"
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
		"it has seen a queue drain":   {later: -time.Second, want: 3 * time.Second},
		"only the recording has one":  {later: 3 * time.Second, undated: true, want: 7 * time.Second},
	} {
		var camera Log
		camera.Connection().Pause(tc.paused)
		l := camera.Connection()
		for at := time.Duration(0); at < 10*time.Second; at += step {
			if camera.Post(zero.Add(at), fmt.Sprintf(`{"at":%q}`, at)); at <= 5*time.Second {
				l.Video(zero.Add(at), at)
				l.Date(at, zero.Add(at-radio))
			}
		}
		if l.Upstream(radio); tc.undated {
			l = l.Picture(radio)
		}
		recorded := zero.Add(5*time.Second + tc.later)
		if got, _, _ := l.atRecorded(5*time.Second, zero.Add(9*time.Second), Recorded{At: recorded}); got.JSON != fmt.Sprintf(`{"at":%q}`, tc.want) || got.Age != tc.age || !got.ByArrival {
			t.Errorf("%s: %+v", rule, got)
		}
	}
}

func TestVideoThatIsAMinuteBehindGetsWhatWasPostedAsItWasTaken(t *testing.T) {
	var l Log
	zero := time.Unix(1e9, 0)
	for at := time.Duration(0); at <= 2*time.Minute; at += 100 * time.Millisecond {
		l.Post(zero.Add(at), fmt.Sprintf(`{"at":%q}`, at))
		l.Video(zero.Add(at), at/2)
	}
	if got, _, _ := l.atRecorded(time.Minute, zero.Add(2*time.Minute), Recorded{At: zero.Add(time.Minute)}); got.JSON != `{"at":"1m0s"}` || got.Age != 0 {
		t.Errorf("it gets %+v", got)
	}
}

func TestALogSaysWhenItHasForgottenAFramesPost(t *testing.T) {
	var l Log
	zero := time.Unix(1e9, 0)
	for n := range time.Duration(mostPosts + 1) {
		l.Post(zero.Add(n*time.Millisecond), `{"a":1}`)
		if _, _, known := l.atRecorded(0, zero, Recorded{At: zero}); known != (n < mostPosts) {
			t.Fatalf("after %d more, known is %v", n, known)
		}
	}
}
