package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// Grey faults begin at greyAt, on relay bad. Everybody is to have a good picture goodBy later. All are in seconds.
const greyAt, goodBy, bad = 20, 15, 2

const greyZones = "zones: [{name: eu/a}, {name: eu/b}, {name: eu/c}]\n"

// greyFleet has the mix of make test-peak, with about 30 viewers and 20 Mbps for each of three relays. More viewers may follow it.
const greyFleet = `
backbone: {delay: 1ms}
links:
  up: {capacity: [8Mbps, 30Mbps], delay: [10ms, 30ms]}
  for-base: {capacity: [500kbps, 1.2Mbps], delay: [5ms, 35ms]}
  for-middle: {capacity: [1.8Mbps, 3.5Mbps], delay: [5ms, 35ms]}
  for-top: {capacity: [5Mbps, 50Mbps], delay: [5ms, 35ms]}
  carrier: {shared: true, nat: false, capacity: 1Gbps, queue: {size: 2ms}, steps: [{at: 20s, capacity: 12Mbps}]}
cameras:
  - {name: three, count: 6, path: [up], declares_layers: true}
  - {name: two, count: 15, path: [up], declares_layers: true, layers: [300kbps, 1.2Mbps]}
viewers:
  - {name: top, count: 9, path: [for-top], watch: {cameras: three}, join: {at: 0s, over: 6s}}
  - {name: middle, count: 15, path: [for-middle], watch: {cameras: three}, join: {at: 0s, over: 6s}}
  - {name: best-of-two, count: 12, path: [for-top], watch: {cameras: two}, join: {at: 0s, over: 6s}}
  - {name: base, count: 60, path: [for-base], watch: {cameras: two}, join: {at: 0s, over: 6s}}
`

// greyRun is a run, with each viewer's freezes.
type greyRun struct {
	placed
	record.Sink
	seconds       int
	shown, thawed []time.Duration // by viewer: its last frame, and the end of its last freeze
}

func (g *greyRun) Deliver(e record.Delivery) {
	if e.At-g.shown[e.Viewer] > 200*time.Millisecond {
		g.thawed[e.Viewer] = e.At
	}
	g.shown[e.Viewer] = e.At
	g.Sink.Deliver(e)
}

// runGrey runs a scenario for some seconds. STEADYCAST_SALT draws other links and losses.
func runGrey(t *testing.T, seconds int, text string, o sim.Options) *greyRun {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes some seconds")
	}
	salt, _ := sim.Salt()
	s := parse(t, fmt.Sprintf("seed: %d\nduration: %ds\n%s", 1+salt, seconds, text))
	checker := check.New(s)
	g := &greyRun{placed{T: t, at: map[int]sim.Census{}}, checker, seconds, make([]time.Duration, len(s.Viewers)), make([]time.Duration, len(s.Viewers))}
	o.Workers, o.Census = 1, func(c sim.Census) { g.at[int(c.At/time.Second)] = c }
	if err := sim.Run(t.Context(), s, g, o); err != nil {
		t.Fatal(err)
	}
	g.Result = checker.Finish()
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(g.timeline())
		}
	})
	return g
}

func (g *greyRun) timeline() string {
	var b strings.Builder
	for second := greyAt - 1; second <= g.seconds; second++ {
		fmt.Fprintf(&b, "\n%3d s: %2d low or frozen", second, len(g.spoilt(second)))
		for _, r := range g.at[second].Relays {
			fmt.Fprintf(&b, " | ready=%t viewers=%d cameras=%d cpu=%v %v", r.Ready, r.Viewers, r.Cameras, r.CPUUsed, r.Health)
		}
	}
	return b.String()
}

// spoilt returns the viewers who are frozen, or under the lowest layer of their last three seconds before the fault.
func (g *greyRun) spoilt(second int) (viewers []int) {
	for i, v := range g.at[second].Viewers {
		owed := min(g.at[greyAt-2].Viewers[i].Layer, g.at[greyAt-1].Viewers[i].Layer, g.at[greyAt].Viewers[i].Layer)
		if v.Frozen || v.Layer < owed {
			viewers = append(viewers, i)
		}
	}
	return viewers
}

