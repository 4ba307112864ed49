package recording

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var errUnsynced = errors.New("the disk has failed")

type failingDisk struct{ *os.File }

func (failingDisk) Sync() error { return errUnsynced }

func TestOutputIsSyncedIfItIsAFile(t *testing.T) {
	file, null := testkit.Must(os.Create(filepath.Join(t.TempDir(), "flight.mkv"))), testkit.Must(os.Open(os.DevNull))
	for out, want := range map[*os.File]error{file: errUnsynced, null: nil} {
		if err := Sync(failingDisk{out}); !errors.Is(err, want) {
			t.Errorf("%s gets %v, want %v", out.Name(), err, want)
		}
		out.Close()
	}
}
