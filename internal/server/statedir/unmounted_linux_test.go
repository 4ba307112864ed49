package statedir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// It takes root to mount a disk, so a link to another filesystem stands for one.
func TestTheBarePlaceOfAnUnmountedDiskIsNotTakenForIt(t *testing.T) {
	disk, place := testkit.Must(os.MkdirTemp("/dev/shm", "disk")), filepath.Join(t.TempDir(), "mnt")
	defer os.RemoveAll(disk)
	device := func(path string) uint64 { return uint64(testkit.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Dev) }
	if device(disk) == device(filepath.Dir(place)) {
		t.Skip("there is no second filesystem")
	}
	path := filepath.Join(place, "state")
	os.Symlink(disk, place)
	d := testkit.Must(Lock(path))
	defer d.Close()
	os.Remove(place)
	for _, left := range []string{"nothing", "a folder"} {
		if d.Hold() == nil {
			t.Errorf("with %s in its place, it would be written to", left)
		}
		os.MkdirAll(path, 0o700)
	}
	os.RemoveAll(place)
	os.Symlink(disk, place)
	if err := d.Hold(); err != nil {
		t.Errorf("once it is back: %v", err)
	}
	if _, err := Lock(path); err == nil {
		t.Error("a second relay can use it too")
	}
}

func TestADirectoryThatWasDeletedIsLockedAgain(t *testing.T) {
	path := t.TempDir()
	d := testkit.Must(Lock(path))
	defer d.Close()
	os.RemoveAll(path)
	if err := d.Hold(); err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(path); err == nil {
		t.Error("a second relay can use it too")
	}
}

func TestTheBarePlaceOfABindMountIsNotTakenForIt(t *testing.T) {
	if !testkit.Isolated(t) {
		return
	}
	place := t.TempDir()
	if err := syscall.Mount(t.TempDir(), place, "", syscall.MS_BIND, ""); err != nil {
		t.Skip("this system allows no mounts:", err)
	}
	d := testkit.Must(Lock(filepath.Join(place, "state")))
	defer d.Close()
	if testkit.Must(0, syscall.Unmount(place, syscall.MNT_DETACH)); d.Hold() == nil {
		t.Error("it would be written to")
	}
}
