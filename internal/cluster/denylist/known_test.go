package denylist

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// heals shows how bad either may be: the revocation is back as soon as the relay that has it is.
func (w *world) heals(t *testing.T, keeper int) {
	admitted := w.up["a"].CaughtUp()
	w.start(w.names[keeper], current)
	if w.run(2*time.Second, nil); !w.up["a"].State().List.RevokesStreamKey("k") {
		t.Fatal("it is lost for good")
	}
	if admitted {
		t.Error("it was undone meanwhile")
	}
}

// Its disks are snapshots, which nothing tells from the relays' own.
func TestBackupsOfMostRelaysUndoNothingThatOneWhichHadSaidGoodbyeKnows(t *testing.T) {
	if testkit.KnownBug(t, `undone meanwhile`) {
		return
	}
	w := newWorld("a", "b", "c")
	w.retired = w.names[2:]
	w.start("a", old)
	w.start("b", old)
	w.run(time.Minute, nil)
	w.heals(t, 2)
}

func TestAnEdgesLostDiskUndoesNothingThatWasRevokedThereWithNoLink(t *testing.T) {
	if testkit.KnownBug(t, `undone meanwhile`) {
		return
	}
	w := newWorld("a", "b")
	w.start("a", empty)
	w.up["a"].Follow(empty.List)
	w.run(time.Minute, nil)
	w.heals(t, 1)
}
