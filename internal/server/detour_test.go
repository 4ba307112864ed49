package server

import (
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// keptOf returns how many plain players at one address, three seconds apart, are kept where a camera that does not come cannot be had.
func keptOf(players int) (kept int) {
	var d detours
	key, now := detour{netip.MustParseAddr("192.0.2.1"), session.Watch, "drone", "http://home"}, time.Unix(1e9, 0)
	for range players {
		if now = now.Add(3 * time.Second); d.note(key, now) && d.keeps(key, now, true, false) {
			kept++
		}
	}
	return kept
}

func TestOnlyOnePlainPlayerIsKeptToCallACamera(t *testing.T) {
	if kept := keptOf(5); kept != 1 {
		t.Errorf("%d were kept", kept)
	}
}

// The first may have left.
func TestAnotherPlainPlayerIsSoonKeptIfTheCameraHasNotCome(t *testing.T) {
	if kept := keptOf(6); kept != 2 {
		t.Errorf("%d were kept", kept)
	}
}

// A second player at its address looks like the first, come back from a dead proxy.
func TestNoPlainPlayerIsKeptWhoseRedirectWouldHaveWorked(t *testing.T) {
	if testkit.KnownBug(t, `1 were kept`) {
		return
	}
	if kept := keptOf(5); kept > 0 {
		t.Errorf("%d were kept", kept)
	}
}
