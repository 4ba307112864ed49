package archiver

import (
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// stall records 12 s on one connection, which brings nothing for a while between two keyframes. It checks that each piece plays by itself.
func stall(t testing.TB, length time.Duration, queued bool) {
	r, connected := newRig(t), make(chan struct{})
	r.send(plain().units[:300], func(i int, u *unit) bool {
		if u.Ended = connected; i > 230 && queued {
			u.arrived = max(u.arrived, 230*frame+length)
		} else if i > 230 {
			u.arrived, u.PTS = u.arrived+length, u.PTS+length
		}
		return true
	})
	r.stop()
	var played []string
	pieces, _ := r.lists()
	for _, p := range pieces {
		if p.Keyless {
			t.Errorf("after %v, %s has no keyframe", length, p.Key())
			return
		}
		pictures, _ := play(r.path(p.Key()))
		played = append(played, pictures...)
	}
	if !slices.Equal(played, plain().pictures[:300]) {
		t.Errorf("after %v, the pieces play %d pictures, which are not those that were sent", length, len(played))
	}
}

func TestAPieceThatFollowsAStallPlaysByItself(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{7 * second, 45 * second} {
		stall(t, length, true)
		stall(t, length, false)
	}
}

func TestAPieceThatFollowsAStallOfAMinutePlaysByItself(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `has no keyframe`) {
		return
	}
	stall(t, time.Minute, true)
}

func TestASilentSourcesLastPieceIsFinishedSoThatItCanBeUploaded(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		rule               string
		hangsUp, onlyIntra bool
		silence            time.Duration
	}{
		{"soon, once its connection has ended", true, false, 5 * second},
		{"soon, if nothing can be built on it", false, true, 5 * second},
		{"within a minute in any case", false, false, time.Minute},
	} {
		r, ended := newRig(t), make(chan struct{})
		r.send(plain().units[:60], func(_ int, u *unit) bool { u.Ended = ended; return u.Key || !tc.onlyIntra })
		if tc.hangsUp {
			close(ended)
		}
		r.pass(r.now + tc.silence)
		if pieces, _ := r.lists(); len(pieces) != 1 {
			t.Errorf("%s: %d are finished", tc.rule, len(pieces))
		}
	}
}

// As when a new connection is shown live, while its units wait for what the old one may have queued.
func TestPicturesThatOutrunTheirUnitsAreNotCalledLost(t *testing.T) {
	t.Parallel()
	v := plain()
	for _, codec := range []client.Codec{client.H264, client.VP8} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			a.Codec = codec
			units := slices.Clone(v.units[:250])
			for i := range units {
				u := &units[i]
				if u.Arrived = time.Now(); i < 25 {
					a.Unit(source.ID{Connection: 1}, *u)
				} else if i >= 150 {
					a.Picture(source.Picture{ID: source.ID{Connection: 2}})
				}
				time.Sleep(frame)
			}
			for _, u := range units[150:] {
				a.Unit(source.ID{Connection: 2}, u)
			}
			r.check(a.Close())
			r.wantListed(10*second, "h264 0-1, h264 6-10, source 1-6")
		})
	}
}

func TestWhatWaitedAtOurEndIsDatedByWhenItCameThere(t *testing.T) {
	t.Parallel()
	v := plain()
	const wait = 6 * second
	for _, own := range []bool{true, false} { // in SRT's buffer, or for the encoder
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			time.Sleep(wait)
			for _, u := range v.units[:100] {
				if u.Arrived, u.Held = time.Now(), wait; own {
					a.Unit(source.ID{Connection: 1}, u)
				} else {
					a.Frame(camera.Reencoded{Unit: u, Connection: 1})
				}
				time.Sleep(frame)
			}
			r.check(a.Close())
			r.wantListed(4*second, "h264 0-4")
			for p := range r.store().Pieces(t.Context(), name, dusk) {
				if p.Number > 1 || p.Cause != archive.None {
					t.Errorf("its lateness passes for a silence: %s", p.Key())
				}
			}
		})
	}
}

func TestAClipUsesNoPieceThatIsBuiltOnAMissingOne(t *testing.T) {
	t.Parallel()
	v, other, r := plain(), encode(ingest.H264, "64x64", 1, plainH264), newRig(t)
	r.send(v.units[:275], func(i int, u *unit) bool {
		if i > 260 { // of a source that says nothing of its connection
			u.arrived = 16 * second
		}
		return true
	})
	r.send(other.units, nil)
	r.stop()
	pieces, _ := r.lists()
	if len(pieces) != 4 || !pieces[2].Keyless {
		t.Fatalf("there are %d pieces", len(pieces))
	}
	r.check(os.Remove(r.path(pieces[1].Key())))
	all := between(0, 17*second)
	all.Part = true
	r.wantClip(all, v.pictures[:250])
	first, _, _ := cut(t, r.store(), all)
	all.From = first.Next.Time
	r.wantClip(all, other.pictures)
	wantRefusal(t, r.store(), between(10500*ms, 10900*ms), http.StatusConflict)
}

func TestAFleetStartsThoughItsDiskHasStalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fleet, began := testkit.Must(StartFleet(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})), time.Now()
		if err := fleet.await(func() error { time.Sleep(time.Hour); return errTaken }); err != nil || time.Since(began) > 10*second {
			t.Errorf("after %v it gets %v", time.Since(began), err)
		}
		time.Sleep(2 * time.Hour)
		if err := fleet.Close(); !errors.Is(err, errTaken) {
			t.Errorf("it ends with %v", err)
		}
	})
}

func TestARunFailsIfItsDiskStallsBeforeItsVeryLastFrame(t *testing.T) {
	t.Parallel()
	units := plain().units[:10]
	for flushes, lost := range map[time.Duration]bool{1: true, 2: false} {
		synctest.Test(t, func(t *testing.T) {
			a, _ := startAtDusk(t)
			var stalled atomic.Bool
			t.Cleanup(func() { <-a.written })
			synctest.Wait()
			a.disk.sync = func(*os.File) error {
				if stalled.Load() {
					<-t.Context().Done()
				}
				return nil
			}
			for _, u := range units {
				u.Arrived = time.Now()
				a.Unit(source.ID{Connection: 1}, u)
			}
			time.Sleep(flushes*flushEvery + ms)
			if stalled.Store(true); (a.Close() != nil) != lost {
				t.Errorf("after %d flushes, it should fail: %v", flushes, lost)
			}
		})
	}
}
