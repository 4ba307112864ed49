package check_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/record"
)

// A cut from viewers leaves the old relay on the path, since it has the camera. The failover's keyframe
// came 1 s after the cut and the picture lasted 1.8 s, so a freeze after that makes no failover late.
func TestAFreezeAfterALastingRecovery(t *testing.T) {
	const froze, thawed = 42*s + 800*ms, 43*s + 40*ms
	relapse := func(changes ...func(*script)) script {
		return script{
			link: lossy, duration: 120 * s, drops: []record.Drop{lost(froze)},
			faults: []record.Fault{{At: 40 * s, Do: record.Isolate, From: record.Viewers}},
			homes:  plan{0: 0}, relays: plan{41 * s: 1},
			layers: plan{40 * s: none, 41 * s: top, froze: none, thawed: top},
		}.with(changes...)
	}
	clean := func(sc *script) { sc.link, sc.drops = "", nil }
	lasts := func(until plan) func(*script) {
		return func(sc *script) { delete(sc.layers, thawed); layers(until)(sc) }
	}
	holdRules(t, []rule{
		{"a lost packet's is no late failover", relapse(), ""},
		{"but it counts toward the 1%", relapse(lasts(plan{44*s + 400*ms: top})), "base_flows"},
		{"the target is still owed after it", relapse(layers(plan{thawed: low, 50*s + 200*ms: top})), "failover"},
		{"and it may not end on an unproven layer", relapse(layers(plan{0: mid, 41 * s: mid}), func(sc *script) { sc.link = "capacity: 4.2Mbps, loss: {rate: 1%}" }), "safe_restart"},
		{"with no loss, the cut is to blame", relapse(clean), "failover"},
		{"and within the 3 s, the cut alone", relapse(clean, lasts(plan{42*s + 400*ms: none, froze: top})), ""},
		{"and so does its time before a second fault", relapse(also(fault(record.Pause, 1, 44*s+400*ms, 100*ms)), lasts(plan{44*s + 600*ms: top})), "base_flows"},
		{"a second fault has its own 3 s", relapse(also(fault(record.Pause, 1, froze, s)), lasts(plan{45 * s: top})), ""},
	})
}

// Cross traffic explains any freeze, and the run is so long that none of these is 1% of it.
func TestALateFailoverDoesNotPassForARelapse(t *testing.T) {
	twice := func(side record.Side, relays plan, changes ...func(*script)) script {
		return script{
			link: "capacity: 12Mbps, cross: [{kind: cbr, rate: 1Mbps}]", duration: 400 * s,
			faults: []record.Fault{{At: 40 * s, Do: record.Isolate, From: side}},
			homes:  plan{0: 0}, relays: relays,
			layers: plan{40 * s: none, 41 * s: top, 42*s + 600*ms: none, 44 * s: top},
		}.with(changes...)
	}
	holdRules(t, []rule{
		{"a relapse", twice(record.Viewers, plan{41 * s: 1}), ""},
		{"and one after the camera's move", twice(record.Cameras, nil, func(sc *script) { sc.homes = plan{0: 0, 41 * s: 1} }), ""},
		{"the viewer left only in the second freeze", twice(record.Cluster, plan{44 * s: 1}), "failover"},
		{"the camera did", twice(record.Cameras, nil, func(sc *script) { sc.homes = plan{0: 0, 44 * s: 1} }), "failover"},
		{"nobody left", twice(record.Viewers, nil), "failover"},
		{"the viewer had to move again", twice(record.Viewers, plan{41 * s: 1, 44 * s: 2}), "failover"},
		{"the picture went on freezing", twice(record.Viewers, plan{41 * s: 1}, layers(plan{44*s + 200*ms: none, 46 * s: top})), "failover"},
	})
}

// The failover's keyframe came 1 s after the cut, and the picture then lasted 1.8 s, which is all
// that the promise asks. The old relay is still on the path, since it has the camera.
func TestALossAfterALastingRecoveryIsNoLateFailover(t *testing.T) {
	holdRules(t, []rule{{"a cut from viewers, and then a lost packet", script{
		link:   lossy,
		faults: []record.Fault{{At: 40 * s, Do: record.Isolate, From: record.Viewers}},
		homes:  plan{0: 0}, relays: plan{41 * s: 1},
		layers:   plan{40 * s: none, 41 * s: top, 42*s + 800*ms: none, 43*s + 40*ms: top},
		drops:    []record.Drop{lost(42*s + 800*ms)},
		duration: 120 * s,
	}, ""}})
}
