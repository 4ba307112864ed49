package durable

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// hanging is a Copy whose saves wait until it is closed.
type hanging chan struct{}

func (hanging) Load() error   { return nil }
func (hanging) Unread() bool  { return false }
func (h hanging) Save() error { <-h; return nil }

func TestADiskThatHangsRaisesTheAlertAndHoldsUpNoStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := make(hanging)
		defer close(disk)
		k := Keep(disk, time.Second, slog.New(slog.DiscardHandler))
		time.Sleep(2 * hungAfter)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := k.Stop(ctx); err == nil || !k.Failing() {
			t.Errorf("the stop gave %v, and it is failing: %v", err, k.Failing())
		}
	})
}

func TestAFileThatCannotBeOpenedIsNotReplaced(t *testing.T) {
	f := File{Path: filepath.Join(t.TempDir(), "file")}
	if err := os.Symlink(f.Path, f.Path); err != nil { // which even root cannot open
		t.Skip(err)
	}
	if f.Read(func(io.Reader) error { return nil }) == nil || f.Replace(func(io.Writer) error { return nil }) == nil || !f.Unread() {
		t.Error("it was taken as read, or replaced")
	}
}
