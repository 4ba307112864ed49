package archiver

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// layCameras gives each of so many cameras a piece, a minute later than the last camera's.
func layCameras(t *testing.T, dir string, cameras int) (files []string) {
	for n := range cameras {
		r := newRig(t)
		r.epoch = dusk.Add(time.Duration(n) * time.Minute)
		r.send(plain().units[:50], nil)
		r.stop()
		pieces, _ := r.lists()
		camera := fmt.Sprint("cam", cameras-n)
		r.check(os.CopyFS(filepath.Join(dir, camera), os.DirFS(filepath.Join(r.Dir, name))))
		files = append(files, archive.Dir(dir).Path(camera, pieces[0].Key()))
	}
	return files
}

// crowd gives a directory more cameras than may keep their folders open. They come before any other.
func crowd(dir string) {
	for n := range mostUnwrittenPlaces + 20 {
		testkit.Must(0, os.MkdirAll(archive.Dir(dir).Path(fmt.Sprint("a", n), ""), 0o700))
	}
}

// openIn counts this process's descriptors beneath a directory.
func openIn(dir string) (n int) {
	for _, fd := range testkit.Must(filepath.Glob("/proc/self/fd/*")) {
		if path, _ := os.Readlink(fd); strings.HasPrefix(path, dir+"/") {
			n++
		}
	}
	return n
}

func TestCamerasThatHaveGoneKeepLittleOpenAndAreRecordedWhenTheyReturn(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		crowd(r.Dir)
		fleet := testkit.Must(StartFleet(r.Config))
		for range 2 {
			fly(fleet, "key", v.units)
			time.Sleep(9 * second)
			if synctest.Wait(); openIn(r.Dir) > mostUnwrittenPlaces+1 {
				t.Errorf("%d files are open", openIn(r.Dir))
			}
		}
		if _, err := StartFleet(r.Config); err != errTaken {
			t.Errorf("another gateway in its directory gets %v", err)
		}
		if _, err := Start(r.Config); err != errTaken {
			t.Errorf("an agent in its directory gets %v", err)
		}
		r.check(fleet.Close())
		r.wantListed(11*second, "h264 0-1, h264 10-11, unknown 1-10")
	})
}

func TestAStoreThatComesBackIsSentOnlySoManyPiecesAtOnce(t *testing.T) {
	t.Parallel()
	const cameras = mostUploads + 20
	var now, most atomic.Int32
	answer := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.Method {
		case http.MethodGet:
			io.WriteString(w, "<ListBucketResult><Name>video</Name><IsTruncated>false</IsTruncated></ListBucketResult>")
		case http.MethodHead:
			w.WriteHeader(http.StatusNotFound)
		default:
			io.Copy(io.Discard, r.Body)
			if n := now.Add(1); n > mostUploads {
				most.Store(n)
			}
			<-answer
			now.Add(-1)
			w.Header().Set("ETag", `"0"`)
		}
	}))
	defer store.Close()
	c := Config{Dir: t.TempDir(), Store: testkit.Must(archive.OpenS3(store.URL + "/video?plain-http=true&region=here")), Log: slog.New(slog.DiscardHandler)}
	layCameras(t, c.Dir, cameras)
	fleet := testkit.Must(StartFleet(c))
	defer fleet.Close()
	eventually(t, "the pool is full", func() bool { return now.Load() >= mostUploads })
	for range cameras {
		answer <- struct{}{}
	}
	if close(answer); most.Load() > 0 {
		t.Errorf("%d were sent at once", most.Load())
	}
}

func TestAShortDiskCostsOnlyTheOldestPiecesOfAllCameras(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	dir := t.TempDir()
	kernel(t, "ip link set lo up")
	kernel(t, "mount -t tmpfs -o size=40m tmpfs "+dir)
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	files := layCameras(t, dir, 40)
	c := Config{Dir: dir, Store: testkit.Must(archive.OpenS3(s3test.Start(t).URL)), Log: slog.New(slog.DiscardHandler)}
	fleet := testkit.Must(StartFleet(c))
	defer fleet.Close()
	eventually(t, "the store has them all", func() bool {
		for _, a := range fleet.all() {
			if !a.disk.everStocked.Load() || a.uploader.backlog() > 0 || !a.uploader.answers.Load() {
				return false
			}
		}
		return true
	})
	d := newDisk(c)
	free, size := space(dir)
	_, lacks := d.reserve(size)
	testkit.Must(0, os.WriteFile(dir+"/other", make([]byte, free-leastFree(size)-uint64(lacks)+4096), 0o600))
	eventually(t, "the oldest piece has made room", func() bool { return !d.shortAt(dir) && !exists(files[0]) })
	for n, file := range files[requestsAtOnce+1:] {
		if !exists(file) {
			t.Errorf("piece %d of %d is deleted too", requestsAtOnce+1+n, len(files))
		}
	}
}

