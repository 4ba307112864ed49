package archiver

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// A named pipe in each folder stands for a disk that has stalled.
func TestFewOfAFleetsIdleCamerasWaitInAStalledDisk(t *testing.T) {
	t.Parallel()
	c, pipes := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, map[string]*os.File{}
	for i := range 3 * pollsAtOnce {
		d := newDisk(Config{Dir: c.Dir, Camera: "cam" + strconv.Itoa(i)})
		os.MkdirAll(filepath.Join(d.path(""), "2026-01-01"), 0o700)
		syscall.Mkfifo(d.agesPath(), 0o600)
		pipes[d.agesPath()] = nil
	}
	fleet, waiting := testkit.Must(StartFleet(c)), 0
	defer fleet.Close()
	for began, more := time.Now(), 10; more > 0 && time.Since(began) < time.Minute; {
		if waiting >= pollsAtOnce {
			more--
		}
		time.Sleep(100 * time.Millisecond)
		for path, open := range pipes {
			if open == nil {
				if pipes[path], _ = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); pipes[path] != nil { // only if it has a reader
					waiting++
				}
			}
		}
	}
	for path := range pipes {
		defer testkit.Must(os.OpenFile(path, os.O_RDWR, 0)).Close()
		defer pipes[path].Close()
		os.Remove(path)
	}
	if waiting != pollsAtOnce {
		t.Errorf("%d of %d are waiting", waiting, len(pipes))
	}
}

func TestVideoIsWrittenThoughEveryTurnAtTheDiskIsTaken(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		for range pollsAtOnce {
			fleet.config.polls <- struct{}{}
		}
		fleet.Heard(nil, false)
		time.Sleep(2 * time.Minute)
		fly(fleet, "", v.units)
		r.check(fleet.Close())
		if l := testkit.Must(archive.List(t.Context(), r.store(), name, time.Time{}, time.Time{}, time.Now())); len(l.Spans) != 1 {
			t.Errorf("it lists %+v", l)
		}
	})
}