// allGoodAgain fails unless every viewer has a good picture from goodBy to the end.
func (g *greyRun) allGoodAgain() {
	last := max(slices.Max(g.thawed).Seconds(), greyAt)
	for second := greyAt; second <= g.seconds; second++ {
		if len(g.spoilt(second)) > 0 {
			last = max(last, float64(second+1))
		}
	}
	if g.Logf("all were good again after %.1f s", last-greyAt); last > greyAt+goodBy {
		g.Fail()
	}
}

func (g *greyRun) relay(second, index int) relays.Snapshot {
	all := g.at[second].Relays
	return all[slices.IndexFunc(all, func(r relays.Snapshot) bool { return r.Address == session.Address(scenario.RelayURL(index)) })]
}

// impaired returns the relays that were ever impaired.
func (g *greyRun) impaired() (all []session.Address) {
	for second := 1; second <= g.seconds; second++ {
		for _, r := range g.at[second].Relays {
			if r.Health.Impairment() != "" && !slices.Contains(all, r.Address) {
				all = append(all, r.Address)
			}
		}
	}
	return all
}

// emptied fails unless the bad relay alone is impaired, and is out of service and without clients by goodBy.
func (g *greyRun) emptied(cause health.Cause) {
	r, had := g.relay(greyAt+goodBy, bad), g.relay(greyAt, bad)
	if had.Viewers < 10 || r.Ready || r.Health.Impairment() != cause || r.Viewers+r.Cameras > 0 {
		g.Errorf("the bad relay had %d viewers, and is now %+v, %+v", had.Viewers, r.Load, r.Health)
	}
	if impaired := g.impaired(); len(impaired) > 1 {
		g.Errorf("%v were impaired", impaired)
	}
}

// allStayedReady fails if any relay was ever out of service.
func (g *greyRun) allStayedReady() {
	for second := greyAt; second <= g.seconds; second++ {
		for _, r := range g.at[second].Relays {
			if !r.Ready {
				g.Fatalf("%s was not ready at %d s", r.Address, second)
			}
		}
	}
}

func degrade(how string) string {
	return fmt.Sprintf("faults:\n  - {at: %ds, do: degrade, relay: %d, %s}\n", greyAt, bad, how)
}

// flap returns faults that cut the bad relay off again and again, from one second until another.
func flap(from, until int, down, up time.Duration) (faults string) {
	for at := time.Duration(from) * time.Second; at < time.Duration(until)*time.Second; at += down + up {
		faults += fmt.Sprintf("  - {at: %v, do: isolate, relay: %d, for: %v}\n", at, bad, down)
	}
	return faults
}

func TestClientsLeaveABadRelay(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name, cluster, faults string
		cause                 health.Cause
	}{
		{"loss-5", greyZones, degrade("loss: 5%"), health.PacketLoss},
		{"loss-10", greyZones, degrade("loss: 10%"), health.PacketLoss},
		{"loss-20", greyZones, degrade("loss: 20%"), health.PacketLoss},
		{"loss-to-viewers", greyZones, degrade("loss: 10%, from: viewers, direction: outbound"), health.PacketLoss},
		{"loss-inbound", greyZones, degrade("loss: 10%, direction: inbound"), health.PacketLoss},
		{"loss-no-zones", "relays: 3\n", degrade("loss: 10%"), health.PacketLoss},
		{"loss-two-loops", greyZones + "relay_loops: 2\n", degrade("loss: 10%"), health.PacketLoss},
		{"shaped", greyZones, degrade("egress: 9Mbps, queue: 50ms"), health.PacketLoss},
		{"shaped-deep", greyZones, degrade("egress: 9Mbps, queue: 500ms"), health.PacketLoss},
		{"policed", greyZones, degrade("egress: 9Mbps"), health.PacketLoss},
		{"starved", greyZones + "relay_cpu: 25%\n", degrade("cpu: 12%"), health.CPU},
		{"starved-badly", greyZones + "relay_cpu: 25%\n", degrade("cpu: 5%"), health.CPU},
		{"shaped-mildly", greyZones, degrade("egress: 11Mbps, queue: 50ms"), health.PacketLoss},
		{"stall-0.5s-in-3", greyZones, "faults: [{at: 20s, do: stall, relay: 2, each: 500ms, every: 3s}]", health.Flapping},
		{"flap-1s-in-4", greyZones, "faults:\n" + flap(greyAt, 44, time.Second, 3*time.Second), health.Flapping},
		{"flap-0.4s-in-2.4", greyZones, "faults:\n" + flap(greyAt, 44, 400*time.Millisecond, 2*time.Second), health.Flapping},
	} {
		t.Run(tc.name, func(t *testing.T) {
			g := runGrey(t, 44, tc.cluster+greyFleet+tc.faults, sim.Options{})
			g.allGoodAgain()
			g.emptied(tc.cause)
		})
	}
}

