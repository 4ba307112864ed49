package archiver

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

func TestOnlyWhatCameByAKeyAfterItsRevocationIsSetAside(t *testing.T) {
	t.Parallel()
	v := plain()
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			a.Close()
			fleet := testkit.Must(StartFleet(r.Config))
			for i, key := range []string{"stolen", "stolen", "good", "stolen"} {
				time.Sleep(time.Until(dusk.Add(time.Duration(i) * 10 * second)))
				pilot := testkit.Must(fleet.ConnectByKey(name, key, nil))
				fleet.Heard(revocation.Of(), i == 0) // the relay is then cut off from the others
				for _, u := range v.units[:25] {
					u.Arrived = time.Now()
					pilot.Unit(source.ID{Connection: 1}, u)
					time.Sleep(frame)
				}
			}
			if restarts {
				r.check(fleet.Close())
				fleet = testkit.Must(StartFleet(r.Config))
			}
			fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: dusk.Unix() + 5}), true)
			time.Sleep(2 * second)
			r.check(fleet.Close())
			var starts []time.Duration
			for p := range r.store().Pieces(t.Context(), name, time.Time{}) {
				starts = append(starts, p.Start.Sub(dusk).Round(second))
			}
			if len(starts) != 2 || starts[0] != 0 || starts[1] != 20*second {
				t.Errorf("with a restart %v, the pieces begin at %v", restarts, starts)
			}
		})
	}
}

// fly sends a second of video by a key.
func fly(fleet *Fleet, key string, units []ingest.Unit) {
	pilot := testkit.Must(fleet.ConnectByKey(name, key, nil))
	for _, u := range units[:25] {
		u.Arrived = time.Now()
		pilot.Unit(source.ID{Connection: 1}, u)
		time.Sleep(frame)
	}
}

func TestADiskThatIsSwappedInIsToldWhichKeyItsPiecesCameBy(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		fly(fleet, "stolen", v.units)
		time.Sleep(time.Minute)
		r.check(os.Rename(r.Dir, filepath.Join(t.TempDir(), "old")))
		fly(fleet, "stolen", v.units)
		r.check(fleet.Close())
		fleet = testkit.Must(StartFleet(r.Config))
		fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: dusk.Unix() + 5}), true)
		time.Sleep(2 * second)
		r.check(fleet.Close())
		for p := range r.store().Pieces(t.Context(), name, time.Time{}) {
			t.Errorf("it lists %s", p.Key())
		}
	})
}

// wantEndAt requires that a store lists a flight from its start until a revocation, and no more.
func wantEndAt(t *testing.T, store archive.Store, start, revoked time.Time) {
	t.Helper()
	l := testkit.Must(archive.List(t.Context(), store, name, time.Time{}, time.Time{}, dusk))
	if len(l.Spans) != 1 || !l.From.Equal(start) || l.To.Before(revoked) || l.To.Sub(revoked) > 2*second {
		t.Errorf("revoked at %v, and %T lists %+v", revoked, store, l)
	}
}

func TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskTakesNoMark(t *testing.T) {
	t.Parallel()
	for _, into := range []time.Duration{0, 3 * second} {
		r := newRig(t)
		pieces, sound := r.flight()
		a := &Archiver{Config: r.Config, disk: r.disk}
		a.Store, a.fleet, a.notes = testkit.Must(archive.OpenS3(s3test.Start(t).URL)), &Fleet{}, map[string]*keyNote{}
		a.addNote(pieces[0].Recorder, &keyNote{id: "stolen"})
		for _, p := range pieces[:2] {
			r.check(a.Store.Put(t.Context(), name, p.Piece, sound[p.Key()]))
		}
		r.takeStock()
		r.sync = func(*os.File) error { return syscall.ENOSPC }
		revoked := pieces[1].Start.Add(into)
		a.fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: revoked.Unix()}), true)
		a.vet(&lanes{})
		r.check(a.judgeStore(t.Context()))
		r.check(a.Store.Put(t.Context(), name, pieces[2].Piece, sound[pieces[2].Key()])) // the uploader goes on
		wantEndAt(t, a.Store, pieces[0].Start, revoked)
		if l := testkit.Must(archive.List(t.Context(), a.Store, name, time.Time{}, time.Time{}, dusk)); into == 0 && l.To.After(revoked) {
			t.Errorf("the store lists %+v", l)
		}
		r.sync = func(*os.File) error { return nil }
		a.vet(&lanes{})
		r.takeStock()
		r.check(a.tellStore(t.Context(), true))
		wantEndAt(t, r.store(), pieces[0].Start, revoked)
		wantEndAt(t, a.Store, pieces[0].Start, revoked)
	}
}

func TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskHangs(t *testing.T) {
	for what, flying := range map[string]bool{"flying": true, "resting": false} {
		t.Run(what, func(t *testing.T) { revokeOnAHungDisk(t, flying) })
	}
}

func revokeOnAHungDisk(t *testing.T, flying bool) {
	t.Parallel()
	r := newRig(t)
	pieces, sound := r.flight()
	r.Store, r.disk.Log = testkit.Must(archive.OpenS3(s3test.Start(t).URL)), slog.New(slog.DiscardHandler)
	for _, p := range pieces {
		r.check(r.Store.Put(t.Context(), name, p.Piece, sound[p.Key()]))
	}
	r.check(r.writeWhole((&Archiver{Config: r.Config}).beside(notesFolder, pieces[0].Recorder), []byte("stolen")))
	fleet := testkit.Must(StartFleet(r.Config))
	defer fleet.stop()
	a := testkit.Must(fleet.Connect(name, nil)).(connection).Archiver
	defer a.stop()
	eventually(t, "it rests", func() bool { return a.disk.everStocked.Load() && !a.awake.Swap(true) })
	if a.disk.sync = func(*os.File) error { select {} }; flying {
		a.ended = make(chan struct{})
		go a.run(a.life)
	} else {
		a.awake.Store(false)
	}
	revoked := pieces[1].Start.Add(3 * second)
	a.fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: revoked.Unix()}), true)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * ms) {
		if testkit.Must(archive.List(t.Context(), a.Store, name, time.Time{}, time.Time{}, dusk)).To.Before(pieces[1].End()) {
			break
		}
	}
	wantEndAt(t, a.Store, pieces[0].Start, revoked)
}

func TestAFullDiskListsNothingOfARevokedKeyAndItsGoodVideoComesBackAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	pieces, _ := r.flight()
	r.sync = func(f *os.File) error { // an empty file takes no room
		if info := testkit.Must(f.Stat()); strings.HasSuffix(f.Name(), ".new") && info.Size() > 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	revoked := pieces[1].Start.Add(3 * second)
	if (&Archiver{Config: r.Config, disk: r.disk}).setAside(pieces[0].Recorder, revoked) == nil {
		t.Error("it would not try the disk again")
	}
	wantEndAt(t, r.store(), pieces[0].Start, pieces[1].Start)
	r.disk.close()
	r.start(r.Dir)
	r.takeStock()
	r.check((&Archiver{Config: r.Config, disk: r.disk}).setAside(pieces[0].Recorder, revoked))
	wantEndAt(t, r.store(), pieces[0].Start, revoked)
}

func TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskCannotBeClaimed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	pieces, sound := r.flight()
	a := &Archiver{Config: r.Config}
	a.Store, a.Log = testkit.Must(archive.OpenS3(s3test.Start(t).URL)), slog.New(slog.DiscardHandler)
	r.check(a.Store.Put(t.Context(), name, pieces[0].Piece, sound[pieces[0].Key()]))
	r.check(r.writeWhole(a.beside(notesFolder, pieces[0].Recorder), []byte("stolen")))
	r.disk.close()
	r.check(os.Remove(r.lock.Path()))
	r.check(os.Mkdir(r.lock.Path(), 0o700))
	r.check(os.RemoveAll(r.path("")))
	r.check(os.WriteFile(filepath.Clean(r.path("")), nil, 0o600)) // so that no mark can be written either
	fleet := testkit.Must(StartFleet(a.Config))
	defer fleet.Close()
	defer testkit.Must(fleet.Connect(name, nil)).(connection).stop()
	fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: 1}), true)
	for began := time.Now(); len(testkit.Must(archive.List(t.Context(), a.Store, name, time.Time{}, time.Time{}, dusk)).Spans) > 0; time.Sleep(100 * ms) {
		if time.Since(began) > time.Minute {
			t.Fatal("the store still lists it")
		}
	}
}

