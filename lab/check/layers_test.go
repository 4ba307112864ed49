package check_test

import (
	"maps"
	"testing"
	"time"
)

func on(link string, layer int) script { return script{link: link, layers: plan{0: layer}} }

func TestRequiredAndForbidden(t *testing.T) {
	// The middle layer's payload is 1,200 kbps, and its W 1,270.
	weak := func(uplink string, layer int) script { return script{uplink: uplink, layers: plan{0: layer}} }
	holdRules(t, []rule{
		{"payload just under 85% is allowed", on("capacity: 1412kbps", mid), ""},
		{"payload just over 85% is forbidden", on("capacity: 1411kbps", mid), "right_layer"},
		{"W just over 85% is not required", on("capacity: 1494kbps", low), ""},
		{"W just under 85% is required", on("capacity: 1495kbps", low), "right_layer"},
		{"base is never forbidden", on("capacity: 345kbps", low), ""},
		{"with batching, W over 80% is not required", on("capacity: 1587kbps, batch: 5ms", low), ""},
		{"with batching, W under 80% is", on("capacity: 1588kbps, batch: 5ms", low), "right_layer"},
		{"loss makes it 80%", on("capacity: 1587kbps, loss: {rate: 0.1%}", low), ""},
		{"5 ms of jitter leaves it at 85%", on("capacity: 1587kbps, jitter: 5ms", low), "right_layer"},
		{"more makes it 80%", on("capacity: 1587kbps, jitter: 6ms", low), ""},
		{"constant traffic comes off C", on("capacity: 3411kbps, cross: [{kind: cbr, rate: 2Mbps}]", mid), "right_layer"},
		{"and no more than it", on("capacity: 3412kbps, cross: [{kind: cbr, rate: 2Mbps}]", mid), ""},
		{"on/off traffic comes off by its mean", on("capacity: 1431kbps, cross: [{kind: onoff, rate: 100kbps, burst: 2s, idle: 8s}]", mid), "right_layer"},
		{"and not by its peak", on("capacity: 1432kbps, cross: [{kind: onoff, rate: 100kbps, burst: 2s, idle: 8s}]", mid), ""},
		{"two TCP flows leave a third", on("capacity: 4233kbps, queue: {kind: fq_codel}, cross: [{kind: tcp, flows: 2}]", mid), "right_layer"},
		{"and no less", on("capacity: 4236kbps, queue: {kind: fq_codel}, cross: [{kind: tcp, flows: 2}]", mid), ""},
		{"an uplink that carries all three at 95%", weak("capacity: 5558kbps", mid), "right_layer"},
		{"an uplink that does not", weak("capacity: 5557kbps", mid), ""},
	})
}

func TestWhatIsSteady(t *testing.T) {
	// Base on a fast link breaks right_layer exactly if there is steady time.
	lasting := func(d time.Duration, sc script) script { sc.duration = d; return sc }
	const step = "capacity: 8Mbps, steps: [{at: 20s, capacity: 9Mbps}]"
	holdRules(t, []rule{
		{"not the first 30 s", lasting(30*s, on("", low)), ""},
		{"the moment after", lasting(30*s+frameTime, on("", low)), "right_layer"},
		{"not 30 s after C changed", lasting(50*s, on(step, low)), ""},
		{"the moment after that", lasting(50*s+frameTime, on(step, low)), "right_layer"},
		{"not after the uplink changed", script{duration: 50 * s, uplink: step, layers: plan{0: low}}, ""},
		{"not after an outage", lasting(50*s, on("capacity: 6Mbps, outages: [{at: 19s, for: 1s}]", low)), ""},
		{"2% loss", on("capacity: 6Mbps, loss: {rate: 2%}", low), "right_layer"},
		{"not more", on("capacity: 6Mbps, loss: {rate: 2.1%}", low), ""},
		{"a policer", on("capacity: 6Mbps, queue: {kind: policer, size: 200ms}", low), "right_layer"},
		{"not TCP in the same FIFO", on("capacity: 20Mbps, queue: {kind: codel}, cross: [{kind: tcp, flows: 1}]", low), ""},
		{"on/off traffic that leaves the layer alone", on("capacity: 9Mbps, cross: [{kind: onoff, rate: 3Mbps, burst: 1s, idle: 4s}]", low), "right_layer"},
		{"or that only crosses the 80% line", on("capacity: 6Mbps, cross: [{kind: onoff, rate: 2Mbps, burst: 1s, idle: 4s}]", low), "right_layer"},
		{"not heavy loss on the uplink", script{uplink: "loss: {rate: 3%}", layers: plan{0: low}}, ""},
		{"nor TCP in its queue", script{uplink: "capacity: 20Mbps, queue: {kind: codel}, cross: [{kind: tcp, flows: 1}]", layers: plan{0: low}}, ""},
		{"not on/off traffic that changes the layer", on("capacity: 6Mbps, cross: [{kind: onoff, rate: 3Mbps, burst: 1s, idle: 4s}]", low), ""},
	})
}

