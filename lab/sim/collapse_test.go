package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// atPeak runs the fleet of zone-lost-at-peak.yaml for so many seconds, with other faults.
func atPeak(t *testing.T, seed, seconds int, faults ...string) placed {
	return atPeakOn(t, "32%", seed, seconds, faults...)
}

// atPeakOn takes the relays' share of a core.
func atPeakOn(t *testing.T, cpu string, seed, seconds int, faults ...string) placed {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes some seconds")
	}
	fleet, _, _ := strings.Cut(string(testkit.Must(os.ReadFile(filepath.Join(root, "zones/zone-lost-at-peak.yaml")))), "faults:")
	fleet = strings.NewReplacer("duration: 40s", fmt.Sprintf("duration: %ds", seconds), "relay_cpu: 32%", "relay_cpu: "+cpu).Replace(fleet)
	return runPlaced(t, parse(t, fmt.Sprintf("%sseed: %d\nfaults: [%s]", fleet, seed, strings.Join(faults, ", "))))
}

// watching counts the viewers who had nearly all of a second's frames.
func (p placed) watching(second int) (viewers int) {
	for i, v := range p.at[second].Viewers {
		if v.Frames-p.at[second-1].Viewers[i].Frames >= 27 {
			viewers++
		}
	}
	return viewers
}

func (p placed) atLeastWatch(percent, from, until int) {
	for second := from; second < until; second++ {
		if n := p.watching(second); n < len(p.at[second].Viewers)*percent/100 {
			p.Errorf("at %d s only %d viewers have a picture", second, n)
		}
	}
}

// At 55%, the relays are 80% busy before the zone is lost, and at 45% they are 94%. The other two can carry everybody on the base layer, but not beside a storm of offers.
func TestAZoneLostFromFullRelaysStartsNoCollapse(t *testing.T) {
	for _, cpu := range []string{"65%", "55%", "48%", "45%"} {
		t.Run(cpu, func(t *testing.T) {
			p := atPeak(t, 1, 40, "{at: 14s, do: degrade, zone: eu, cpu: "+cpu+"}", "{at: 22s, do: kill, zone: eu/c}")
			p.atLeastWatch(90, 25, 40)
			p.atLeastWatch(99, 38, 40)
		})
	}
}

// At 26%, the joins leave every relay over 70% busy.
func TestNewcomersToCrowdedRelaysHaveAPictureInTime(t *testing.T) {
	for _, cpu := range []string{"32%", "26%"} {
		for _, seed := range []int{15, 25} {
			t.Run(fmt.Sprint(cpu, ",seed=", seed), func(t *testing.T) {
				p := atPeakOn(t, cpu, seed, 22)
				for _, broken := range p.Broken() {
					t.Errorf("%s broke: %v", broken, p.Promises[broken.String()].Examples)
				}
				p.allStandByInAnotherZone(21)
			})
		}
	}
}

// Survivors that stay full must still take back the viewers whom they could not feed at first.
func TestFullRelaysThatKeepUpLeaveNobodyDark(t *testing.T) {
	for _, cpu := range []string{"65%", "55%"} {
		for _, seed := range []int{4, 6} {
			t.Run(fmt.Sprint(cpu, ",seed=", seed), func(t *testing.T) {
				p := atPeak(t, seed, 40, "{at: 14s, do: degrade, zone: eu, cpu: "+cpu+"}", "{at: 22s, do: kill, zone: eu/c}")
				p.atLeastWatch(99, 38, 40)
			})
		}
	}
}

// Here the survivors cannot carry everybody. Their viewers' belief in a jam ends 20 s after the loss, and must start no second collapse.
func TestRelaysThatAreFarTooSlowKeepMostPictures(t *testing.T) {
	p := atPeak(t, 6, 45, "{at: 14s, do: degrade, zone: eu, cpu: 40%}", "{at: 22s, do: kill, zone: eu/c}")
	p.atLeastWatch(75, 28, 45)
}

// Every session between relays ends while they are starved. They must then open them all anew, with little time for handshakes.
func TestAFleetThatWasStarvedComesBackThoughItStaysCrowded(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes a minute")
	}
	p := runPlaced(t, parse(t, `
duration: 56s
relay_cpu: 16%
relay_capacity: 70
zones: [{name: eu/a, relays: 8}, {name: eu/b, relays: 8}, {name: eu/c, relays: 8}]
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}
  line: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
cameras: [{name: cam, count: 200, path: [up], declares_layers: true, layers: [200kbps]}]
viewers: [{name: v, count: 800, path: [line], watch: {cameras: cam, zipf: 1.1}, join: {at: 2s, over: 10s}}]
faults:
  - {at: 20s, do: degrade, zone: eu, cpu: 12%, for: 10s}
  - {at: 31s, do: degrade, zone: eu, cpu: 45%}`))
	watching := 0
	for i, v := range p.at[56].Viewers {
		if v.Frames-p.at[54].Viewers[i].Frames >= 54 {
			watching++
		}
	}
	if watching < 760 {
		t.Errorf("only %d of 800 viewers have a picture", watching)
	}
}

// Its peers are as full, and would have to pull each camera that came to them.
func TestCamerasStayWithACrowdedRelayThatIsOnlyLate(t *testing.T) {
	p := atPeakOn(t, "26%", 1, 16, "{at: 14s, do: pause, relay: 0, for: 300ms}")
	for i, c := range p.at[16].Cameras {
		if before := p.at[14].Cameras[i]; c.Relay != before.Relay {
			t.Errorf("camera %d went from %s to %s", i, before.Relay, c.Relay)
		}
	}
}

// A whole turn's packets take its core longer than a decision to send them lasts.
func TestASlowRelayThatCatchesUpDropsNoPacketsOfItsOwn(t *testing.T) {
	p := atPeakOn(t, "26%", 1, 16, "{at: 14s, do: pause, relay: 0, for: 150ms}")
	before, after := p.at[14].Relays[0].Counts.Feeds, p.at[16].Relays[0].Counts.Feeds
	if repair, video := after.Repair-before.Repair, after.Video-before.Video; repair > video/1000 {
		t.Errorf("on links that lose nothing it sent %v of repairs for %v of video", repair, video)
	}
}
