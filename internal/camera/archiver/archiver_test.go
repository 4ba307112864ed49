package archiver

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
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

// startAtDusk is for a test in a bubble.
func startAtDusk(t *testing.T) (*Archiver, *rig) {
	time.Sleep(time.Until(dusk))
	r := newRig(t)
	r.close()
	r.Basis, r.Codec = client.Arrival, client.H264
	a := testkit.Must(Start(r.Config))
	synctest.Wait()
	return a, r
}

func TestAFullOrStalledDiskMakesNoFrameWait(t *testing.T) {
	t.Parallel()
	v := plain()
	for _, tc := range []struct {
		stalls bool
		limit  int
	}{{false, mostQueued}, {true, mostQueued}, {false, 100_000}, {true, 100_000}} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			var bad atomic.Bool
			a.limit, a.disk.sync = tc.limit, func(f *os.File) error {
				for tc.stalls && bad.Load() {
					time.Sleep(frame)
				}
				if bad.Load() {
					return syscall.ENOSPC
				}
				return nil
			}
			for i, u := range v.units {
				bad.Store(i >= 100 && i < 500)
				u.Arrived = time.Now()
				a.Unit(source.ID{Connection: 1}, u)
				time.Sleep(frame)
			}
			if took := time.Since(dusk); took != 30*second {
				t.Errorf("%+v: the source was read in %v", tc, took)
			}
			err := a.Close()
			l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(30*second), dusk))
			if whole := tc.limit == mostQueued; len(l.Unknown) > 0 || whole != (err == nil) || whole != (len(l.Holes) == 0) ||
				!whole && (len(l.Holes) != 1 || l.Holes[0].Cause != archive.Disk || l.Holes[0].To.Sub(dusk) != 21*second) {
				t.Errorf("%+v: it ends with %v, and lists %+v", tc, err, l)
			}
		})
	}
}

func TestADiskThatStaysFullIsAnErrorAtTheEnd(t *testing.T) {
	t.Parallel()
	u := plain().units[0]
	synctest.Test(t, func(t *testing.T) {
		a, _ := startAtDusk(t)
		a.disk.sync, u.Arrived = func(*os.File) error { return syscall.ENOSPC }, time.Now()
		a.Unit(source.ID{Connection: 1}, u)
		if err := a.Close(); err == nil || !strings.Contains(err.Error(), "is lost") {
			t.Errorf("it ends with %v", err)
		}
		synctest.Wait() // or its last try may write to the directory as that is removed
	})
}

func TestAListSaysWhetherVideoWasEncodedAgain(t *testing.T) {
	t.Parallel()
	v := plain()
	for _, own := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			for _, u := range v.units[:50] {
				if u.Arrived = time.Now(); own {
					a.Unit(source.ID{Connection: 1}, u)
				} else {
					a.Frame(camera.Reencoded{Unit: u, Connection: 1})
				}
				time.Sleep(frame)
			}
			r.check(a.Close())
			r.wantListed(2*second, "h264 0-2")
			if l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk, dusk)); l.Spans[0].Reencoded == own {
				t.Errorf("with video of its own %v, it lists %+v", own, l)
			}
		})
	}
}

func TestAFleetKeepsEachCamerasNewestConnection(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		if _, err := StartFleet(r.Config); err != errTaken {
			t.Errorf("a fleet in an agent's directory gets %v", err)
		}
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		old, replacement := testkit.Must(fleet.Connect(name, nil)), testkit.Must(fleet.Connect(name, nil))
		for i, u := range v.units[:100] {
			if u.Arrived = time.Now(); i >= 50 {
				replacement.Unit(source.ID{Connection: 1}, u)
			}
			if i < 25 || i >= 50 {
				old.Unit(source.ID{Connection: 1}, u)
			}
			time.Sleep(frame)
		}
		r.check(fleet.Close())
		r.wantListed(4*second, "h264 0-1, h264 2-4, unknown 1-2")
	})
}

func TestAFleetsMemoryIsBoundedWhileItsDiskIsFull(t *testing.T) {
	t.Parallel()
	u := ingest.Unit{Codec: ingest.VP9, Data: make([]byte, ingest.MaxUnit)}
	synctest.Test(t, func(t *testing.T) {
		fleet, queued := testkit.Must(StartFleet(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})), 0
		defer fleet.Close()
		var all []connection
		for n := range 20 {
			all = append(all, testkit.Must(fleet.Connect(fmt.Sprint("drone-", n), nil)).(connection))
		}
		for _, c := range all {
			for range mostQueued / ingest.MaxUnit { // in no time, so none is written
				c.Unit(source.ID{}, u)
			}
			c.mu.Lock()
			queued += c.queued
			c.mu.Unlock()
		}
		if queued > 1<<30 {
			t.Errorf("%d MiB wait for the disk", queued>>20)
		}
		time.Sleep(second)
		last := all[len(all)-1]
		if last.Unit(source.ID{}, u); last.dropping {
			t.Error("a camera is not recorded again once the disk has caught up")
		}
	})
}

func TestWhatCannotBeKeptIsInTheLogAndFailsTheRun(t *testing.T) {
	t.Parallel()
	for what, u := range map[string]ingest.Unit{
		"an empty unit":              {Codec: ingest.Sorenson},
		"a keyframe with no header":  {Codec: ingest.H265, Key: true, Data: []byte(startCode + "\x26\x01\xaf")},
		"a source with no keyframes": plain().units[1],
	} {
		var log strings.Builder
		fleet := testkit.Must(StartFleet(Config{Dir: t.TempDir(), Log: slog.New(slog.NewTextHandler(&log, nil))}))
		testkit.Must(fleet.Connect(name, nil)).Unit(source.ID{}, u)
		if err := fleet.Close(); err == nil || !strings.Contains(log.String(), "not being recorded") {
			t.Errorf("%s: it ends with %v, and its log has %q", what, err, &log)
		}
	}
	a := testkit.Must(Start(Config{Dir: t.TempDir(), Camera: name, Codec: client.VP8, Log: slog.New(slog.DiscardHandler)}))
	if a.Picture(source.Picture{ID: source.ID{Connection: 1}, Bare: true}); a.Close() == nil {
		t.Error("a source with no video of its own, and no layer to keep, ends well")
	}
}