func TestRightLayer(t *testing.T) {
	dip := func(d time.Duration) script {
		return script{duration: 130 * s, layers: plan{50 * s: mid, 50*s + d: top}}
	}
	hop := func(d time.Duration) script {
		return script{hops: plan{40 * s: 1}, layers: plan{40 * s: low, 40*s + d: top}}
	}
	holdRules(t, []rule{
		{"wrong for 1% of the time", dip(s), ""},
		{"wrong for one frame more", dip(s + frameTime), "right_layer"},
		{"10 s of grace after a hop", hop(10 * s), ""},
		{"and no more", hop(10*s + 200*ms), "right_layer"},
	})
}

func TestSteady(t *testing.T) {
	// At this capacity either of the lower layers will do.
	changes := func(at ...time.Duration) script {
		sc := script{duration: 340 * s, link: "capacity: 1450kbps", layers: plan{0: low}}
		for i, t := range at {
			sc.layers[t] = (i + 1) % 2
		}
		return sc
	}
	unsettled := changes(31*s, 40*s, 50*s, 60*s, 331*s)
	unsettled.link += ", steps: [{at: 100s, capacity: 1460kbps}]"
	hopping := changes(31*s, 40*s, 50*s, 60*s, 70*s)
	hopping.hops = plan{70 * s: 1}
	holdRules(t, []rule{
		{"four changes", changes(31*s, 40*s, 50*s, 60*s), ""},
		{"a fifth within 300 s", changes(31*s, 40*s, 50*s, 60*s, 331*s-frameTime), "steady"},
		{"a fifth after 300 s", changes(31*s, 40*s, 50*s, 60*s, 331*s), ""},
		{"a change before it is steady", changes(29*s, 40*s, 50*s, 60*s, 70*s), ""},
		{"unsteady time does not part them", unsettled, "steady"},
		{"a change at a hop counts", hopping, "steady"},
	})
}

func TestAHopForgivesOnlyTheChangeThatItForces(t *testing.T) {
	// The viewer makes its four changes on the first camera, and ends on the top layer.
	hop := func(uplink string, after plan) script {
		sc := script{hops: plan{80 * s: 1}, layers: plan{40 * s: mid, 40*s + frameTime: top, 50 * s: mid, 50*s + frameTime: top}, scenario: `
duration: 120s
relays: 1
links: {down: {capacity: 6Mbps}, wide: {capacity: 100Mbps}, other: {capacity: ` + uplink + `}}
cameras: [{name: a, path: [wide], fps: 25}, {name: b, path: [other], fps: 25}]
viewers: [{name: v, path: [down], watch: {cameras: a}, join: {at: 0s, over: 0s}}]`}
		maps.Copy(sc.layers, after)
		return sc
	}
	holdRules(t, []rule{
		{"to a camera whose uplink carries less", hop("2Mbps", plan{80 * s: mid}), ""},
		{"made a little after the hop", hop("2Mbps", plan{89 * s: mid}), ""},
		{"but not after its 10 s of grace", hop("2Mbps", plan{91 * s: mid}), "steady"},
		{"nor a second change", hop("2Mbps", plan{80 * s: low, 82 * s: mid}), "steady"},
		{"nor one where the target stays", hop("50Mbps", plan{80 * s: mid, 80*s + frameTime: top}), "steady"},
	})
}

