package gateway

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestAPilotWhoCallsAgainKeepsItsCoresAndItsPast(t *testing.T) {
	g, now := &Gateway{config: Config{Cores: 3}, counters: newCounters(), pilots: map[string]*pilot{}, redials: map[string]*redial{}}, time.Now()
	call := func(name string) *pilot {
		g.pilots[name] = &pilot{gateway: g, call: &ingest.Call{}, redial: g.redialOf(now, name)}
		return g.pilots[name]
	}
	first, other, waiting := call("a"), call("b"), call("c")
	if !first.reserve(1) || !other.reserve(1) || waiting.reserve(1) {
		t.Fatal("there is not room for just two")
	}
	first.redial.leave(now, first.cores)
	delete(g.pilots, "a")
	second := call("a")
	if second.redial != first.redial || waiting.reserve(1) || !second.reserve(0.3) || waiting.reserve(1) || !second.reserve(1) {
		t.Error("a waiting camera has taken its place")
	}
	if second.redial.coresAt = now.Add(-2 * keptFor); !second.reserve(0) || !waiting.reserve(1) {
		t.Error("cores that it does not use are kept for good")
	}
}
