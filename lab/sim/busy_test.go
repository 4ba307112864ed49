package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/sim"
)

var busy = sim.Options{Busy: true}

// admitted returns how many sessions the relays outside zone eu/a had admitted by a second.
func (p placed) admitted(second int) (n int64) {
	for _, r := range p.at[second].Relays {
		if r.Zone != "eu/a" {
			n += r.Counts.Admitted
		}
	}
	return n
}

func (p placed) withoutStandby(second int) (n int) {
	for _, v := range p.at[second].Viewers {
		if v.Standby == "" {
			n++
		}
	}
	return n
}

func TestBusyRelaysSpreadTheNewStandbysOfALostZone(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "isolate"} {
		t.Run(fault, func(t *testing.T) {
			placeWith(t, busy, threeZones+"\nduration: 24s\nfaults: [{at: 9s, do: "+fault+", zone: eu/a}]", func(p placed) {
				p.allStandByInAnotherZone(8)
				all := p.admitted(24) - p.admitted(9)
				for second := 9; second < 23; second++ {
					if n := p.admitted(second+2) - p.admitted(second); 2*n > all {
						p.Errorf("%d of %d offers came in the two seconds from %d s", n, all, second)
					}
				}
				p.allStandByInAnotherZone(9 + 13)
			})
		})
	}
}

// Every promise must hold, so all have a picture again within 3 s of each fault.
func TestASecondFaultDuringTheSpreadEndsInAPicture(t *testing.T) {
	t.Parallel()
	roomy := strings.Replace(threeZones, "relay_capacity: 30", "relay_capacity: 60", 1)
	for _, second := range []string{"kill, relay: busiest", "pause, relay: busiest", "isolate, relay: busiest", "drain, relay: busiest", "kill, zone: eu/b", "pause, zone: eu/b"} {
		t.Run(second, func(t *testing.T) {
			faults := fmt.Sprintf("\nduration: 28s\nfaults: [{at: 9s, do: kill, zone: eu/a}, {at: 13s, do: %s}]", second)
			placeWith(t, busy, roomy+faults, func(p placed) {
				if n := p.withoutStandby(13); n < 20 {
					p.Errorf("only %d viewers had no standby at the second fault", n)
				}
				if n := p.withoutStandby(28); n > 0 {
					p.Errorf("%d viewers have no standby 15 s after it", n)
				}
			})
		})
	}
}

func TestABusyRelaysViewersStandByEvenlyOnTheOtherZones(t *testing.T) {
	t.Parallel()
	placeWith(t, busy, `
duration: 20s
relay_capacity: 200
zones: [{name: eu/a}, {name: eu/b}, {name: eu/c}]
cameras: [{name: cam, count: 36, path: [line], layers: [60kbps]}]
viewers: [{name: v, count: 108, path: [line], watch: {cameras: cam}}]`, func(p placed) {
		clients := map[session.Address]map[session.Address]int{}
		for _, v := range p.at[20].Viewers {
			if clients[v.Relay] == nil {
				clients[v.Relay] = map[session.Address]int{}
			}
			clients[v.Relay][v.Standby]++
		}
		for relay, on := range clients {
			if counts := slices.Sorted(maps.Values(on)); len(counts) != 2 || 100*counts[1] > 62*(counts[0]+counts[1]) {
				p.Errorf("the viewers of %s stand by on %v", relay, on)
			}
		}
	})
}

func TestAnOverloadedRelayTakesLayersAndGivesThemBackWithoutAFreeze(t *testing.T) {
	t.Parallel()
	const from, until = 20 * time.Second, 21500 * time.Millisecond
	o := sim.Options{Busy: true, Overloaded: func(at time.Duration) bool { return from <= at && at < until }}
	w, _ := run(t, `
duration: 32s
relays: 1
links:
  up: {capacity: 20Mbps, delay: [10ms, 30ms]}
  middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
cameras: [{name: cam, count: 5, path: [up]}]
viewers:
  - {name: middle, count: 10, path: [middle], watch: {cameras: cam}, join: {over: 2s}}
  - {name: top, count: 10, path: [top], watch: {cameras: cam}, join: {over: 2s}}`, o)
	last, bytes := map[int]time.Duration{}, map[[2]int]units.Bytes{}
	for _, d := range w.deliveries {
		if gap := d.At - last[d.Viewer]; d.At > from && gap > 200*time.Millisecond {
			t.Errorf("viewer %d froze for %v, until %v", d.Viewer, gap, d.At)
		}
		last[d.Viewer] = d.At
		bytes[[2]int{d.Viewer, int(d.At / time.Second)}] += d.Size
	}
	for v := range 20 {
		if before, lowered, after := bytes[[2]int{v, 19}], bytes[[2]int{v, 22}], bytes[[2]int{v, 31}]; lowered > before/2 || after < before*3/4 {
			t.Errorf("viewer %d got %d bytes a second before, %d while it was lowered, and %d after", v, before, lowered, after)
		}
	}
}