func TestABacklogIsWrittenAPieceAtATime(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		var full atomic.Bool
		var most int
		a.Unchecked, a.disk.sync = true, func(f *os.File) error {
			if full.Load() {
				return syscall.ENOSPC
			}
			held := 0
			for _, u := range a.disk.unsaved {
				held += len(u.data)
			}
			if held > 0 && strings.HasSuffix(f.Name(), a.disk.unsaved[0].key()) {
				most = max(most, held)
			}
			return nil
		}
		filler := append([]byte(startCode+"\x0c"), strings.Repeat("\xff", 100_000)+"\x80"...)
		for i, u := range v.units {
			full.Store(i > 0)
			u.Arrived, u.Data = time.Now(), append(u.Data[:len(u.Data):len(u.Data)], filler...)
			a.Unit(source.ID{Connection: 1}, u)
			time.Sleep(frame)
		}
		full.Store(false)
		r.check(a.Close())
		if r.wantListed(30*second, "h264 0-30"); most > 5*pieceBytes/2 {
			t.Errorf("%d MiB of pieces were in memory at once", most>>20)
		}
	})
}

func TestADiskThatIsMountedLateGetsWhatRestingCamerasRecordedBeneathIt(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	for _, point := range []string{"", "/cam1"} {
		dir := t.TempDir()
		files := layCameras(t, dir, 3)
		if point == "" {
			crowd(dir)
		}
		fleet := testkit.Must(StartFleet(Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}))
		eventually(t, "its cameras rest", func() bool {
			return !slices.ContainsFunc(fleet.all(), func(a *Archiver) bool { return !a.tended.Load() || a.awake.Load() })
		})
		kernel(t, "mount -t tmpfs -o size=40m tmpfs "+dir+point)
		defer syscall.Unmount(dir+point, syscall.MNT_DETACH)
		testkit.Must(0, fleet.Close())
		for _, file := range files {
			if !exists(file) {
				t.Errorf("%s is hidden", file)
			}
		}
	}
}

func TestACameraIsRecordedThoughItsLockWasTakenWhileItRested(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		synctest.Wait()
		if !testkit.Must(r.lock.TryLock()) {
			t.Fatal("it has kept its lock")
		}
		defer r.lock.Close()
		fly(fleet, "key", v.units)
		r.check(fleet.Close())
		r.wantListed(second, "h264 0-1")
	})
}

func TestAnAgentWithACameraOfItsOwnRestartsBesideAGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		own := r.Config
		own.Camera = "mast"
		for start := range 3 {
			a, err := Start(own)
			if err != nil {
				t.Errorf("start %d: %v", start, err)
				break
			}
			time.Sleep(2 * time.Minute) // in which the gateway looks its directory over
			r.check(a.Close())
			time.Sleep(2 * time.Minute)
		}
		r.check(fleet.Close())
	})
}

func TestACameraThatFliesWaitsForNoRoundOfThoseThatRest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, turns := &Fleet{members: map[string]*member{}}, atomic.Int32{}
		for n := range 1000 {
			m := new(member)
			m.started.Store(&Archiver{life: t.Context()})
			m.started.Load().awake.Store(n == 0)
			f.members[fmt.Sprint(n)] = m
		}
		go f.keepDoing(t.Context(), chore{atOnce: func() int { return 4 }, every: often, urgent: func(*Archiver) bool { return false },
			do: func(a *Archiver, ctx context.Context) time.Duration {
				if sleep(ctx, second/5); a.awake.Load() {
					turns.Add(1)
				}
				return 0
			}})
		if time.Sleep(20 * second); turns.Load() < 10 {
			t.Errorf("it has had %d turns in 20 s", turns.Load())
		}
	})
}
