package archiver

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestATimeThatIsCalledProvedIsItsFramesOwn(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		rule           string
		from           int           // the frame before which
		gap            time.Duration // the camera's clock goes on by so much
		stamped, waits bool          // and its timestamps do, and its arrivals
		segmented      bool
	}{
		{"after a picture that the camera had kept", 1, 3 * second, true, false, false},
		{"after a dropout within a backlog", 30, 2 * second, true, false, true},
		{"after a pause that its timestamps leave out", 100, 4 * second, false, true, true},
		{"after such a pause between keyframes", 110, 4 * second, false, false, true},
		{"after its clock was set forward", 100, second, false, false, false},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			taken := func(i int) time.Duration { return time.Duration(i)*frame + time.Duration(min(1, i/tc.from))*tc.gap }
			r := newRig(t)
			r.send(plain().units, func(i int, u *unit) bool {
				u.Captured, u.Segmented = dusk.Add(taken(i)), tc.segmented
				if u.arrived += tc.gap; tc.waits {
					u.arrived = taken(i)
				}
				if tc.stamped {
					u.PTS += taken(i) - time.Duration(i)*frame
				}
				return true
			})
			r.wantTimes(plain(), ms, taken)
		})
	}
}

func TestAShortPauseThatAPlaylistDatesExactlyMovesItsFrames(t *testing.T) {
	t.Parallel()
	taken := func(i int) time.Duration { return time.Duration(i)*frame + time.Duration(min(1, i/100))*900*ms }
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		u.Captured, u.arrived, u.Segmented, u.ExactlyDated = dusk.Add(taken(i)), taken(i), true, true
		return true
	})
	r.wantTimes(plain(), ms, taken)
}

func TestNoTimeIsCalledProvedThatAClockGaveBeforeItWasSetBack(t *testing.T) {
	t.Parallel()
	const setAt, step = 360, 300 * ms
	r := newRig(t)
	r.send(plain().units[:600], func(i int, u *unit) bool {
		u.Captured = dusk.Add(time.Duration(i)*frame - time.Duration(min(1, i/setAt))*step)
		return true
	})
	r.stop()
	l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(time.Minute), dusk))
	var got []string
	for _, s := range l.Spans {
		got = append(got, fmt.Sprint(s.From.Sub(dusk), " to ", s.To.Sub(dusk), ", estimated: ", s.Estimated))
	}
	if want := []string{"0s to 10s, estimated: false", "10s to 15s, estimated: true", "14.7s to 23.7s, estimated: false"}; !slices.Equal(got, want) {
		t.Errorf("it lists %q", got)
	}
}

func TestAPlaylistsDatesInWholeSecondsMakeNoHoles(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:600], func(i int, u *unit) bool {
		segment := time.Duration(i/60*60) * frame
		u.Captured, u.Segmented = dusk.Add(segment.Truncate(second)+u.arrived-segment), true
		return true
	})
	r.stop()
	r.wantListed(24*second, "h264 0-24")
}
