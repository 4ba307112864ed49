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

func TestAFullGatewayLetsAnUnwatchedPilotCallAgain(t *testing.T) {
	r := newRig(t)
	g := r.gateway(func(c *Config) { c.Cores = 0.1 })
	pilotOf := func(name string) *pilot {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.pilots[name]
	}
	other, _ := keyFor("other")
	r.fly(g, "96", other)
	eventually(t, "it is full", func() bool { return pilotOf("other") != nil })
	g.mu.Lock()
	g.redialOf(time.Now(), "drone").leave(time.Now().Add(time.Minute), 0) // however slowly its encoder starts
	g.mu.Unlock()
	key, _ := keyFor("drone")
	refused := r.fly(g, "104", key)
	eventually(t, "it is answered", func() bool { return refused() || pilotOf("drone") != nil })
	if refused() {
		t.Error("it was taken for a newcomer")
	}
}

func TestAnUnwatchedPilotsPlaceIsKeptOnlyForAWhileAndIfItCanBeRead(t *testing.T) {
	now := time.Now()
	left := &redial{leftAt: now}
	if left.hasPlace(now.Add(2*keptFor), room{cores: 1}) || left.hasPlace(now, room{cores: 1, resting: 1}) {
		t.Error("it is let in")
	}
}
