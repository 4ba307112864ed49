package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// killed is a viewer whose relay dies at 40 s, and who has a picture from
// relay 1 after took. Its link is steady from 30 s on.
func killed(took time.Duration, changes ...func(*script)) script {
	back := (40*s + took - toViewer).Truncate(frameTime)
	sc := script{
		faults: fault(record.Kill, 0, 40*s, 100*s),
		layers: plan{40 * s: none, back: top},
		relays: plan{40*s + 400*ms: 1},
		delays: map[time.Duration]time.Duration{back: 40*s + took - toViewer - back},
	}
	return sc.with(changes...)
}

func (sc script) with(changes ...func(*script)) script {
	for _, change := range changes {
		change(&sc)
	}
	return sc
}

func layers(p plan) func(*script) {
	return func(sc *script) {
		for at, layer := range p {
			sc.layers[at] = layer
		}
	}
}

func also(faults []record.Fault) func(*script) {
	return func(sc *script) { sc.faults = append(sc.faults, faults...) }
}

func TestFailover(t *testing.T) {
	instead := func(do record.Action, relay int) func(*script) {
		return func(sc *script) { sc.faults = fault(do, relay, 40*s, 100*s) }
	}
	upstream := func(sc *script) { sc.relays, sc.homes = plan{0: 2}, plan{0: 0, 41 * s: 1} }
	leaseRunsOut := func(sc *script) {
		sc.layers[40*s], sc.layers[41*s], sc.relays = top, none, plan{41 * s: 1}
	}
	lostViewers := func(sc *script) { sc.faults = []record.Fault{{At: 40 * s, Do: record.Isolate, From: record.Viewers}} }
	home := func(relay int) func(*script) { return func(sc *script) { sc.homes = plan{0: relay, 42 * s: 1} } }
	outage := func(sc *script) { sc.link = "capacity: 6Mbps, outages: [{at: 49s, for: 2s}]" }
	hop := func(at time.Duration) func(*script) { return func(sc *script) { sc.hops = plan{at: 1} } }
	deaf := func(sc *script) { sc.camera = "keyframes_on_request: false, keyframe_every: 2s" }
	holdRules(t, []rule{
		{"3 s", killed(3 * s), ""},
		{"3.01 s", killed(3010 * ms), "failover"},
		{"never", killed(3*s, layers(plan{43*s - toViewer: none})), "failover"},
		{"3.01 s after a pause", killed(3010*ms, instead(record.Pause, 0)), "failover"},
		{"3 s when the camera's relay dies", killed(3*s, upstream), ""},
		{"3.01 s when it does", killed(3010*ms, upstream), "failover"},
		{"3 s from a one-way cut", killed(3*s, instead(record.Isolate, 0), leaseRunsOut), ""},
		{"from the cut, and not from the freeze", killed(3010*ms, instead(record.Isolate, 0), leaseRunsOut), "failover"},
		{"a picture that lasts under 1 s is no recovery", killed(2040*ms, layers(plan{43 * s: none, 43*s + 400*ms: top})), "failover"},
		{"after 1 s, a freeze is another matter", killed(2040*ms, layers(plan{43*s + 40*ms: none, 43*s + 400*ms: top})), "base_flows"},
		{"even within the 3 s", killed(s, layers(plan{42*s + 400*ms: none, 42*s + 800*ms: top})), "base_flows"},
		{"a cut that the stream goes on through excuses nothing", script{delays: gap(201 * ms), faults: fault(record.Isolate, 0, 39*s, 9*s)}, "base_flows"},
		{"a fault on the new path restarts the clock", killed(4*s, also(fault(record.Pause, 1, 41*s, 2*s))), ""},
		{"killing a relay that is still paused does not", killed(4*s, instead(record.Pause, 0), also(fault(record.Kill, 0, 41*s, s)), home(0)), "failover"},
		{"one that has only lost its viewers may be on it", killed(4*s, lostViewers, also(fault(record.Kill, 0, 41*s, s)), home(0)), ""},
		{"for 3 s from then", killed(4010*ms, lostViewers, also(fault(record.Kill, 0, 41*s, s)), home(0)), "failover"},
		{"but not without the camera", killed(4*s, lostViewers, also(fault(record.Kill, 0, 41*s, s)), home(2)), "failover"},
		{"a fault elsewhere does not", killed(4*s, also(fault(record.Pause, 3, 41*s, 2*s))), "failover"},
		{"nor does control_down", killed(4*s, also(fault(record.ControlDown, record.NoRelay, 41*s, 9*s))), "failover"},
		{"on target after 10 s", killed(s, layers(plan{41*s - toViewer: low, 50*s - toViewer: top})), ""},
		{"one frame later", killed(s, layers(plan{41*s - toViewer: low, 50 * s: top})), "failover"},
		{"nobody owes a target past the end of a watch", killed(s, layers(plan{41*s - toViewer: low}), func(sc *script) { sc.duration = 49 * s }), ""},
		{"or across an outage", killed(s, layers(plan{41*s - toViewer: low, 49 * s: none, 51 * s: low}), outage), ""},
		{"a hop to a dead relay's camera has until 3 s after the fault", killed(3*s, hop(40*s+200*ms)), ""},
		{"and no longer", killed(3010*ms, hop(40*s+200*ms)), "failover"},
		{"a later hop has its own 2 s", killed(4*s, func(sc *script) {
			sc.hops, sc.relays = plan{42 * s: 1}, plan{43 * s: 1}
		}), ""},
		{"a deaf camera adds its period", killed(5*s, deaf), ""},
		{"and no more", killed(5010*ms, deaf), "failover"},
	})
}