func TestARelayLeavesEvenIfItsPeersHaveNoViewersToCompareWith(t *testing.T) {
	t.Parallel()
	for _, n := range []int{2, 3} {
		t.Run(fmt.Sprint("relays=", n), func(t *testing.T) {
			g := runGrey(t, 40, fmt.Sprint("relays: ", n, `
links: {line: {capacity: 2Mbps, delay: [5ms, 30ms]}}
cameras: [{name: cam, layers: [300kbps, 1.2Mbps]}]
viewers: [{name: all, count: 12, path: [line], watch: {cameras: cam}}]
faults: [{at: 20s, do: degrade, relay: busiest, loss: 10%}]`), sim.Options{})
			if g.allGoodAgain(); len(g.impaired()) != 1 {
				t.Errorf("%v were impaired", g.impaired())
			}
		})
	}
}

// withHot is greyFleet with one more camera, whose viewers will all be on one relay.
var withHot = strings.Replace(greyFleet, "cameras:\n", "cameras:\n  - {name: hot, layers: [300kbps]}\n", 1)

func TestClientsLeaveAWholeZoneThatLosesPackets(t *testing.T) {
	zones := strings.ReplaceAll(greyZones, "}", ", relays: 3}")
	fleet := strings.NewReplacer("count: 15, path: [up]", "count: 45, path: [up]", "count: 60", "count: 150").Replace(greyFleet)
	g := runGrey(t, 38, zones+"relay_capacity: 45"+fleet+"faults: [{at: 20s, do: degrade, zone: eu/c, loss: 10%}]", sim.Options{})
	g.allGoodAgain()
	for i := range 9 {
		if r := g.relay(38, i); r.Ready != (i < 6) || i >= 6 && r.Viewers > 0 {
			t.Errorf("relay %d is %+v", i, r.Load)
		}
	}
}

