package check_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

const lossy = "capacity: 6Mbps, loss: {rate: 1%}"

func lost(at time.Duration) record.Drop {
	return record.Drop{At: at, Camera: record.NoCamera, To: record.NoRelay, Random: true}
}

func cameraLost(at time.Duration, camera, to int) record.Drop {
	return record.Drop{At: at, Viewer: record.NoViewer, Camera: camera, To: to, Random: true}
}

func TestLossExcusesOnlyTheFreezeThatItCouldHaveCaused(t *testing.T) {
	// The freeze begins at 40 s, and is too short for any limit of 1%.
	frozen := func(drops ...record.Drop) script { return script{link: lossy, delays: gap(240 * ms), drops: drops} }
	overflow := lost(40 * s)
	overflow.Random = false
	neighbours := lost(40 * s)
	neighbours.Viewer = 1
	uplink := func(sc *script) { sc.link, sc.uplink = "", lossy }
	backbone := func(sc *script) { sc.link, sc.backbone, sc.homes = "", "loss: {rate: 1%}", plan{0: 1} }
	var everySecond []record.Drop
	for at := 700 * ms; at < 60*s; at += s {
		everySecond = append(everySecond, lost(at))
	}
	holdRules(t, []rule{
		{"nothing was lost", frozen(), "+base_flows"},
		{"a loss 400 ms before", frozen(lost(40*s - 400*ms)), ""},
		{"401 ms before", frozen(lost(40*s - 401*ms)), "+base_flows"},
		{"200 ms into it", frozen(lost(40*s + 200*ms)), ""},
		{"201 ms into it", frozen(lost(40*s + 201*ms)), "+base_flows"},
		{"one among many is remembered", frozen(everySecond...), ""},
		{"and one that the next run of frames overlaps", frozen(lost(40*s), lost(45*s)), ""},
		{"a queue that the system overfilled is no excuse", frozen(overflow), "+base_flows"},
		{"nor is a neighbour's loss", frozen(neighbours).with(func(sc *script) { sc.viewers = 2 }), "+base_flows"},
		{"its camera's loss is", frozen(cameraLost(40*s, 0, record.NoRelay)).with(uplink), ""},
		{"another camera's is not", frozen(cameraLost(40*s, 1, record.NoRelay)).with(uplink), "+base_flows"},
		{"a loss on the backbone, on the way to its relay", frozen(cameraLost(40*s, 0, 0)).with(backbone), ""},
		{"on the way to another", frozen(cameraLost(40*s, 0, 2)).with(backbone), "+base_flows"},
		{"cross traffic needs no loss", frozen().with(func(sc *script) { sc.link += ", cross: [{kind: cbr, rate: 1Mbps}]" }), ""},
	})
}

func TestFaultsFreezeNobodyOnALossyLinkEither(t *testing.T) {
	// The link is not yet steady, so that base_flows has no say.
	frozen := func(link string, faults []record.Fault, drops ...record.Drop) script {
		return script{link: link, delays: map[time.Duration]time.Duration{20 * s: 200 * ms}, faults: faults, drops: drops}
	}
	elsewhere, control := fault(record.Kill, 1, 19*s, 5*s), fault(record.ControlDown, record.NoRelay, 15*s, 10*s)
	drain := func(drops ...record.Drop) script {
		return frozen(lossy, fault(record.Drain, 0, 19*s, 5*s), drops...).with(func(sc *script) { sc.relays = plan{22 * s: 1} })
	}
	holdRules(t, []rule{
		{"others' failover", frozen(lossy, elsewhere), "+failover +keyframe_budget"},
		{"unless a packet was lost", frozen(lossy, elsewhere, lost(20*s)), ""},
		{"control_down", frozen(lossy, control), "+failover"},
		{"above 2% loss too", frozen("capacity: 6Mbps, loss: {rate: 5%}", control), "+failover"},
		{"a drain, before its handover", drain(), "+failover"},
		{"and with a loss", drain(lost(20 * s)), ""},
	})
}

func TestAHopsTwoSecondsEndWithItsFirstFrame(t *testing.T) {
	hop := func(layers plan) script { return script{hops: plan{40 * s: 1}, layers: layers} }
	holdRules(t, []rule{
		{"a late first frame", hop(plan{40 * s: none, 41 * s: top}), ""},
		{"a freeze after it", hop(plan{40*s + 400*ms: none, 41 * s: top}), "+base_flows"},
	})
}

