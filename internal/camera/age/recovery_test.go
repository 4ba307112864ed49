package age

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestALateSourceIsHungUpOnOnlyIfThatMayHelp(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		latency time.Duration
		backlog curve
		want    []int // seconds
	}{
		{"not while it is in time", 0, step(0, 300*ms), nil},
		{"nor for a moment's lateness", 0, during(10*second, 14*second, second), nil},
		{"nor while it catches up quickly", 0, ramp(0, -500_000, 4*second, 0), nil},
		{"nor if its settings alone make it late", 500 * ms, step(0, second), nil},
		{"ever less often while that does not help", 0, step(0, second), []int{5, 16, 37, 78, 139}},
		{"and promptly again once it has been live", 0, func(at time.Duration) time.Duration {
			return during(0, 17*second, second)(at) + during(100*second, 107*second, second)(at)
		}, []int{5, 16, 105}},
	} {
		r := Recovery{Patience: 5 * second}
		var got []int
		for at := time.Duration(0); at < 3*minute; at += second {
			if r.HangUp(epoch.Add(at), media.SourceDelay{Latency: tc.latency, Backlog: tc.backlog(at)}, 0) {
				got = append(got, int(at/second))
			}
		}
		if !slices.Equal(got, tc.want) {
			t.Errorf("%s: hung up at %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestASourceThatEncodingMakesLateIsHungUpOnIfItsConnectionIsToBlame(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		delay   media.SourceDelay
		encoded time.Duration
		want    bool
	}{
		{"a handshake that was held up counts for as long as the connection lasts", media.SourceDelay{RoundTrip: 230 * ms, Decoding: 100 * ms}, 360 * ms, true},
		{"with a quick encoder that is still in time", media.SourceDelay{RoundTrip: 230 * ms, Decoding: 100 * ms}, 340 * ms, false},
		{"a slow encoder is no fault of the source's", media.SourceDelay{RoundTrip: 20 * ms, Decoding: 100 * ms}, 500 * ms, false},
	} {
		r := Recovery{Patience: 5 * second}
		r.HangUp(epoch, tc.delay, tc.encoded)
		if got := r.HangUp(epoch.Add(5*second), tc.delay, tc.encoded); got != tc.want {
			t.Errorf("%s: hung up is %v", tc.rule, got)
		}
	}
}