func TestBusyRelaysTakeInALossyOnesClients(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(root, "zones/zone-lost-at-peak.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	t.Parallel()
	for _, cpu := range []string{"50%", "32%"} { // on which the relays are a third busy, and half
		t.Run(cpu, func(t *testing.T) {
			peak := strings.NewReplacer("duration: 40s", "", "relay_cpu: 32%", "relay_cpu: "+cpu, "at: 24s, do: kill,", "at: 20s, do: degrade, loss: 10%,").Replace(string(text))
			g := runGrey(t, 38, peak, sim.Options{})
			g.allGoodAgain()
			g.emptied(health.PacketLoss)
		})
	}
}

func TestARelayDrainsToAnImpairedOneIfThereIsNoOther(t *testing.T) {
	g := runGrey(t, 46, "relays: 2"+greyFleet+"faults: [{at: 20s, do: degrade, relay: 1, loss: 10%, for: 6s}, {at: 34s, do: drain, relay: 0}]", sim.Options{})
	if before, after := g.relay(33, 1), g.relay(46, 1); before.Ready || !after.Ready || after.Viewers != 96 || slices.Max(g.thawed) > 34*time.Second {
		t.Errorf("the last freeze ended at %v; the relay was %+v, and is %+v", slices.Max(g.thawed), before.Load, after.Load)
	}
}

// group returns more viewers for greyFleet.
func group(name string, count int, camera, path string) string {
	return fmt.Sprintf("  - {name: %s, count: %d, path: %s, watch: {cameras: %s}, join: {at: 0s, over: 6s}}\n", name, count, path, camera)
}

func TestNoRelayBlamesItselfForTroubleThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	all := func(how string) string {
		return "faults: [{at: 20s, do: degrade, relay: random, count: 3, " + how + "}]"
	}
	oneOffice := strings.Replace(withHot, "nat: false", "nat: true", 1)
	for name, text := range map[string]string{
		"all relays lossy":           greyFleet + all("loss: 10%"),
		"all lossy to viewers":       greyFleet + all("loss: 10%, from: viewers"),
		"all lossy to each other":    greyFleet + all("loss: 10%, from: cluster"),
		"all throttled":              greyFleet + all("egress: 7Mbps, queue: 50ms"),
		"two of three lossy":         greyFleet + "faults: [{at: 20s, do: degrade, relay: random, count: 2, loss: 10%}]",
		"all short of CPU":           "relay_cpu: 25%" + greyFleet + all("cpu: 10%"),
		"one office's link":          oneOffice + group("office", 150, "hot", "[carrier, for-base]"),
		"a whole carrier":            greyFleet + group("phones", 240, "two", "[carrier, for-base]"),
		"one hiccup":                 greyFleet + degrade("loss: 100%, for: 200ms"),
		"two cuts":                   greyFleet + "faults:\n" + flap(greyAt, greyAt+8, time.Second, 3*time.Second),
		"the backbone flaps for all": greyFleet + "faults:\n" + strings.ReplaceAll(flap(greyAt, 36, time.Second, 3*time.Second), "relay: 2", "relay: 2, count: 3, from: cluster"),
	} {
		t.Run(name, func(t *testing.T) {
			g := runGrey(t, 36, greyZones+text, sim.Options{})
			if g.allStayedReady(); len(g.impaired()) > 0 {
				t.Errorf("%v were impaired", g.impaired())
			}
		})
	}
}

// No relay can tell this from a fault on its own way to the Internet. The one that takes the viewers in can.
func TestACarriersLossDoesNotFollowItsViewersFromRelayToRelay(t *testing.T) {
	g := runGrey(t, 50, "relays: 6"+strings.Replace(withHot, "count: 60", "count: 20", 1)+group("phones", 60, "hot", "[carrier, for-base]"), sim.Options{})
	if impaired := g.impaired(); len(impaired) != 1 {
		t.Errorf("%v were impaired", impaired)
	}
}

func TestARelayShedsOnlyWhatItsPeersHaveRoomFor(t *testing.T) {
	t.Parallel()
	for _, capacity := range []int{32, 38} { // for 96 viewers
		t.Run(fmt.Sprint("capacity=", capacity), func(t *testing.T) {
			g := runGrey(t, 44, fmt.Sprint(greyZones, "relay_capacity: ", capacity, greyFleet, degrade("loss: 5%")), sim.Options{})
			g.allStayedReady()
			r, seated := g.relay(44, bad), 0
			for _, r := range g.at[44].Relays {
				seated += r.Viewers
			}
			if left := 96 - 2*capacity; r.Health.Impairment() != health.PacketLoss || r.Viewers > left+2 || seated != 96 {
				t.Errorf("%d of 96 viewers have a seat, and %d are on the bad relay, which says %+v", seated, r.Viewers, r.Health)
			}
		})
	}
}

func TestAnImpairedRelayIsReadyAgainWhenTheOthersAreLost(t *testing.T) {
	g := runGrey(t, 46, greyZones+greyFleet+degrade("loss: 5%")+"  - {at: 34s, do: kill, relay: 0}\n  - {at: 34s, do: kill, relay: 1}", sim.Options{})
	if before, after := g.relay(33, bad), g.relay(41, bad); before.Ready || !after.Ready {
		t.Errorf("ready before: %t, and after: %t", before.Ready, after.Ready)
	}
	if viewers := g.relay(38, bad).Viewers; viewers != 96 {
		t.Errorf("it has %d of 96 viewers", viewers)
	}
}

