package archiver

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// runFor starts the agent again, and returns how many pieces are left after so long. It is for a test in a bubble.
func (r *rig) runFor(length, keep time.Duration) int {
	r.start(r.Dir)
	defer r.close()
	r.Keep = keep
	ctx, stop := context.WithTimeout(r.Context(), length)
	defer stop()
	r.tend(ctx)
	return len(r.piecesIn(os.DirFS(r.path(""))))
}

// flightOf records one whose frames and files have those dates.
func (r *rig) flightOf(frames, files time.Time) {
	r.epoch = frames
	pieces, _ := r.flight()
	for _, p := range pieces {
		r.check(os.Chtimes(r.path(p.Key()), files, files))
	}
}

func TestRetentionDeletesOnlyWhatIsTrulyThatOld(t *testing.T) {
	t.Parallel()
	plain()
	const keep, wrong = time.Hour, 40 * 24 * time.Hour
	for clock, off := range map[string]struct{ frames, files time.Duration }{
		"right":                {},
		"slow at the camera":   {frames: -wrong},
		"fast at the camera":   {frames: wrong},
		"set forward since":    {-wrong, -wrong},
		"set back since":       {wrong, wrong},
		"unset as it was made": {-29 * 365 * 24 * time.Hour, -29 * 365 * 24 * time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.flightOf(time.Now().Add(off.frames), time.Now().Add(off.files))
			for run, want := range []int{3, 3, 0} { // its age is carried from one to the next
				if left := r.runFor(25*time.Minute, keep); left != want {
					t.Errorf("with a clock that is %s, run %d leaves %d pieces, want %d", clock, run+1, left, want)
				}
			}
		})
	}
}

func TestRetentionCountsTheNightsOfAnAgentThatRunsBriefly(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		r := newRig(t)
		r.flightOf(time.Now(), time.Now())
		for days := range 12 {
			if left := r.runFor(10*time.Minute, 10*day+time.Hour); (left == 3) != (days <= 10) {
				t.Errorf("after %d days, %d pieces are left", days, left)
			}
			time.Sleep(day - 10*time.Minute)
		}
	})
}