func TestWhatCameWhileAKeyWasKnownToBeGoodIsSparedAtEachRestart(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		pilot := testkit.Must(fleet.ConnectByKey(name, "stolen", nil))
		for _, u := range v.units[:50] {
			u.Arrived = time.Now()
			pilot.Unit(source.ID{Connection: 1}, u)
			time.Sleep(frame)
			fleet.Heard(revocation.Of(), true)
		}
		for range 2 {
			time.Sleep(2 * second)
			fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: dusk.Unix() - 3600}), true) // our clock is an hour ahead
			time.Sleep(2 * second)
			r.check(fleet.Close())
			fleet = testkit.Must(StartFleet(r.Config))
		}
		r.check(fleet.Close())
		if l := testkit.Must(archive.List(t.Context(), r.store(), name, time.Time{}, time.Time{}, dusk)); len(l.Spans) != 1 {
			t.Errorf("it lists %+v", l)
		}
	})
}

func TestARevokedKeysPiecesAreSetAsideHoweverLateARestoreBringsThem(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		pieces, sound := r.flight()
		for _, p := range pieces {
			r.check(os.Remove(r.path(p.Key())))
		}
		r.disk.close()
		a := &Archiver{Config: r.Config}
		r.check(r.writeWhole(a.beside(notesFolder, pieces[0].Recorder), []byte("stolen")))
		fleet := testkit.Must(StartFleet(r.Config))
		defer fleet.Close()
		for range 10 {
			fleet.Heard(revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: "stolen", At: 1}), true)
			time.Sleep(time.Minute)
		}
		r.check(r.writeWhole(r.path(pieces[1].Key()), sound[pieces[1].Key()]))
		time.Sleep(5 * time.Minute)
		for p := range r.store().Pieces(t.Context(), name, time.Time{}) {
			t.Errorf("it lists %s", p.Key())
		}
	})
}

func TestAPieceThatIsSetAsideLeavesTheStoresListToo(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.Store = testkit.Must(archive.OpenS3(s3test.Start(t).URL))
	pieces, sound := r.flight()
	for _, p := range pieces {
		r.check(r.Store.Put(t.Context(), name, p.Piece, sound[p.Key()]))
	}
	a := &Archiver{Config: r.Config, disk: r.disk}
	r.check(a.setAside(pieces[1].Recorder, pieces[1].Start))
	r.check(a.tellStore(t.Context(), true))
	if stored, kept := told(t, r.Store, 0, time.Hour), told(t, r.store(), 0, time.Hour); stored != kept {
		t.Errorf("the store lists %s, and the disk %s", stored, kept)
	}
}

func TestNoBackupBringsBackAPieceThatWasSetAside(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	pieces, sound := r.flight()
	a := &Archiver{Config: r.Config, disk: r.disk}
	r.check(a.setAside(pieces[1].Recorder, pieces[1].Start))
	want := told(t, r.store(), 0, time.Hour)
	bucket := testkit.Must(archive.OpenS3(s3test.Start(t).URL))
	for _, p := range pieces { // from a backup that was made before
		r.check(os.WriteFile(r.path(p.Key()), sound[p.Key()], 0o640))
		r.check(bucket.Put(t.Context(), name, p.Piece, sound[p.Key()]))
	}
	last := sound[pieces[2].Key()]
	r.check(os.WriteFile(r.path(archive.OpenKey), last[:len(last)-1], 0o640)) // as it was while it was open
	if kept := told(t, r.store(), 0, time.Hour); kept != want {
		t.Errorf("before recovery the disk lists %s; want %s", kept, want)
	}
	r.disk.close()
	r.Store = bucket
	testkit.Must(Upload(t.Context(), r.Config))
	if kept, stored := told(t, r.store(), 0, time.Hour), told(t, bucket, 0, time.Hour); kept != want || stored != want {
		t.Errorf("the disk lists %s and the store %s; want %s", kept, stored, want)
	}
}

