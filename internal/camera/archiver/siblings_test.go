package archiver

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// sibling is another process, which writes or not.
type sibling struct {
	writes atomic.Bool
	uplink client.Room
}

func (*sibling) Met() bool                { return true }
func (s *sibling) MayWrite(string) bool   { return s.writes.Load() }
func (s *sibling) Uplinks() []client.Room { return []client.Room{s.uplink} }

// twoFleets share a directory, and the older has the camera's lock.
func twoFleets(t *testing.T) (older, newer *Fleet, other *sibling, r *rig) {
	a, r := startAtDusk(t)
	a.Close()
	other = new(sibling)
	other.writes.Store(true)
	r.Siblings = other
	return testkit.Must(StartFleet(r.Config)), testkit.Must(StartFleet(r.Config)), other, r
}

func recordedLength(r *rig) (length time.Duration) {
	for p := range r.store().Pieces(r.Context(), name, time.Time{}) {
		length += p.Length
	}
	return length
}

func TestANewerProcessRecordsACameraAtOnceAndTakesItsLockWhenTheOlderYields(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		older, newer, other, r := twoFleets(t)
		fly(older, "key", v.units)
		pilot := testkit.Must(newer.ConnectByKey(name, "key", nil))
		send := func(from, to int) {
			for _, u := range v.units[from:to] {
				u.Arrived = time.Now()
				pilot.Unit(source.ID{Connection: 1}, u)
				time.Sleep(frame)
			}
		}
		send(0, 50)
		guest := &pilot.(connection).disk.guest
		if length := recordedLength(r); !guest.Load() || length < 2*second {
			t.Errorf("the disk has %v while the older has the lock: %v", length, guest.Load())
		}
		older.Yield(func(string) bool { return true })
		if send(50, 75); !guest.Load() {
			t.Error("a camera that is in use was yielded")
		}
		older.Yield(func(string) bool { return false })
		other.writes.Store(false)
		if send(75, 125); guest.Load() {
			t.Error("the newer has not taken the lock")
		}
		r.check(older.Close())
		r.check(newer.Close())
		pieces := 0
		for range r.store().Pieces(t.Context(), name, time.Time{}) {
			pieces++
		}
		if left := testkit.Must(filepath.Glob(archive.Dir(r.Dir).Path(name, "open*"))); pieces != 2 || recordedLength(r) != 6*second || left != nil {
			t.Errorf("there are %d pieces of %v, and %v", pieces, recordedLength(r), left)
		}
	})
}

func TestAGuestSetsAsideWhatCameByARevokedKey(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		older, newer, _, r := twoFleets(t) // the older hears nothing, as if it were paused
		newer.Heard(revocation.Of(), true)
		fly(newer, "good", v.units)
		time.Sleep(10 * second)
		fly(newer, "stolen", v.units)
		newer.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: dusk.Unix() + 5}), true)
		time.Sleep(2 * second)
		if length := recordedLength(r); length != second {
			t.Errorf("%v is listed, want the good key's second", length)
		}
		r.check(older.Close())
		r.check(newer.Close())
	})
}

func TestAnUploadGivesWayToASiblingsLivePicture(t *testing.T) {
	f := &Fleet{config: Config{Siblings: &sibling{uplink: client.Room{Measured: true, Shed: true}}}}
	if room := f.room(); !room.Measured || !room.Shed {
		t.Errorf("its room is %+v", room)
	}
}

func TestAFleetsHealthShowsAFailingDiskAndALoss(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		fly(fleet, "key", v.units)
		if h := fleet.Health(); h.Unsaved > second || !h.LostAt.IsZero() || h.Free <= 0 || h.Free >= 1 {
			t.Errorf("a sound fleet has %+v", h)
		}
		time.Sleep(second)
		mend := blockFolder(r)
		fly(fleet, "key", v.units)
		time.Sleep(20 * second)
		if h := fleet.Health(); h.Unsaved < 20*second || !h.LostAt.IsZero() {
			t.Errorf("one whose disk fails has %+v", h)
		}
		fleet.queued.Add(mostQueuedInAll)
		fly(fleet, "key", v.units)
		fleet.queued.Add(-mostQueuedInAll)
		mend()
		time.Sleep(2 * second)
		if h := fleet.Health(); h.Unsaved != 0 || time.Since(h.LostAt) > 3*second {
			t.Errorf("one that has run out of memory, and been mended, has %+v", h)
		}
		if fleet.Close() == nil {
			t.Error("it closes as if nothing were lost")
		}
	})
}

// blockFolder puts a file where the camera's folder was.
func blockFolder(r *rig) (mend func()) {
	folder := filepath.Join(r.Dir, name)
	r.check(os.Rename(folder, folder+"-away"))
	r.check(os.WriteFile(folder, nil, 0o600))
	return func() {
		r.check(os.Remove(folder))
		r.check(os.Rename(folder+"-away", folder))
	}
}
