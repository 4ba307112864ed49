package archiver

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// merge copies one directory over another, as cp does.
func (r *rig) merge(from, to string) {
	r.check(fs.WalkDir(os.DirFS(from), name, func(file string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, file), 0o700)
		}
		return os.WriteFile(filepath.Join(to, file), testkit.Must(os.ReadFile(filepath.Join(from, file))), 0o600)
	}))
}

func TestABackupThatWasMadeWhileRecordingChangesNoClip(t *testing.T) {
	t.Parallel()
	for _, at := range []int{20, 420} {
		r, backup := newRig(t), t.TempDir()
		r.send(plain().units, func(i int, u *unit) bool {
			if i < 40 { // so the first piece is dated anew
				u.arrived += time.Duration(40-i) * 10 * ms
			}
			if i == at {
				r.merge(r.Dir, backup)
			}
			return true
		})
		r.stop()
		want, _, err := cut(t, r.store(), between(0, 29*second))
		r.check(err)
		r.merge(backup, r.Dir)
		for _, state := range []string{"copied in", "recovered"} {
			if got, _, err := cut(t, r.store(), between(0, 29*second)); got != want {
				t.Errorf("once that of frame %d is %s, the clip is %+v with %v, want %+v", at, state, got, err, want)
			}
			r.start(r.Dir)
			r.close()
		}
	}
}

func TestAgentsThatRunFromCopiesOfADirectoryHaveATakeEach(t *testing.T) {
	t.Parallel()
	for _, sameRecorder := range []bool{false, true} { // which pieces in a bucket may have
		r, spare := newRig(t), newRig(t)
		r.send(plain().units[:25], nil)
		r.stop()
		spare.close()
		r.merge(r.Dir, spare.Dir)
		r.start(r.Dir)
		if spare.start(spare.Dir); sameRecorder {
			spare.last.Recorder = r.last.Recorder[:8]
			r.last.Recorder = spare.last.Recorder
		}
		r.pass(10 * second)
		spare.pass(13 * second)
		r.flight()
		spare.flight()
		r.merge(spare.Dir, r.Dir)
		all := between(10*second, time.Minute)
		takes := wantRefusal(t, r.store(), all, http.StatusConflict).Takes
		for i, began := range []time.Duration{10 * second, 13 * second} {
			all.Take = takes[i]
			if times := r.wantClip(all, plain().pictures); times[749] != began+749*frame {
				t.Errorf("take %s ends at %v", all.Take, times[749])
			}
		}
	}
}

func TestAnOldDiskListsNoHoleOverWhatWasRecordedSince(t *testing.T) {
	t.Parallel()
	r, old := newRig(t), t.TempDir()
	store := r.Dir
	for i, dir := range []string{store, store, old} {
		r.close()
		r.start(dir)
		r.pass([]time.Duration{0, 10 * second, 200 * second}[i])
		r.send(plain().units[:100], nil)
		if r.stop(); i == 0 {
			r.merge(store, old)
		}
	}
	r.merge(store, old)
	r.wantListed(204*second, "h264 0-4, h264 10-14, h264 200-204, restart 4-10, unknown 14-200")
	r.wantClip(between(11*second, 204*second), slices.Concat(plain().pictures[25:100], plain().pictures[:100]))
	if narrow := told(t, r.store(), 190*second, 204*second); narrow != "h264 200-204, unknown 190-200" {
		t.Errorf("a narrow list has %s", narrow)
	}
	wantRefusal(t, r.store(), between(190*second, 191*second), http.StatusServiceUnavailable)
}

func TestAFlightOnAnotherCardIsNoHole(t *testing.T) {
	t.Parallel()
	r, a, b, notes := newRig(t), t.TempDir(), t.TempDir(), t.TempDir()
	for i, card := range []string{a, a, b, a} {
		r.close()
		r.start(card)
		r.Notes = notes
		r.cutter.last = testkit.Must(r.recover())
		r.pass(time.Duration(i) * 10 * second)
		r.send(plain().units[:100], nil)
		r.stop()
	}
	r.wantListed(34*second, "h264 0-4, h264 10-14, h264 30-34, restart 4-10, unknown 14-30")
	wantRefusal(t, r.store(), between(21*second, 22*second), http.StatusServiceUnavailable)
}

