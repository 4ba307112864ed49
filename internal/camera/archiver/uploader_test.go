package archiver

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestTheStoreCatchesUpAfterAnOutageAndAfterLosingItsDisk(t *testing.T) {
	t.Parallel()
	server, r := s3test.Start(t), newRig(t)
	r.Store = testkit.Must(archive.OpenS3(server.URL))
	store, u := r.Store, newUploader(r.disk)
	ended := make(chan struct{})
	go func() { u.run(t.Context()); close(ended) }()
	t.Cleanup(func() { <-ended })
	var sent []string
	record := func(until time.Duration) {
		r.send(plain().units[:25], nil)
		r.pass(until)
		sent = append(sent, plain().pictures[:25]...)
	}
	caughtUp := func() bool { return told(t, store, 0, time.Hour) == told(t, r.store(), 0, time.Hour) }
	record(10 * second)
	eventually(t, "the first piece is stored", caughtUp)

	server.Kill()
	for at := 20 * second; at < 70*second; at += 10 * second {
		record(at)
	}
	eventually(t, "the outage is noticed", u.failing.Load)
	if l, err := archive.List(t.Context(), store, name, dusk, dusk, dusk); err == nil {
		t.Errorf("a dead store lists %+v", l)
	}
	server.Restart()
	eventually(t, "it catches up", caughtUp)

	for i, lost := range []int{3, 7} {
		server.Kill()
		files := testkit.Must(filepath.Glob(filepath.Join(server.Dir, name, "v1/*/*/*.mp4")))
		for _, file := range files[len(files)-lost:] {
			os.Remove(file)
		}
		server.Restart()
		record(time.Duration(2+i) * time.Minute)
		eventually(t, "what the store lost is sent again", caughtUp)
	}
	_, file, err := cut(t, store, between(0, time.Hour))
	r.check(err)
	if got, _ := play(file); !slices.Equal(got, sent) {
		t.Errorf("the store's clip has %d pictures, which are not the %d that were sent", len(got), len(sent))
	}
	r.wantClip(between(0, time.Hour), sent) // nothing is deleted from a disk that has room
}

func TestUploadSendsWhatACrashedAgentLeft(t *testing.T) {
	t.Parallel()
	server, r := s3test.Start(t), newRig(t)
	r.send(looped(405), nil) // more than a listing's first page
	r.close()
	r.Store = testkit.Must(archive.OpenS3(server.URL))
	for _, want := range []int{41, 0} {
		if sent, err := Upload(t.Context(), r.Config); sent != want || err != nil {
			t.Errorf("it sends %d pieces with %v, want %d", sent, err, want)
		}
	}
	store := testkit.Must(archive.OpenStore(server.URL))
	for from, want := range map[time.Duration]string{0: "h264 0-404.76, unknown 404.76-500", 333 * second: "h264 330-404.76, unknown 404.76-500"} {
		if got := told(t, store, from, 500*second); got != want {
			t.Errorf("from %v it lists %s, want %s", from, got, want)
		}
	}
}

func TestAPieceThatTheDiskHasDamagedNeverReplacesTheStoresCopy(t *testing.T) {
	t.Parallel()
	server, r := s3test.Start(t), newRig(t)
	r.send(plain().units, nil)
	r.stop()
	r.Store = testkit.Must(archive.OpenS3(server.URL))
	testkit.Must(Upload(t.Context(), r.Config))
	_, pieces := r.lists()
	r.check(os.Truncate(r.path(pieces[2].Key()), pieces[2].Size/2))
	r.check(os.Truncate(archive.Dir(server.Dir).Path(name, pieces[0].Key()), pieces[0].Size/2)) // which a sound one must replace
	r.check(testkit.Must(Start(r.Config)).Close())
	testkit.Must(Upload(t.Context(), r.Config))
	_, file, err := cut(t, r.Store, between(0, 30*second))
	r.check(err)
	if got, _ := play(file); !slices.Equal(got, plain().pictures) {
		t.Errorf("the store has %d pictures, which are not those that it confirmed", len(got))
	}
}

func TestABacklogIsSentAtOnceWhenKeysThatWereRefusedAreTakenAgain(t *testing.T) {
	t.Parallel()
	plain()
	for _, refused := range []time.Duration{50 * time.Minute, time.Hour, 70 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			r, store := newRig(t), newMemory()
			r.flight()
			u := r.uploaderTo(store)
			store.fault = func(string, archive.Piece) error { return fs.ErrPermission }
			r.work(u, refused)
			store.fault = newMemory().fault
			if r.work(u, 70*second); len(store.objects) != 3 {
				t.Errorf("after %v, the store has %v", refused, store.keys())
			}
		})
	}
}
