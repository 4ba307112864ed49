package statedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

func TestACopyIsKnownAsRestoredUntilItsRelayHasCaughtUp(t *testing.T) {
	first, moved, backup := t.TempDir(), filepath.Join(t.TempDir(), "moved"), t.TempDir()
	reopen := func(rule, path string, want bool, saved denylist.State) {
		d, state, err := Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		if err := d.Save(saved); err != nil || state.Restored != want {
			t.Errorf("%s: restored is %v; %v", rule, state.Restored, err)
		}
	}
	caughtUp := denylist.State{List: revocation.Of(), Founded: true}
	waiting := denylist.State{List: revocation.Of(), Founded: true, Restored: true}
	reopen("an empty directory", first, false, caughtUp)
	os.Chmod(filepath.Join(first, File), 0o660)
	os.Rename(first, moved)
	reopen("one that was moved, and given other rights", moved, false, caughtUp)
	os.CopyFS(backup, os.DirFS(moved))
	reopen("one that was backed up", moved, false, caughtUp)
	reopen("its backup", backup, true, waiting)
	reopen("that, written again by a relay which was still waiting", backup, true, caughtUp)
	reopen("and by one that had caught up", backup, false, caughtUp)
}