func TestAPieceThatACrashLeftOpenOutlivesAnyMerge(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		r, backup := newRig(t), t.TempDir()
		r.send(v.units[:200], nil)
		r.close()
		r.merge(r.Dir, backup)
		r.start(t.TempDir())
		r.pass(10 * second)
		r.send(v.units[:100], nil)
		r.merge(r.Dir, backup)
		if got := told(t, archive.Dir(backup), 0, 7*second); got != "h264 0-7.96" {
			t.Errorf("after the next backup, that has %s", got)
		}
		r.check(os.Remove(filepath.Join(backup, name, "lock")))
		r.merge(backup, r.Dir)
		for range 3 {
			time.Sleep(time.Minute)
			r.write()
		}
		r.takeStock()
		if unsent, _ := r.lists(); len(unsent) == 0 || !unsent[0].Start.Equal(dusk) {
			t.Errorf("once it is restored, %v can be uploaded", unsent)
		}
		r.stop()
		r.wantClip(between(0, 14*second), slices.Concat(v.pictures[:199], v.pictures[:100]))
	})
}

// The first version goes on with the recorder and the number of the last piece that it finds.
func TestPiecesThatOnlyShareANumberAreNoTwins(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.flight()
	recorder := r.last.Recorder
	r.start(r.Dir)
	r.last.Recorder, r.last.Number, r.last.Start = recorder, 1, time.Time{}
	r.pass(40 * second)
	r.send(plain().units[:375], nil)
	r.stop()
	r.wantClip(between(0, time.Minute), slices.Concat(plain().pictures, plain().pictures[:375]))
}

func TestARunningFleetTakesUpACameraThatIsRestored(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.flight()
		c := r.Config
		c.Dir = t.TempDir()
		fleet := testkit.Must(StartFleet(c))
		defer fleet.Close()
		r.merge(r.Dir, c.Dir)
		time.Sleep(2*time.Minute + second)
		fleet.mu.Lock()
		defer fleet.mu.Unlock()
		if m := fleet.members[name]; m == nil {
			t.Error("it is not taken up")
		} else if all, _ := testkit.Must(m.archiver()).disk.lists(); len(all) != 3 {
			t.Errorf("it has %d pieces", len(all))
		}
	})
}

func TestTheTimeSinceABackupOfTheLastRunIsNotKnown(t *testing.T) {
	t.Parallel()
	for _, frames := range []int{200, 500} {
		r, backup, notes := newRig(t), t.TempDir(), filepath.Join(t.TempDir(), "notes")
		r.Notes = notes
		r.onFlush = func() { // the last note has been written
			r.noting.Lock()
			defer r.noting.Unlock()
		}
		r.send(plain().units[:frames], func(i int, _ *unit) bool {
			if i == 101 {
				r.merge(r.Dir, backup)
			}
			return true
		})
		r.close()
		r.start(backup)
		r.Notes = notes
		r.cutter.last = testkit.Must(r.recover())
		r.pass(30 * second)
		r.send(plain().units[:100], nil)
		r.stop()
		r.wantListed(34*second, "h264 0-3.96, h264 30-34, unknown 3.96-30")
	}
}

func TestTheTimeSinceABackupIsNotKnownAfterALossOfPowerEither(t *testing.T) {
	t.Parallel()
	r, backup, notes := newRig(t), t.TempDir(), filepath.Join(t.TempDir(), "notes")
	var synced []byte
	r.Notes, r.sync = notes, func(file *os.File) error {
		if note, err := os.ReadFile(file.Name()); err == nil && filepath.Dir(file.Name()) == notes {
			synced = note
		}
		return nil
	}
	r.onFlush = func() { // the last note has been written
		r.noting.Lock()
		defer r.noting.Unlock()
	}
	r.send(plain().units[:500], func(i int, _ *unit) bool {
		if i == 101 {
			r.merge(r.Dir, backup)
		}
		return true
	})
	r.onFlush()
	r.close()
	r.check(os.WriteFile(r.lastRunPath(), synced, 0o600))
	r.start(backup)
	r.Notes = notes
	r.cutter.last = testkit.Must(r.recover())
	r.pass(30 * second)
	r.send(plain().units[:100], nil)
	r.stop()
	r.onFlush()
	r.wantListed(34*second, "h264 0-3.96, h264 30-34, unknown 3.96-30")
}
