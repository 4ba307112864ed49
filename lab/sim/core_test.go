package sim_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/sim"
)

// The loads stand for those of steadycast bench, and the figures are those in docs/reference/lab.md.
func TestAChargedRelayCarriesAsManyViewersAsARealOne(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		load, clients string
		perCore       float64
	}{
		{"the top layer", `
cameras: [{name: cam, count: 50}]
viewers: [{name: v, count: 300, watch: {cameras: cam, zipf: 1.1}}]`, 560},
		{"the fleet's mix", `
cameras: [{name: one, count: 35, layers: [300kbps]}, {name: two, count: 11, layers: [300kbps, 1.2Mbps]}, {name: three, count: 4}]
viewers:
  - {name: base, count: 210, watch: {cameras: one}}
  - {name: middle, count: 70, watch: {cameras: two}}
  - {name: top, count: 20, watch: {cameras: three}}`, 856},
	} {
		t.Run(tc.load, func(t *testing.T) {
			if t.Parallel(); testing.Short() {
				t.Skip("it takes some seconds")
			}
			relay := runPlaced(t, parse(t, "duration: 14s\nrelay_cpu: 100%"+tc.clients)).at[14].Relays[0]
			got := float64(relay.Viewers) / relay.CPUUsed
			t.Logf("%d viewers took %v cores, which is %.0f a core", relay.Viewers, relay.CPUUsed, got)
			if relay.Viewers != 300 || math.Abs(got/tc.perCore-1) > 0.15 {
				t.Errorf("a real relay carries %v", tc.perCore)
			}
		})
	}
}

// crowded has 20 viewers of the top layer, who take about 7% of a core.
const crowded = `
duration: 12s
links: {line: {capacity: 20Mbps, delay: 10ms}}
cameras: [{name: cam, count: 2, path: [line]}]
viewers: [{name: v, count: 20, path: [line], watch: {cameras: cam}, join: {over: 200ms}}]
`

func TestARelayThatIsShortOfCPULagsAndKnowsIt(t *testing.T) {
	t.Parallel()
	measure := func(share string) (ages float64, stalls int64, used float64) {
		p := runPlaced(t, parse(t, crowded+"relay_cpu: "+share))
		if broken := p.Promises["decodable"].Violations + p.Promises["fresh"].Violations; broken > 0 {
			t.Errorf("with %s of a core, %d frames were wrong or late", share, broken)
		}
		relay := p.at[12].Relays[0]
		return p.Latency.P99, relay.Counts.Stalls, relay.CPUUsed
	}
	idleAge, idleStalls, idleUsed := measure("100%")
	busyAge, busyStalls, busyUsed := measure("5%")
	if idleStalls > 0 || idleUsed > 0.15 || busyStalls == 0 || busyUsed < 0.5 || busyAge < idleAge+10 {
		t.Errorf("with a core it used %v, stalled %d times, and frames took %v ms; with 5%% of one, %v, %d and %v",
			idleUsed, idleStalls, idleAge, busyUsed, busyStalls, busyAge)
	}
}

// A join takes 2.2 ms of a core. Even if it had nothing else to do, a relay with 5% of one could finish only 23 a second.
func TestHandshakesWaitForAChargedRelaysCore(t *testing.T) {
	t.Parallel()
	const joins = `
duration: 6s
cameras: [{name: cam, layers: [30kbps], fps: 5}]
viewers: [{name: v, count: 30, watch: {cameras: cam}, join: {at: 1s, over: 1ms}, reports_per_second: 5}]
relay_cpu: `
	fast, slow := runPlaced(t, parse(t, joins+"100%")), runPlaced(t, parse(t, joins+"5%"))
	if fast.FirstFrame.Max > 800 || slow.FirstFrame.Max < 1300 || slow.AllTime.NeverServed > 0 {
		t.Errorf("the last picture came after %v ms with a core, and %v ms with 5%% of one", fast.FirstFrame.Max, slow.FirstFrame.Max)
	}
}

func TestChargedRelaysComeThroughEachFaultAlikeOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "isolate", "drain"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(`
duration: 14s
relays: 3
relay_cpu: 25%%
links: {line: {capacity: 5Mbps, delay: 10ms}}
cameras: [{name: cam, count: 3, path: [line], layers: [100kbps]}]
viewers:
  - {name: udp, count: 6, path: [line], watch: {cameras: cam}, join: {over: %[1]v}}
  - {name: tcp, count: 2, path: [line], watch: {cameras: cam}, join: {over: 2s}, carrier: websocket}
faults: [{at: %[1]v, do: %[2]s, relay: busiest, for: 4s}]`, 4*time.Second, fault)
			one, result := run(t, text, sim.Options{Workers: 1})
			if broken := result.Broken(); len(broken) > 0 {
				t.Errorf("%v broke: %v", broken, result.Promises[broken[0].String()].Examples)
			}
			if several, _ := run(t, text, sim.Options{Workers: 3}); fmt.Sprint(one.digests) != fmt.Sprint(several.digests) {
				t.Error("three workers gave another run than one")
			}
		})
	}
}
