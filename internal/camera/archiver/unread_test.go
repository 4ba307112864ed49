package archiver

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// recordUnread has a gateway record 20 s with no time to read them. The picture at 12.4 s lacks its end. It is for a test in a bubble.
func recordUnread(t *testing.T) *rig {
	a, r := startAtDusk(t)
	a.Close()
	fleet := testkit.Must(StartFleet(r.Config))
	call := testkit.Must(fleet.Connect(name, nil))
	for i, u := range plain().units[:500] {
		if u.Arrived = time.Now(); i == 310 {
			u.Data = slices.Concat(u.Data[:len(u.Data)/2], []byte{0x80})
		}
		call.Unit(source.ID{}, u)
		call.Picture(source.Picture{Unread: true})
		time.Sleep(frame)
	}
	r.check(fleet.Close())
	return r
}

func TestAPictureThatIsYetToBeReadIsNotListedAsSound(t *testing.T) {
	t.Parallel()
	plain()
	recorded := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		testkit.Must(0, os.CopyFS(recorded+"/"+name, os.DirFS(recordUnread(t).Dir+"/"+name)))
	})
	server := s3test.Start(t)
	c := Config{Dir: recorded, Camera: name, Store: testkit.Must(archive.OpenS3(server.URL)), Log: slog.New(slog.DiscardHandler)}
	want := func(unchecked int, listed string) {
		t.Helper()
		testkit.Must(Upload(t.Context(), c))
		for _, store := range []archive.Store{archive.Dir(c.Dir), c.Store, archive.Dir(server.Dir)} {
			l := testkit.Must(archive.List(t.Context(), store, name, dusk, dusk.Add(20*second), dusk))
			if got := told(t, store, 0, 20*second); got != listed || len(l.Unchecked()) != unchecked {
				t.Errorf("%T lists %s, of which %v is unchecked", store, got, l.Unchecked())
			}
		}
	}
	want(1, "h264 0-20")
	a := &Archiver{Config: c, disk: newDisk(c)}
	a.disk.takeStock()
	a.proofread(t.Context(), verify.NewAllowance(1))
	want(0, "h264 0-20, loss 12.4-13")
}

func TestAPictureThatIsYetToBeReadStaysSoInABucketsCopy(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r := recordUnread(t)
		r.check(os.RemoveAll(r.unreadNote("")))
		store, puts := newMemory(), 0
		u := r.uploaderTo(store)
		pieces, _ := r.lists()
		for _, p := range pieces {
			r.check(os.WriteFile(strings.TrimSuffix(r.path(p.Key()), "mp4")+"check", []byte("yet"), 0o600))
		}
		store.fault = func(method string, _ archive.Piece) error {
			puts += strings.Count(method, "PUT")
			return nil
		}
		if r.work(u, 10*second); puts != 2*len(pieces) {
			t.Errorf("%d pieces and their marks are sent as %d objects", len(pieces), puts)
		}
		fleet := testkit.Must(StartFleet(r.Config))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		fleet.Proofread(ctx, verify.NewAllowance(1))
		r.check(fleet.Close())
		r.wantListed(20*second, "h264 0-20, loss 12.4-13")
	})
}

func TestAPictureThatThereWasNoTimeToReadIsListedLater(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		r := recordUnread(t)
		fleet := testkit.Must(StartFleet(r.Config))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		fleet.Proofread(ctx, verify.NewAllowance(1))
		r.check(fleet.Close())
		r.wantListed(20*second, "h264 0-20, loss 12.4-13")
		r.wantClip(between(13*second, 20*second), v.pictures[325:500])
		store := newMemory()
		r.work(r.uploaderTo(store), 10*second)
		if left, _ := os.ReadDir(r.unreadNote("")); len(left) > 0 || len(store.objects) != 3 || told(t, store, 0, 20*second) != "h264 0-20, loss 12.4-13" {
			t.Errorf("%d are left to read, and the store has %v", len(left), store.keys())
		}
	})
}

func TestAPieceThatIsDeletedBeforeItIsReadIsReadFromTheStore(t *testing.T) {
	t.Parallel()
	plain()
	recorded := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		testkit.Must(0, os.CopyFS(recorded+"/"+name, os.DirFS(recordUnread(t).Dir+"/"+name)))
	})
	c := Config{Dir: recorded, Camera: name, Store: testkit.Must(archive.OpenS3(s3test.Start(t).URL)), Log: slog.New(slog.DiscardHandler)}
	testkit.Must(Upload(t.Context(), c))
	u := &uploader{disk: newDisk(c), store: c.Store}
	u.takeStock()
	pieces, _ := u.lists()
	for _, p := range pieces {
		testkit.Must(0, u.release(t.Context(), p))
	}
	for _, u.store = range []bucket{newMemory(), c.Store} { // at first it lacks its volume
		(&Archiver{Config: c, disk: u.disk, uploader: u}).proofread(t.Context(), verify.NewAllowance(1))
	}
	testkit.Must(Upload(t.Context(), c))
	l := testkit.Must(archive.List(t.Context(), c.Store, name, dusk, dusk.Add(20*second), dusk))
	if got := told(t, c.Store, 0, 20*second); got != "h264 0-20, loss 12.4-13" || len(l.Unchecked()) > 0 {
		t.Errorf("the store lists %s, of which %v is unchecked", got, l.Unchecked())
	}
}
