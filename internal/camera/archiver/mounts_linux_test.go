package archiver

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/mounted"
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

// fill leaves a disk with so many bytes free.
func fill(t *testing.T, dir string, left uint64) {
	free, _ := space(dir)
	if err := os.WriteFile(filepath.Join(dir, "filler"), make([]byte, free-left), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestADiskThatIsMountedLateGetsWhatItHidesOnceItHasRoom(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r, disk, point := newRig(t), t.TempDir(), t.TempDir()
	kernel(t, "mount -t tmpfs -o size=64m tmpfs "+disk)
	defer kernel(t, "umount -l "+disk+" "+point)
	fill(t, disk, 1<<20)
	r.start(point)
	r.send(plain().units, func(i int, _ *unit) bool {
		if i == 600 {
			kernel(t, "mount --bind "+disk+" "+point)
		}
		return true
	})
	r.check(os.Remove(filepath.Join(disk, "filler")))
	r.stop()
	r.wantClip(between(0, 30*second), plain().pictures)
}

func TestAReserveThatWasUsedComesBackFromWhatTheStoreHas(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	const size = 128 << 20
	r, dir := newRig(t), t.TempDir()
	kernel(t, "mount -t tmpfs -o size=128m tmpfs "+dir)
	defer kernel(t, "umount -l "+dir)
	r.start(dir)
	r.send(padded(plain().units, 10_000), nil)
	for r.spendReserve() {
	}
	fill(t, dir, leastFree(size))
	u := r.uploaderTo(newMemory())
	r.onFlush = func() { testkit.Must(u.step(t.Context())) }
	r.send(padded(plain().units, 10_000), nil)
	if has, lacks := r.reserve(size); lacks > 0 {
		t.Errorf("the reserve has %d bytes, and lacks %d", has, lacks)
	}
	r.stop()
}

func TestOnlyADirectoryThatCannotBeMeantIsRefusedAtTheStart(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r := newRig(t)
	r.flight()
	awaited, unlisted := filepath.Join(r.Dir, "my disk"), filepath.Join(r.Dir, "my")
	r.check(os.Mkdir(awaited, 0o700))
	r.check(os.Mkdir(unlisted, 0o700))
	mounted.Fstab = filepath.Join(t.TempDir(), "fstab")
	r.check(os.WriteFile(mounted.Fstab, []byte("/dev/sda1 / ext4\n#/dev/sdb1 "+unlisted+" ext4\n/dev/sdc1 "+strings.ReplaceAll(awaited, " ", `\040`)+" ext4 nofail\n"), 0o600))
	kernel(t, "mount --bind "+r.Dir+" "+r.Dir+"; mount -o remount,bind,ro "+r.Dir)
	defer kernel(t, "umount -l "+r.Dir)
	for dir, refused := range map[string]bool{awaited + "/rec": false, awaited: false, r.Dir: false, unlisted: true, unlisted + "/rec": true} {
		c := r.Config
		c.Dir, c.Camera = dir, "another"
		if err := newDisk(c).claim(); err == nil || (&Archiver{Config: c}).refuses(err) != refused {
			t.Errorf("an agent on %s, after %v: refused is %v", dir, err, !refused)
		}
		fleet, err := StartFleet(c)
		if err != nil != refused {
			t.Errorf("a gateway on %s: %v", dir, err)
		} else if err == nil {
			fleet.Close()
		}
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

func TestADiskThatFstabDoesNotNameIsAwaitedIfAUnitDoesOrItWasRecordedOn(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r, media := newRig(t), t.TempDir()
	r.start(media + "/card/rec")
	r.Notes = t.TempDir() + "/notes"
	r.flight()
	r.check(os.RemoveAll(media + "/card"))
	r.check(os.Mkdir(media+"/unit", 0o700))
	r.check(os.Symlink("unit/rec", media+"/link"))
	r.check(os.MkdirAll(media+"/marked/NOT_MOUNTED", 0o700))
	mounted.Units = t.TempDir() + "/unit.mount"
	r.check(os.WriteFile(mounted.Units, []byte("[Mount]\nWhere="+media+"/unit\nWhere="+media+"/marked\n"), 0o600))
	kernel(t, "mount --bind "+media+" "+media+"; mount -o remount,bind,ro "+media)
	defer kernel(t, "umount -l "+media)
	for dir, refused := range map[string]bool{"/card/rec": false, "/unit/rec": false, "/link": false, "/marked/rec": false, "/crad/rec": true} {
		c := r.Config
		c.Dir = media + dir
		if err := newDisk(c).claim(); err == nil || c.isMistake(err) != refused {
			t.Errorf("an agent on %s, after %v: refused is %v", dir, err, !refused)
		}
	}
}

func TestNothingIsHeldOpenOnADiskThatHasGone(t *testing.T) {
	t.Parallel()
	for _, idle := range []bool{false, true} {
		r, gone := newRig(t), t.TempDir()+"/gone"
		r.start(t.TempDir() + "/disk")
		r.send(plain().units[:50], nil)
		if idle {
			r.pass(r.now + 10*second)
		}
		r.check(os.Rename(r.Dir, gone))
		r.check(os.WriteFile(r.Dir, nil, 0o600)) // so nothing can be made in its place
		r.cutter.finish()
		r.take(r.flush(r.now))
		if err := r.save(); (err == nil) != idle {
			t.Fatalf("idle %v: got %v", idle, err)
		}
		for _, open := range testkit.Must(filepath.Glob("/proc/self/fd/*")) {
			if path, _ := os.Readlink(open); strings.HasPrefix(path, gone) {
				t.Errorf("idle %v: %s is open", idle, path)
			}
		}
	}
}
