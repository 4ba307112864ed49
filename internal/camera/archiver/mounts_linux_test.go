package archiver

import (
	"os"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestWhatIsRecordedBeneathAMountPointIsMovedOntoItsDisk(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	for what, changes := range map[string][]int{ // the frames at which it comes and goes
		"away once":       {0, 100, 600},
		"away twice":      {0, 50, 300, 400, 700},
		"mounted late":    {600},
		"after the last":  {0, 100, 750},
		"mounted on top":  {0, -300},
		"away at the end": {300, 600},
	} {
		r, disk, point, mounted := newRig(t), t.TempDir(), t.TempDir(), false
		change := func(frame int) {
			for _, at := range changes {
				if at != frame && -at != frame {
					continue
				}
				if r.fetching.Wait(); mounted && at > 0 {
					kernel(t, "umount -l "+point)
				} else {
					kernel(t, "mount --bind "+disk+" "+point)
				}
				mounted = !mounted || at < 0
			}
		}
		change(0)
		r.start(point)
		r.send(plain().units, func(i int, _ *unit) bool {
			if i > 0 {
				change(i)
			}
			return true
		})
		r.pass(r.now + 2*idle)
		change(750)
		r.stop()
		kernel(t, "while umount -l "+point+"; do :; done")
		onDisk, beneath := r.piecesIn(os.DirFS(disk+"/"+name+"/v1")), r.piecesIn(os.DirFS(r.path("")))
		if !mounted {
			if len(onDisk) != 2 || len(beneath) == 0 {
				t.Errorf("%s: the disk has %d pieces, and its mount point %d", what, len(onDisk), len(beneath))
			}
			continue
		}
		if r.Dir = disk; len(beneath) > 0 || r.hidden.Load() > 0 {
			t.Errorf("%s: %d pieces are left beneath", what, len(beneath))
		}
		r.wantListed(30*second, "h264 0-30")
		r.wantClip(between(0, 30*second), plain().pictures)
	}
}

func TestACrashedAgentsDiskIsUploadedThoughItIsReadOnly(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r, store := newRig(t), newMemory()
	r.send(plain().units[:330], nil)
	r.close()
	kernel(t, "mount --bind "+r.Dir+" "+r.Dir+"; mount -o remount,bind,ro "+r.Dir)
	defer kernel(t, "umount -l "+r.Dir)
	u := &uploader{disk: newDisk(r.Config), store: store}
	if sent, err := u.sendAll(t.Context()); sent != 2 || err != nil {
		t.Errorf("it sends %d, with %v", sent, err)
	}
	if got, want := told(t, store, 0, 20*second), told(t, r.store(), 0, 20*second); got != want {
		t.Errorf("the store has %s, and the disk %s", got, want)
	}
}

// Its kills come while the disk is full, too.
func TestEachFrameIsInAClipThoughARealDiskFillsAmongTheFaults(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	disk := t.TempDir()
	kernel(t, "mount -t tmpfs -o size=128m tmpfs "+disk)
	defer kernel(t, "umount -l "+disk)
	os.Setenv("TMPDIR", disk) // the process is this test's alone
	endure(t, 1000, *seeds/3, func(full bool) {
		filler := testkit.Must(os.Create(disk + "/filler"))
		defer filler.Close()
		if free, _ := space(disk); full {
			testkit.Must(0, allocate(filler, int64(free)))
		}
	})
}

func TestADiskThatRunsOutOfFilesIsClearedOfWhatTheStoreHas(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r, dir, store := newRig(t), t.TempDir(), newMemory()
	kernel(t, "mount -t tmpfs -o size=64m,nr_inodes=20 tmpfs "+dir)
	defer kernel(t, "umount -l "+dir)
	r.start(dir)
	u := r.uploaderTo(store)
	r.onFlush = func() { testkit.Must(u.step(t.Context())) }
	r.send(looped(200), nil)
	r.stop()
	if len(store.objects) != 19 {
		t.Errorf("the store has %d pieces", len(store.objects))
	}
}

func TestADiskThatALinkIsTurnedFromKeepsItsPieces(t *testing.T) {
	t.Parallel()
	r, old, link := newRig(t), t.TempDir(), t.TempDir()+"/link"
	r.check(os.Symlink(old, link))
	r.start(link)
	r.send(plain().units, func(i int, _ *unit) bool {
		if i == 600 {
			r.check(os.Remove(link))
			r.check(os.Symlink(t.TempDir(), link))
		}
		return true
	})
	r.stop()
	if left := r.piecesIn(os.DirFS(old + "/" + name + "/v1")); len(left) != 2 {
		t.Errorf("it has %d", len(left))
	}
}
