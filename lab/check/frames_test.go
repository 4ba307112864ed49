package check_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

func TestWholeSystems(t *testing.T) {
	holdRules(t, []rule{
		{"a perfect run breaks nothing", script{}, ""},
		{"sending nothing fails", script{layers: plan{0: none}}, "right_layer base_flows"},
		{"an empty record fails", script{damage: func(e *events) { *e = events{} }}, "right_layer base_flows"},
		{"sending only base fails", script{layers: plan{0: low}}, "right_layer"},
	})
}

func TestDecodable(t *testing.T) {
	// A frame that is not the camera's counts as none, so the damage is to the last.
	const last = 60*s - frameTime
	noKeyframe := func(at time.Duration, camera, layer int) func(*events) {
		return func(e *events) { e.capture(at, camera, layer).Keyframe = false }
	}
	skip := plan{10 * s: none, 10*s + frameTime: top}
	holdRules(t, []rule{
		{"one wrong bit", script{damage: func(e *events) { e.delivery(last).Digest ^= 1 << 31 }}, "decodable"},
		{"one byte short", script{damage: func(e *events) { e.delivery(last).Size-- }}, "decodable"},
		{"another camera's frame", script{damage: func(e *events) { e.delivery(last).Digest = e.capture(last, 1, top).Digest }}, "decodable"},
		{"a keyframe after a gap", script{layers: skip}, ""},
		{"a delta frame after a gap", script{layers: skip, damage: noKeyframe(10*s+frameTime, 0, top)}, "decodable"},
		{"a delta frame to begin with", script{damage: noKeyframe(0, 0, top)}, "decodable"},
		{"a delta frame on a new layer", script{layers: plan{0: mid, 5 * s: top}, damage: noKeyframe(5*s, 0, top)}, "decodable"},
		{"a keyframe after a hop", script{hops: plan{10 * s: 1}}, ""},
		{"a delta frame after a hop", script{hops: plan{10 * s: 1}, damage: noKeyframe(10*s, 1, top)}, "decodable"},
		{"the same keyframe twice", script{damage: func(e *events) { e.deliveries = append(e.deliveries, e.deliveries[0]) }}, "decodable"},
		{"a frame after leaving", script{damage: func(e *events) {
			e.watches = append(e.watches, record.Watch{At: 60*s - ms, Camera: record.NoCamera})
		}}, "decodable"},
	})
}

func TestFresh(t *testing.T) {
	aged := func(age time.Duration) script {
		return script{delays: map[time.Duration]time.Duration{0: age - toViewer}}
	}
	repairs := func(faults []record.Fault, at ...time.Duration) script {
		sc := script{faults: faults, damage: func(e *events) {
			for _, t := range at {
				e.send(t, 0, record.Repair, 10*s)
			}
		}}
		if faults != nil {
			sc.layers = plan{10*s + frameTime: none, 11*s + frameTime: top}
		}
		return sc
	}
	pause := fault(record.Pause, 0, 10*s+30*ms, 970*ms)
	holdRules(t, []rule{
		{"delivered at 400 ms", aged(400 * ms), ""},
		{"delivered at 401 ms", aged(401 * ms), "fresh"},
		{"sent at 399 ms", repairs(nil, 10*s+399*ms), ""},
		{"sent at 400 ms", repairs(nil, 10*s+400*ms), "fresh"},
		{"one write on waking", repairs(pause, 11*s, 11*s), ""},
		{"a second write on waking", repairs(pause, 11*s, 11*s+2*ms), "fresh"},
		{"padding has no age", script{damage: func(e *events) { e.send(20*s, 0, record.Padding, 0) }}, ""},
		{"sent to another relay at 400 ms", script{damage: func(e *events) {
			e.carries = append(e.carries, record.Carry{At: 10*s + 400*ms, To: 1, Stamp: stamp(10 * s)})
		}}, "fresh"},
	})
}

func TestKeyframeBudget(t *testing.T) {
	keyframes := func(layerOfLast int, last time.Duration) script {
		return script{damage: func(e *events) {
			for i := range time.Duration(10) {
				e.capture(10*s+i*400*ms, 1, low).Keyframe = true
			}
			e.capture(last, 1, layerOfLast).Keyframe = true
		}}
	}
	holdRules(t, []rule{
		{"the eleventh after 5 s", keyframes(low, 15*s), ""},
		{"the eleventh within 5 s", keyframes(low, 15*s-frameTime), "keyframe_budget"},
		{"each layer has its own", keyframes(mid, 15*s-frameTime), ""},
	})
}

func TestAViolationSaysWhoWhenAndWhat(t *testing.T) {
	result := script{delays: map[time.Duration]time.Duration{0: 361 * ms}}.judge(t)
	const want = "0.401s: v-0: was handed a frame of layer 2 that was 401ms old [cam-0; C 6Mbps, one way 0s, target 2, unsteady]"
	for _, figures := range []string{result.Promises["fresh"].Examples[0].String(), result.Groups["v"].Promises["fresh"].Examples[0].String()} {
		if figures != want {
			t.Errorf("got  %s\nwant %s", figures, want)
		}
	}
}

func TestAViolationNamesTheCameraOfTheTime(t *testing.T) {
	result := script{hops: plan{10 * s: 1}, layers: plan{10 * s: none}}.judge(t)
	if got := result.Promises["base_flows"].Examples[0]; got.Camera != "cam-1" || got.At != 10 {
		t.Errorf("got %v, want cam-1 at 10 s", got)
	}
}

func TestAPromiseThatNeverAppliedSaysSo(t *testing.T) {
	untested := []string{"failover", "one_feed", "safe_restart", "no_lockstep", "no_phantom"}
	for key, tally := range (script{}).judge(t).Promises {
		if (tally.Checked == 0) != slices.Contains(untested, key) {
			t.Errorf("%s: %d cases checked", key, tally.Checked)
		}
	}
}