func TestNoPhantomHasNoGrace(t *testing.T) {
	// On this link either of the upper layers will do. Relay 1 takes over at 41 s, and lags.
	const restart = 41*s - toViewer
	failedOver := func(p plan) script {
		return killed(s, layers(p), also(fault(record.SlowFeedback, 1, 40*s+500*ms, 10*s)), func(sc *script) { sc.link = "capacity: 4.2Mbps" })
	}
	lag := fault(record.SlowFeedback, 0, 35*s, 10*s)
	// Three of ten on the top layer crowd this link, and two do not.
	crowded := func(first, second plan) script {
		return office("capacity: 20Mbps", 10, func(viewer int) plan {
			return []plan{first, second, {0: mid, 40 * s: top}, {0: mid}}[min(viewer, 3)]
		}).with(func(sc *script) { sc.duration, sc.faults = 90*s, lag })
	}
	const eased = 40*s + 200*ms
	hop := script{link: "capacity: 4.2Mbps", hops: plan{40 * s: 1}, layers: plan{40 * s: mid}, faults: lag}
	toThinner := hop.with(func(sc *script) {
		sc.scenario = `
duration: 60s
links: {down: {capacity: 6Mbps}, thin: {capacity: 2Mbps}}
cameras: [{name: a, fps: 25}, {name: b, path: [thin], fps: 25}]
viewers: [{name: v, path: [down], watch: {cameras: a}, join: {at: 0s, over: 0s}}]`
	})
	holdRules(t, []rule{
		{"a demotion soon after a failover", failedOver(plan{44 * s: mid}), "+no_phantom"},
		{"the step down that safe_restart asks for", failedOver(plan{0: mid, 39 * s: top, restart: mid}), ""},
		{"one that it does not", failedOver(plan{restart: mid}), "+no_phantom"},
		{"a deeper one", failedOver(plan{0: mid, 39 * s: top, restart: low, 43 * s: mid}), "+no_phantom"},
		{"leaving a forbidden layer", crowded(plan{eased: mid}, plan{0: top}), ""},
		{"for one below the target", crowded(plan{eased: low, eased + 200*ms: mid}, plan{0: top}), "+no_phantom"},
		{"leaving one that is forbidden no more", crowded(plan{eased: mid}, plan{42 * s: mid}), "+no_phantom"},
		{"a demotion at a hop", hop, "+no_phantom"},
		{"to a camera that cannot send the layer", toThinner, ""},
	})
}

func TestAFrozenViewerStillWeighsOnASharedLink(t *testing.T) {
	// Two of ten on the top layer are just over 85%. One of them is frozen all
	// the while, by a fault that it is given 3 s to get over.
	crowd := func(second plan) script {
		return office("capacity: 19.5Mbps", 10, func(viewer int) plan {
			return []plan{{0: mid, 35 * s: top, 37 * s: mid}, second, {0: mid}}[min(viewer, 2)]
		}).with(func(sc *script) { sc.faults = fault(record.Pause, 0, 35*s, 2*s) })
	}
	holdRules(t, []rule{
		{"frozen on the top layer", crowd(plan{35 * s: none, 37 * s: top}), "+right_layer"},
		{"on the middle one", crowd(plan{0: mid, 35 * s: none, 37 * s: mid}), ""},
	})
}

func TestATargetThatRoseDuringAFailoverIsOwed(t *testing.T) {
	rose := func(p plan) script {
		return killed(s, layers(plan{0: mid, 41*s - toViewer: mid}), layers(p), func(sc *script) {
			sc.link = "capacity: 2Mbps, steps: [{at: 40.5s, capacity: 6Mbps}]"
		})
	}
	holdRules(t, []rule{
		{"reached in 10 s", rose(plan{49 * s: top}), ""},
		{"not reached", rose(plan{51 * s: top}), "+failover"},
	})
}

func TestAStallExcusesLess(t *testing.T) {
	// The frame captured at 39.96 s is held for 100 ms by the stall, and the gap follows that one.
	over := script{faults: fault(record.Stall, 0, 39*s+960*ms, 140*ms), delays: map[time.Duration]time.Duration{39*s + 960*ms: 120 * ms, 40 * s: 300 * ms}}
	woken := func(from record.Action) script {
		return script{faults: fault(from, 0, 11*s-50*ms, 50*ms), layers: plan{11*s - 80*ms: none, 11 * s: top},
			damage: func(e *events) { e.send(11*s, 0, record.Repair, 10*s) }}
	}
	holdRules(t, []rule{
		{"one that the last frame had got through lengthens no limit", over, "+base_flows"},
		{"a stale write on waking from a pause", woken(record.Pause), ""},
		{"from a stall", woken(record.Stall), "+fresh"},
	})
}

func TestAgeIsFromCaptureAtTheSource(t *testing.T) {
	slow := func(age time.Duration) script {
		delays := map[time.Duration]time.Duration{}
		for at := time.Duration(0); at < 10*s; at += frameTime {
			delays[at] = age - toViewer
		}
		return script{duration: 10 * s, camera: "encode_delay: 300ms", delays: delays, damage: func(e *events) {
			e.deliveries = slices.DeleteFunc(e.deliveries, func(d record.Delivery) bool { return d.At > 10*s })
		}}
	}
	holdRules(t, []rule{
		{"100 ms after a slow encoder", slow(400 * ms), ""},
		{"101 ms after it", slow(401 * ms), "fresh"},
	})
}

func TestSmoothness(t *testing.T) {
	t.Parallel()
	// The first 2 s are not counted, which leaves 10 s, or 250 frame times. A gap of n weighs n².
	missing := func(p plan) script { return script{duration: 12 * s, layers: p} }
	for _, tc := range []struct {
		rule   string
		script script
		want   float64
	}{
		{"every frame on time", missing(nil), 1},
		{"a gap that is no freeze", missing(plan{5 * s: none, 5*s + 4*frameTime: top}), 250.0 / (245 + 25)},
		{"one twice as long", missing(plan{5 * s: none, 5*s + 9*frameTime: top}), 250.0 / (240 + 100)},
		{"cut in two, it gains only half", missing(plan{5 * s: none, 5*s + 4*frameTime: top, 6 * s: none, 6*s + 4*frameTime: top}), 250.0 / (240 + 50)},
		{"a gap in time that is not counted", missing(plan{s: none, s + 9*frameTime: top}), 1},
		{"no picture at all", missing(plan{0: none}), 1.0 / 250},
	} {
		if got := tc.script.judge(t).Smoothness; math.Abs(got.Mean-tc.want) > 1e-6 || got.Worst != got.Mean {
			t.Errorf("%s: smoothness is %+v, want %v", tc.rule, got, tc.want)
		}
	}
}