func TestWhatOnlyTheStoreHasIsSetAsideAndStaysSoIfTheStoreForgets(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	pieces, sound := r.flight()
	for _, p := range pieces[1:] {
		r.check(r.remove(p))
	}
	a := &Archiver{Config: r.Config, disk: r.disk}
	a.unswept.Store(pieces[1].Recorder, pieces[1].Start)
	for _, store := range []string{"the store", "one from before the marks"} {
		a.Store = testkit.Must(archive.OpenS3(s3test.Start(t).URL))
		for _, p := range pieces {
			r.check(a.Store.Put(t.Context(), name, p.Piece, sound[p.Key()]))
		}
		r.check(a.tellStore(t.Context(), true))
		if stored, kept := told(t, a.Store, 0, time.Hour), told(t, r.store(), 0, time.Hour); stored != kept {
			t.Errorf("%s lists %s, and the disk %s", store, stored, kept)
		}
	}
}

func TestOfThePieceThatWasOpenAtARevocationOnlyWhatCameBeforeStays(t *testing.T) {
	t.Parallel()
	for _, deleted := range []bool{false, true} {
		r := newRig(t)
		pieces, sound := r.flight()
		a := &Archiver{Config: r.Config, disk: r.disk}
		a.Store = testkit.Must(archive.OpenS3(s3test.Start(t).URL))
		for _, p := range pieces {
			r.check(a.Store.Put(t.Context(), name, p.Piece, sound[p.Key()]))
		}
		revoked := pieces[1].Start.Add(3 * second)
		if deleted {
			r.check(r.remove(pieces[1]))
		}
		r.check(a.setAside(pieces[1].Recorder, revoked))
		a.unswept.Store(pieces[1].Recorder, revoked)
		r.check(a.tellStore(t.Context(), true))
		r.disk.close()
		testkit.Must(Upload(t.Context(), a.Config))
		for _, store := range []archive.Store{r.store(), a.Store} {
			l := testkit.Must(archive.List(t.Context(), store, name, time.Time{}, time.Time{}, dusk))
			if len(l.Spans) != 1 || !l.From.Equal(pieces[0].Start) || l.To.Before(revoked) || l.To.Sub(revoked) > 2*second {
				t.Errorf("deleted: %v, revoked at %v, and %T lists %+v", deleted, revoked, store, l)
			}
		}
		r.wantClip(between(0, time.Minute), plain().pictures[:testkit.Must(archive.List(t.Context(), r.store(), name, time.Time{}, time.Time{}, dusk)).To.Sub(pieces[0].Start)/frame])
	}
}

func TestAStoreListsNoShorterCopyOfAPieceThatWasMarkedAndNeverMoved(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	pieces, sound := r.flight()
	a := &Archiver{Config: r.Config, disk: r.disk}
	a.Store = testkit.Must(archive.OpenS3(s3test.Start(t).URL))
	testkit.Must(a.mark(pieces[1].Piece, pieces[1].Start, nil)) // and is killed
	r.check(a.tellStore(t.Context(), true))
	head, data := archive.Head(sound[pieces[1].Key()], 5*second)
	r.check(a.Store.Put(t.Context(), name, head, data))
	r.check(a.Store.Put(t.Context(), name, pieces[1].Piece, sound[pieces[1].Key()]))
	later := pieces[1].Piece // as the first version numbers another flight's, after a rollback
	later.Start = later.Start.Add(time.Minute)
	r.check(a.Store.Put(t.Context(), name, later, data))
	var starts []time.Time
	for p := range a.Store.Pieces(t.Context(), name, time.Time{}) {
		starts = append(starts, p.Start)
	}
	if len(starts) != 1 || !starts[0].Equal(later.Start) || archive.Dir(r.Dir).IsAside(name, later) {
		t.Errorf("it lists pieces from %v", starts)
	}
}
