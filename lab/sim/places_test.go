package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/sim"
)

func TestPlacesGiveOneResultOnAnyNumberOfCores(t *testing.T) {
	const text = `
duration: 9s
zones:
  - {name: eu/a, relays: 2}
  - {name: us/a, from: 2s}
  - {name: ship/in, behind: dish, inbound: true}
  - {name: us/mast, relays: 0, behind: dish}
distances: [{between: [eu, us], delay: 20ms, jitter: 8ms, loss: {rate: 1%}}]
links:
  dish: {capacity: 2Mbps, delay: 10ms, queue: {kind: fq_codel}, reverse: {capacity: 1Mbps}}
  radio: {capacity: 3Mbps, delay: 30ms}
cameras:
  - {name: mast, in: us/mast, count: 2, path: [radio], layers: [100kbps]}
  - {name: deck, in: ship/in, layers: [100kbps]}
viewers:
  - {name: crew, in: ship/in, count: 2, path: [radio], watch: {cameras: mast}, join: {over: 1s}}
  - {name: shore, in: us, count: 2, path: [radio], watch: {cameras: deck}, join: {over: 1s}}
faults:
  - {at: 3s, do: split, zone: ship, for: 1s}
  - {at: 4s, do: control_down, relay: random, count: 2, for: 1s}
  - {at: 6s, do: pause, zone: eu, for: 1s}`
	one, result := run(t, text, sim.Options{Workers: 1})
	many, _ := run(t, text, sim.Options{Workers: 4})
	if !maps.Equal(one.digests, many.digests) || result.AllTime.NeverServed > 0 || len(one.faults) != 10 {
		t.Errorf("%d never served, %d fault events, and digests\n%v\n%v", result.AllTime.NeverServed, len(one.faults), one.digests, many.digests)
	}
}

func TestADistanceDelaysAndASplitParts(t *testing.T) {
	for from, parted := range map[string]bool{"all": true, "cluster": false} {
		w, result := run(t, `
duration: 6s
zones: [{name: eu/a}, {name: us/a, relays: 0}]
distances: [{between: [eu, us], delay: 90ms}]
cameras: [{name: cam, in: eu, layers: [100kbps]}]
viewers:
  - {name: near, in: eu, watch: {cameras: cam}, join: {over: 0s}}
  - {name: far, in: us, watch: {cameras: cam}, join: {over: 0s}}
faults: [{at: 4s, do: split, zone: us, from: `+from+`}]`, sim.Options{})
		served := func(viewer int) bool {
			return slices.ContainsFunc(w.deliveries, func(d record.Delivery) bool { return d.Viewer == viewer && d.At > 5*time.Second })
		}
		if near, far := result.Groups["near"].Latency.P50, result.Groups["far"].Latency.P50; near >= 90 || far < 90 {
			t.Errorf("frames were %v ms old at home, and %v abroad", near, far)
		}
		if !served(0) || served(1) == parted {
			t.Errorf("split from %s: a picture at home %v, and abroad %v", from, served(0), served(1))
		}
	}
}

func TestNobodyDialsIntoAnEdgeOrKnowsARelayBeforeItIsAdded(t *testing.T) {
	for zone, reached := range map[string]bool{"behind: dish, inbound: true": true, "behind: dish": false, "from: 1h": false} {
		w, _ := run(t, `
duration: 5s
zones: [{name: eu/a}, {name: eu/b, relays: 3, `+zone+`}]
links: {dish: {delay: 5ms}}
cameras: [{name: cam, count: 12, layers: [50kbps], fps: 10}]
viewers: [{name: v, count: 24, watch: {cameras: cam}, join: {over: 1s}}]`, sim.Options{})
		if got := slices.ContainsFunc(w.sends, func(s record.Send) bool { return s.Relay > 0 }); got != reached || len(w.sends) == 0 {
			t.Errorf("%s: of %d packets, some were from that zone: %v", zone, len(w.sends), got)
		}
	}
}
