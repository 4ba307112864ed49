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
