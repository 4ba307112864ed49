package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// route has the active relay say where to stand by, and whether it is busy.
func (w *world) route(r control.Route, standby session.Address) {
	r.Version, r.Relays = w.Active.Route.Version+1, []session.Address{standby}
	w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, r))
}

func TestWhenEachOfManyClientsDialsItsNextStandby(t *testing.T) {
	busy, dry := control.Route{SpreadMs: 8000}, control.Route{SpreadMs: 8000, Dry: true}
	crowded := control.Route{SpreadMs: 8000, Crowded: true}
	loseActive := func(r control.Route) func(*world) {
		return func(w *world) {
			for w.dead[relays[0]] = true; w.moves == 0; {
				w.run(ms)
			}
			w.route(r, relays[2])
		}
	}
	loseStandby := func(r control.Route) func(*world) {
		return func(w *world) {
			w.dead[relays[1]] = true
			w.route(r, relays[2])
		}
	}
	for _, tc := range []struct {
		rule        string
		event       func(*world)
		first, last time.Duration // within a second of these
	}{
		{"after a failover to an idle relay, soon", loseActive(control.Route{}), 300 * ms, 1800 * ms},
		{"to a busy one, over the span that it names", loseActive(busy), 2 * time.Second, 10 * time.Second},
		{"which begins the sooner the shorter it is", loseActive(control.Route{SpreadMs: 1125}), 300 * ms, 1425 * ms},
		{"but within the promise, whatever it names", loseActive(control.Route{SpreadMs: 1 << 30}), 2 * time.Second, 12 * time.Second},
		{"likewise if only the standby was lost", loseStandby(busy), 2 * time.Second, 10 * time.Second},
		{"a relay that is dry for a moment causes no rush", func(w *world) { loseStandby(dry)(w); w.run(700*ms).route(busy, relays[2]) }, 1300 * ms, 9300 * ms},
		{"one that stays dry is not waited for", loseStandby(dry), dryPatience, dryPatience},
		{"nor one that is leaving", loseStandby(control.Route{SpreadMs: 8000, Leaving: true}), 0, 0},
		{"a standby that works is moved as soon as ever", func(w *world) { w.route(busy, relays[2]) }, 300 * ms, 1800 * ms},
		{"and a join's first is dialled so too", func(w *world) {
			w.Drop(w.Standby())
			w.route(busy, relays[2])
		}, 300 * ms, 1800 * ms},
		{"unless the relay is crowded", func(w *world) {
			w.Drop(w.Standby())
			w.dialer.began = w.now
			w.route(crowded, relays[2])
		}, 2 * time.Second, 10 * time.Second},
		{"which holds back nobody who joined long ago", func(w *world) {
			w.run(joinedFor).Drop(w.Standby())
			w.route(crowded, relays[2])
		}, 300 * ms, 1800 * ms},
	} {
		var waits []time.Duration
		for seed := range uint64(30) {
			w := settled(20 * ms)
			w.random = rand.New(rand.NewPCG(seed, 0))
			tc.event(w)
			began := w.now
			for w.dials[len(w.dials)-1].relay != relays[2] && w.now.Sub(began) < time.Minute {
				w.run(ms)
			}
			waits = append(waits, w.now.Sub(began))
		}
		first, last := slices.Min(waits), slices.Max(waits)
		if first < tc.first || first > tc.first+time.Second || last > tc.last+10*ms || last < tc.last-time.Second {
			t.Errorf("%s: they dialled from %v to %v", tc.rule, first, last)
		}
	}
}

func TestABusyRelayThatIsBehindForAMomentCausesNoDials(t *testing.T) {
	for spread, want := range map[int]bool{0: true, 8000: false} {
		w := settled(20 * ms)
		w.Drop(w.Standby())
		w.route(control.Route{SpreadMs: spread}, relays[1])
		w.Active.PingNow()
		w.heldTill = w.now.Add(250 * ms)
		if w.run(240 * ms); w.Searching() != want {
			t.Errorf("with a spread of %d ms, searching is %v", spread, !want)
		}
	}
}

func TestARelayThatSaysWhenToComeBackIsLeftAloneTillThen(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{2 * time.Second: 2 * time.Second, time.Hour: longestRetry} {
		w := newWorld(20 * ms)
		for _, relay := range relays {
			w.refusals[relay] = session.Refusal{Reason: session.Busy, RetryAfter: asked}
		}
		if w.run(want); len(w.dials) != len(relays) {
			t.Errorf("asked to wait for %v, it dialled %d relays %d times", asked, len(relays), len(w.dials))
		}
		clear(w.refusals)
		if w.run(500 * ms); w.Active == nil {
			t.Errorf("asked to wait for %v, it has no line after %v", asked, want)
		}
	}
}

func TestABusyRelaysLatenessDoesNotPutOffAStandby(t *testing.T) {
	for seed := range uint64(30) {
		w := settled(20 * ms)
		w.random = rand.New(rand.NewPCG(seed, 0))
		w.dead[relays[1]] = true
		w.route(control.Route{SpreadMs: 9000}, relays[2])
		for range 5 { // each looks like a jam
			w.run(2 * time.Second)
			w.dialer.jam.confirm(w.now)
			w.Active.queued = w.now
		}
		if w.run(1500 * ms); w.Standby() == nil || w.Standby().Relay != relays[2] {
			t.Errorf("seed %d: it has no standby after 11.5 s", seed)
		}
	}
}
