package check_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

func TestLoopholes(t *testing.T) {
	cut := func(side record.Side, home int) func(*script) {
		return func(sc *script) {
			sc.faults = append([]record.Fault{{At: 40 * s, Do: record.Isolate, From: side}}, fault(record.Kill, 0, 42*s+800*ms, 20*s)...)
			sc.relays, sc.homes = plan{44 * s: 1}, plan{0: home, 40*s + 600*ms: 2}
		}
	}
	paused := func(keyframeAt time.Duration) script {
		return script{faults: fault(record.Pause, 0, 40*s, 250*ms), delays: gap(290 * ms),
			damage: func(e *events) { e.capture(keyframeAt, 0, top).Keyframe = true }}
	}
	holdRules(t, []rule{
		{"a relay that a cut from the cluster left dry is the old path", killed(5600*ms, cut(record.Cluster, 2)), "failover"},
		{"so is one that lost its camera, and never pulled it", killed(5600*ms, cut(record.Cameras, 0)), "failover"},
		{"a pause that freezes is owed a keyframe", script{faults: fault(record.Pause, 0, 40*s, 250*ms), delays: gap(290 * ms)}, "failover"},
		{"and not one that comes seconds after the picture has gone on", paused(42*s + 800*ms), "failover"},
		{"or later still", paused(43 * s), "failover"},
		{"the target is owed in the first 30 s too", script{duration: 28 * s, faults: fault(record.Kill, 0, 10*s, 100*s),
			layers: plan{10 * s: none, 11 * s: low}, relays: plan{11 * s: 1}}, "failover"},
		{"control_down freezes nobody in the first 30 s either", script{delays: map[time.Duration]time.Duration{20 * s: 300 * ms},
			faults: fault(record.ControlDown, record.NoRelay, 20*s, 5*s)}, "failover"},
		{"a session that was left stays left", script{duration: 28 * s, faults: fault(record.Pause, 0, 10*s, 3*s),
			layers: plan{10 * s: none, 11 * s: top, 20 * s: none, 21 * s: top}, relays: plan{11 * s: 1, 21 * s: 0}}, "one_feed"},
	})
}
