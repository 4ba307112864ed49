package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAWriteThatFailsLeavesTheOldFileAndNoOther(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "state")
	for _, step := range []struct {
		text, want string
		err        error
	}{{"first", "first", nil}, {"torn", "first", io.ErrShortWrite}, {"new", "new", nil}} {
		err := Replace(path, func(w io.Writer) error {
			io.WriteString(w, step.text)
			return step.err
		})
		got, _ := os.ReadFile(path)
		if files, _ := os.ReadDir(dir); !errors.Is(err, step.err) || string(got) != step.want || len(files) != 1 {
			t.Errorf("after %q: %v, and %q among %v", step.text, err, got, files)
		}
	}
}
