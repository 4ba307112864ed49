package gateway

import (
	"strings"
	"testing"
)

func TestAKeyInCapitalsServesAsAnSRTPassphrase(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(*Config) {})
	key, id := keyFor("drone")
	if err := r.flySRT(g, "96", id, "drone"+strings.ToUpper(strings.TrimPrefix(key, "drone"))); err != nil {
		t.Error(err)
	}
}