func TestViewersOutliveAFaultDuringAnEvacuation(t *testing.T) {
	t.Parallel()
	for _, killed := range []int{0, bad} {
		t.Run(fmt.Sprint("killed=", killed), func(t *testing.T) {
			g := runGrey(t, 40, greyZones+greyFleet+degrade("loss: 5%, for: 5s")+fmt.Sprintf("  - {at: 24500ms, do: kill, relay: %d}", killed), sim.Options{})
			if thawed := slices.Max(g.thawed); thawed > 28*time.Second || slices.Min(g.shown) < 39*time.Second {
				t.Errorf("the last freeze ended at %v, and a viewer's last frame came at %v", thawed, slices.Min(g.shown))
			}
		})
	}
}

// absences returns how many seconds each of the bad relay's times out of service lasted.
func (g *greyRun) absences() (lengths []int) {
	for second := greyAt + 1; second <= g.seconds; second++ {
		if g.relay(second, bad).Ready {
			continue
		}
		if g.relay(second-1, bad).Ready {
			lengths = append(lengths, 0)
		}
		lengths[len(lengths)-1]++
	}
	return lengths
}

// smallFleet is greyFleet on the base layer alone, for long runs.
var smallFleet = strings.NewReplacer("[for-top]", "[for-base]", "[for-middle]", "[for-base]", "count: 60", "count: 12", "count: 6,", "count: 6, layers: [300kbps],", ", 1.2Mbps]}\nviewers", "]}\nviewers").Replace(greyFleet)

func TestARelayStaysOutWhileItIsBadAndReturnsWhenItIsWell(t *testing.T) {
	g := runGrey(t, 125, greyZones+"relay_capacity: 40"+smallFleet+degrade("loss: 10%, for: 50s"), sim.Options{})
	absences, r := g.absences(), g.relay(125, bad)
	if len(absences) != 1 || absences[0] < 60 || !r.Ready || r.Viewers == 0 {
		t.Errorf("it was out of service for %v s, and is now %+v", absences, r.Load)
	}
	for _, r := range g.at[125].Relays {
		if r.Health != nil {
			t.Errorf("%s still reports %+v", r.Address, r.Health)
		}
	}
}

func TestARelayThatFlapsIsAvoidedForLongerEachTime(t *testing.T) {
	bouts := flap(greyAt, greyAt+9, time.Second, 2*time.Second) + flap(65, 74, time.Second, 2*time.Second)
	g := runGrey(t, 130, greyZones+smallFleet+"faults:\n"+bouts, sim.Options{})
	if a := g.absences(); len(a) != 2 || a[1] < a[0]+20 || !g.relay(130, bad).Ready {
		t.Errorf("it was out of service for %v s", a)
	}
}

func TestAMixedCluster(t *testing.T) {
	t.Parallel()
	text := greyZones + greyFleet + degrade("loss: 10%")
	t.Run("one peer that is well is enough", func(t *testing.T) {
		g := runGrey(t, 40, text, sim.Options{Heedless: map[int]bool{0: true}})
		g.allGoodAgain()
		g.emptied(health.PacketLoss)
	})
	t.Run("peers that say nothing may be as bad", func(t *testing.T) {
		runGrey(t, 32, text, sim.Options{Heedless: map[int]bool{0: true, 1: true}}).allStayedReady()
	})
}

func TestARelayKeepsUnderItsStatedEgress(t *testing.T) {
	const limit = 9 * units.Mbps
	g := runGrey(t, 36, greyZones+"relay_capacity: 60"+greyFleet+degrade("egress: 9Mbps"), sim.Options{Egress: map[int]units.Bitrate{bad: limit}})
	g.allGoodAgain()
	g.allStayedReady()
	if r := g.relay(36, bad); r.Viewers == 0 || r.Egress > limit.Times(0.85) || slices.Max(g.thawed) > greyAt*time.Second {
		t.Errorf("it sends %v to %d viewers, and the last freeze ended at %v", r.Egress, r.Viewers, slices.Max(g.thawed))
	}
}
