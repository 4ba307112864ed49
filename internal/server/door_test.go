package server

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// It has no ID to revoke and no expiry, so nothing else would ever end the cluster's wait for it.
func TestAnEdgeThatCameThroughAnOpenDoorLapsesOnceThereAreKeys(t *testing.T) {
	pass := token.Pass{Grant: token.Everything}
	pass.Edge = "ship"
	open, locked := &door{}, &door{keys: keySources{new(watched[token.Keys])}}
	if before, after := open.lapsed(pass, time.Now()), locked.lapsed(pass, time.Now()); before != nil || after == nil {
		t.Errorf("while open: %v; with keys: %v", before, after)
	}
}