func TestFaultsThatFreezeNobody(t *testing.T) {
	frozen := func(d time.Duration, faults []record.Fault) script { return script{delays: gap(d), faults: faults} }
	drained := func(link string, d time.Duration) script {
		return script{link: link, delays: gap(d), faults: fault(record.Drain, 0, 39*s, 5*s), relays: plan{40 * s: 1}}
	}
	holdRules(t, []rule{
		{"a drain without a freeze", drained("", 200*ms), ""},
		{"a drain with one", drained("", 201*ms), "failover base_flows"},
		{"on a lossy link too", drained(lossy, 201*ms), "failover +base_flows"},
		{"and though a packet was lost", drained(lossy, 201*ms).with(func(sc *script) { sc.drops = []record.Drop{lost(40 * s)} }), "failover"},
		{"control_down without", frozen(200*ms, fault(record.ControlDown, record.NoRelay, 35*s, 10*s)), ""},
		{"control_down with", frozen(201*ms, fault(record.ControlDown, record.NoRelay, 35*s, 10*s)), "failover base_flows"},
		{"a freeze that began before it", frozen(300*ms, fault(record.ControlDown, record.NoRelay, 40*s+250*ms, 10*s)), "base_flows"},
		{"one long after it", frozen(201*ms, fault(record.ControlDown, record.NoRelay, 31*s, s)), "base_flows"},
		{"others' failover without", frozen(200*ms, fault(record.Kill, 1, 39*s, 10*s)), ""},
		{"others' failover with", frozen(201*ms, fault(record.Kill, 1, 39*s, 10*s)), "failover base_flows keyframe_budget"},
	})
}

func TestOneFeed(t *testing.T) {
	// Relay 0 is paused from 40 s to 45 s. Relay 1 first sends at 40.98 s.
	stray := func(kind record.Kind, at ...time.Duration) script {
		return killed(s, func(sc *script) {
			sc.faults = fault(record.Pause, 0, 40*s, 5*s)
			sc.damage = func(e *events) {
				for _, t := range at {
					e.send(t, 0, kind, t)
				}
			}
		})
	}
	// A seamless move at 40 s: relay 1 first sends at 40.02 s.
	moved := func(damage func(*events)) script { return script{relays: plan{40 * s: 1}, damage: damage} }
	andBack := killed(s, also(fault(record.Kill, 1, 50*s, s)), layers(plan{50 * s: none, 51 * s: top}), func(sc *script) {
		sc.faults[1].At, sc.relays[51*s] = 45*s, 0
		sc.damage = func(e *events) { // on a new session
			for i := range e.sends {
				e.sends[i].Session = uint64(e.sends[i].At / (51 * s))
			}
			for i := range e.deliveries {
				e.deliveries[i].Session = uint64(e.deliveries[i].At / (51 * s))
			}
		}
	})
	holdRules(t, []rule{
		{"a packet just before the new relay's first", moved(func(e *events) { e.send(40*s+19*ms, 0, record.Padding, 0) }), ""},
		{"a packet just after it", moved(func(e *events) { e.send(40*s+21*ms, 0, record.Padding, 0) }), "one_feed"},
		{"a frame delivered from the old relay", moved(func(e *events) { e.delivery(40*s + frameTime).Relay = 0 }), "one_feed"},
		{"a keyframe too", moved(func(e *events) {
			e.delivery(40*s+frameTime).Relay, e.capture(40*s+frameTime, 0, top).Keyframe = 0, true
		}), "one_feed"},
		{"another relay's waking excuses nothing", stray(record.Video, 48*s).with(also(fault(record.Pause, 3, 47*s, s))), "one_feed"},
		{"nor does the end of a cut", stray(record.Video, 48*s).with(also(fault(record.Isolate, 0, 47*s, s))), "one_feed"},
		{"a repair long after", stray(record.Repair, 48*s), "one_feed"},
		{"one write 10 ms after waking", stray(record.Video, 45*s+10*ms, 45*s+10*ms), ""},
		{"one write 11 ms after waking", stray(record.Video, 45*s+11*ms), "one_feed"},
		{"two writes on waking", stray(record.Video, 45*s, 45*s+2*ms), "one_feed"},
		{"a later failover may go back", andBack, ""},
	})
}

