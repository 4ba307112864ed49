package failover

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

type keeper struct {
	session.Shell
	kept map[session.Address]int
}

func (k keeper) Keep(relay session.Address) { k.kept[relay]++ }

func TestOnlyAViewerThatHasLatelyHoppedKeepsItsLastConnections(t *testing.T) {
	shell, now := keeper{kept: map[session.Address]int{}}, units.Instant(time.Hour)
	ls := New(session.Request{Camera: "drone"}, []session.Address{"0"}, shell, rand.New(rand.NewPCG(1, 1)))
	keptIn := func(span time.Duration) map[session.Address]int {
		clear(shell.kept)
		for end := now.Add(span); now < end; now = now.Add(activeEvery) {
			ls.keep(now)
		}
		return shell.kept
	}
	for i := range mostKept + 2 {
		ls.keeping.opened(&Line{Relay: session.Address(fmt.Sprint(i)), Opened: now})
	}
	if kept := keptIn(time.Minute); len(kept) > 0 {
		t.Errorf("before any hop it kept %v", kept)
	}
	ls.Hopped(now, ls)
	if kept := keptIn(time.Minute); len(kept) != mostKept || kept["1"] > 0 || kept["7"] != 3 {
		t.Errorf("in the minute after a hop it kept %v", kept)
	}
	if keptIn(keepFor); len(keptIn(time.Minute)) > 0 {
		t.Error("it keeps them for good")
	}
}