// office is viewers behind one queue. Ten on 20 Mbps have the middle layer as their fair share.
func office(link string, viewers int, layerOf func(viewer int) plan) script {
	return script{link: "shared: true, " + link, viewers: viewers, layerOf: layerOf, duration: 40 * s}
}

func first(n int, theirs, others plan) func(int) plan {
	return func(viewer int) plan {
		if viewer < n {
			return theirs
		}
		return others
	}
}

func TestSharedLinks(t *testing.T) {
	const chained = `
name: chained
duration: 40s
relays: 1
links:
  campus: {shared: true, capacity: 10Mbps}
  annex: {shared: true, capacity: 1Mbps}
cameras: [{name: cam, count: 2, path: [], fps: 25}]
viewers:
  - {name: annex, count: 2, path: [campus, annex], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
  - {name: main, count: 2, path: [campus], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
`
	newcomer := func(capacity string) string {
		return `
name: newcomer
duration: 40s
relays: 1
links: {office: {shared: true, capacity: ` + capacity + `}}
cameras: [{name: cam, count: 2, path: [], fps: 25}]
viewers:
  - {name: early, count: 2, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
  - {name: late, count: 1, path: [office], watch: {cameras: cam}, join: {at: 20s, over: 0s}}
`
	}
	holdRules(t, []rule{
		{"all on the fair-share layer", office("capacity: 20Mbps", 10, first(0, nil, plan{0: mid})), ""},
		{"one below it", office("capacity: 20Mbps", 10, first(1, plan{0: low}, plan{0: mid})), "right_layer"},
		{"two above it, at 83% in all", office("capacity: 20Mbps", 10, first(2, plan{0: top}, plan{0: mid})), ""},
		{"the same at just over 85%", office("capacity: 19.5Mbps", 10, first(2, plan{0: top}, plan{0: mid})), "right_layer"},
		{"what an inner queue cannot take is the others' due", script{scenario: chained, layerOf: first(2, plan{0: low}, plan{0: mid})}, "right_layer"},
		{"and they may have it", script{scenario: chained, layerOf: first(2, plan{0: low}, plan{0: top})}, ""},
		{"a join that leaves the layer restarts no clock", script{scenario: newcomer("6Mbps"), layers: plan{0: low}}, "right_layer"},
		{"one that changes it does", script{scenario: newcomer("9Mbps"), layers: plan{0: low}}, ""},
	})
}

func TestNoLockstep(t *testing.T) {
	climb := plan{0: mid, 35 * s: top}
	spread := func(last time.Duration) func(int) plan {
		return func(viewer int) plan {
			return first(2, climb, first(3, plan{0: mid, last: top}, plan{0: mid})(viewer))(viewer)
		}
	}
	holdRules(t, []rule{
		{"two of ten at once", office("capacity: 30Mbps", 10, first(2, climb, plan{0: mid})), ""},
		{"a third within the second", office("capacity: 30Mbps", 10, spread(36*s-frameTime)), "no_lockstep"},
		{"a third after it", office("capacity: 30Mbps", 10, spread(36*s)), ""},
		{"three of thirty", office("capacity: 90Mbps", 30, first(3, climb, plan{0: mid})), ""},
		{"four of thirty", office("capacity: 90Mbps", 30, first(4, climb, plan{0: mid})), "no_lockstep"},
		{"all, before the link is steady", office("capacity: 50Mbps", 10, first(10, plan{0: mid, 20 * s: top}, nil)), ""},
		{"one address is not one queue", office("delay: 1ms", 10, first(10, plan{0: mid, 30 * s: top}, nil)), ""},
	})
}
