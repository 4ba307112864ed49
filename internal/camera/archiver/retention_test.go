package archiver

import (
	"context"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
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

func TestRetentionKeepsYoungPiecesBesideAnOldOne(t *testing.T) {
	t.Parallel()
	v := plain()
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const keep = time.Hour
			r := newRig(t)
			r.Keep, r.epoch = keep, time.Unix(0, 0) // as on a machine with no battery
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			record := func(units []ingest.Unit, edit func(int, *unit) bool) {
				r.send(units, edit)
				r.pass(r.now + 2*idle)
				all, _ := r.lists()
				for _, p := range all { // the bubble's clock is not the disk's
					r.check(os.Chtimes(r.path(p.Key()), p.modified, p.modified))
				}
			}
			record(v.units[:25], nil)
			go r.tend(ctx)
			time.Sleep(40 * time.Minute)
			record(v.units, func(i int, _ *unit) bool {
				if i == 240 {
					r.epoch = time.Now().Add(-r.now)
				}
				return true
			})
			time.Sleep(10 * time.Minute)
			if restarts {
				stop()
				synctest.Wait()
				r.stop()
				r.runFor(15*time.Minute, keep)
			} else {
				time.Sleep(15 * time.Minute)
			}
			left := r.piecesIn(os.DirFS(r.path("")))
			if len(left) != 3 || slices.ContainsFunc(left, func(p *kept) bool { return p.Number == 1 }) {
				t.Errorf("with a restart %v, it leaves %d", restarts, len(left))
			}
		})
	}
}
