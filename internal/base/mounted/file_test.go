package mounted

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatWasInTheWayIsNoDirectoryThatHasGone(t *testing.T) {
	d := Disk{Path: filepath.Join(t.TempDir(), "shared"), Lasting: true, Note: filepath.Join(t.TempDir(), "note")}
	if err := errors.Join(os.WriteFile(d.Path, nil, 0o600), d.Check(), os.Remove(d.Path), d.Check()); err != nil {
		t.Error(err)
	}
}

func TestAnotherDirectoryInALastingOnesPlaceIsRefusedUntilTheFirstIsCopiedIntoIt(t *testing.T) {
	path, note, first := filepath.Join(t.TempDir(), "shared"), filepath.Join(t.TempDir(), "note"), filepath.Join(t.TempDir(), "first")
	check := func() error { return (&Disk{Path: path, Lasting: true, Note: note}).Check() } // as after a restart
	if err := errors.Join(os.MkdirAll(path+"/a", 0o700), check(), os.Rename(path, first), os.MkdirAll(path+"/b", 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := check(); !errors.Is(err, ErrAway) {
		t.Errorf("the other: %v", err)
	}
	if err := errors.Join(os.CopyFS(path, os.DirFS(first)), check()); err != nil {
		t.Errorf("both in one: %v", err)
	}
}
