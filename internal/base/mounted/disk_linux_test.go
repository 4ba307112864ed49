package mounted

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func want(t *testing.T, d *Disk, when string, err error) {
	t.Helper()
	if got := d.Check(); !errors.Is(got, err) {
		t.Errorf("%s: got %v, want %v", when, got, err)
	}
}

func bind(t *testing.T, disk, point string) (unmount func()) {
	if err := syscall.Mount(disk, point, "", syscall.MS_BIND, ""); err != nil {
		t.Skip("this system allows no mounts:", err)
	}
	return func() { syscall.Unmount(point, syscall.MNT_DETACH) }
}

func TestADiskIsAwayUntilItIsBackOrItsNoteIsDeleted(t *testing.T) {
	if !testkit.Isolated(t) {
		return
	}
	disk, point, note := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "note")
	first, restarted := &Disk{Path: point, Note: note}, &Disk{Path: point, Note: note}
	want(t, first, "before it was ever mounted", nil)
	unmount := bind(t, disk, point)
	want(t, first, "mounted", nil)
	unmount()
	want(t, first, "unmounted", ErrAway)
	want(t, restarted, "after a restart", ErrAway)
	want(t, &Disk{Path: t.TempDir(), Note: note + "2"}, "another directory", nil)
	unmount = bind(t, disk, point)
	want(t, restarted, "mounted again", nil)
	unmount()
	want(t, restarted, "unmounted again", ErrAway)
	os.Remove(note)
	want(t, restarted, "on the operator's word", nil)
}

func TestADiskThatFstabNamesIsAwayUntilItIsMountedThoughItIsEmpty(t *testing.T) {
	if !testkit.Isolated(t) {
		return
	}
	disk, point := t.TempDir(), t.TempDir()
	Fstab = filepath.Join(t.TempDir(), "fstab") // the process is this test's alone
	testkit.Must(0, os.WriteFile(Fstab, []byte(disk+" "+point+" none bind,nofail\n"), 0o600))
	d := &Disk{Path: filepath.Join(point, "store")}
	want(t, d, "at the first start", ErrAway)
	defer bind(t, disk, point)()
	want(t, d, "mounted", nil)
}

func TestALastingDirectoryThatIsMissingIsAway(t *testing.T) {
	d := &Disk{Path: filepath.Join(t.TempDir(), "shared"), Lasting: true}
	want(t, d, "before it is made", nil)
	os.Mkdir(d.Path, 0o700)
	want(t, d, "made", nil)
	os.Remove(d.Path)
	want(t, d, "missing", ErrAway)
	os.Mkdir(d.Path, 0o700)
	want(t, d, "back", nil)
}