func TestSafeRestart(t *testing.T) {
	// On this link either of the upper layers will do.
	restart := func(before plan, layer int) script {
		return killed(s, layers(before), layers(plan{41*s - toViewer: layer}), func(sc *script) { sc.link = "capacity: 4.2Mbps" })
	}
	early := func(layer int) script {
		return script{duration: 20 * s, faults: fault(record.Kill, 0, s, 100*s), layers: plan{s: none, 2 * s: layer, 5 * s: top}, relays: plan{2 * s: 1}}
	}
	justClimbed := func(faults []record.Fault, relays plan, d time.Duration) script {
		return script{link: "capacity: 4.2Mbps", layers: plan{0: mid, 39 * s: top}, faults: faults, relays: relays, delays: gap(d)}
	}
	tooSlow := killed(s, layers(plan{42 * s: mid}), func(sc *script) { sc.link = "capacity: 4Mbps" })
	holdRules(t, []rule{
		{"on a layer that ran for 2 s", restart(plan{0: mid, 38*s - frameTime: top}, top), ""},
		{"on one that ran for a frame less", restart(plan{0: mid, 38 * s: top}, top), "safe_restart"},
		{"on the one before that", restart(plan{0: mid, 38 * s: top}, mid), ""},
		{"above the layer at the fault", restart(plan{39 * s: mid}, top), "safe_restart"},
		{"on base, if none was proven", early(low), ""},
		{"and no higher", early(mid), "safe_restart"},
		{"when only the camera's relay failed", restart(plan{0: mid, 38 * s: top}, top).with(func(sc *script) {
			sc.relays, sc.homes = plan{0: 2}, plan{0: 0, 41 * s: 1}
		}), "safe_restart"},
		{"a stream that was only held up does not restart", justClimbed(fault(record.Pause, 0, 40*s, 250*ms), nil, 290*ms), "failover"},
		{"a move that no fault called for is one", justClimbed(nil, plan{40 * s: 1}, frameTime), "safe_restart"},
		{"a drain's handover is not", justClimbed(fault(record.Drain, 0, 39*s, s), plan{40 * s: 1}, frameTime), ""},
		{"unless it freezes", justClimbed(fault(record.Drain, 0, 39*s, s), plan{40 * s: 1}, 201*ms), "failover safe_restart base_flows"},
		{"another relay's drain excuses nothing", justClimbed(fault(record.Drain, 3, 39*s, s), plan{40 * s: 1}, frameTime), "safe_restart"},
		{"nor does an earlier one", justClimbed(fault(record.Drain, 0, 30*s, s), plan{40 * s: 1}, frameTime), "safe_restart"},
		{"a hop is no restart", justClimbed(nil, plan{40 * s: 1}, frameTime).with(func(sc *script) { sc.hops = plan{40 * s: 1} }), ""},
		{"on a forbidden layer", tooSlow, "safe_restart right_layer"},
	})
}

func TestNoPhantom(t *testing.T) {
	demoted := func(at time.Duration, faults ...[]record.Fault) script {
		return script{link: "capacity: 4.2Mbps", layers: plan{at: mid}, faults: slices.Concat(faults...)}
	}
	holdRules(t, []rule{
		{"a demotion with no lag", demoted(41 * s), ""},
		{"after a stall", demoted(41*s, fault(record.Stall, 0, 40*s, 100*ms)), "no_phantom"},
		{"under slow feedback", demoted(45*s, fault(record.SlowFeedback, 0, 40*s, 10*s)), "no_phantom"},
		{"when another relay lags", demoted(45*s, fault(record.SlowFeedback, 1, 40*s, 10*s)), ""},
		{"a climb is none", script{link: "capacity: 4.2Mbps", layers: plan{0: mid, 41 * s: top}, faults: fault(record.Stall, 0, 40*s, 100*ms)}, ""},
		{"well after it", demoted(45*s, fault(record.Stall, 0, 40*s, 100*ms)), ""},
		{"before the link is steady", demoted(25*s, fault(record.SlowFeedback, 0, 20*s, 20*s)), ""},
	})
}
