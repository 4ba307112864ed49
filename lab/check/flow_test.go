package check_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
)

// gap returns the delay that makes the frame captured at 40 s end a gap of d.
func gap(d time.Duration) map[time.Duration]time.Duration {
	return map[time.Duration]time.Duration{40 * s: d - frameTime}
}

func TestWhatIsAFreeze(t *testing.T) {
	// With its headers this frame needs 210 ms at 6 Mbps and 12.6 ms on the
	// uplink. With a frame time and the slack, the limit is 282.6 ms.
	large := func(e *events) { resize(e, 40*s, top, 150_000) }
	const shaped = "capacity: 6Mbps, queue: {kind: shaper, burst: 40ms}"
	// A mean frame needs 25.97 ms, so beside a stall of 150 ms it is 235.97 ms.
	stall := func(relay int) []record.Fault { return fault(record.Stall, relay, 40*s, 150*ms) }
	holdRules(t, []rule{
		{"200 ms is none", script{delays: gap(200 * ms)}, ""},
		{"201 ms is one", script{delays: gap(201 * ms)}, "base_flows"},
		{"a frame that no sender could hurry", script{delays: gap(282 * ms), damage: large}, ""},
		{"but only by 20 ms", script{delays: gap(283 * ms), damage: large}, "base_flows"},
		{"a shaper's bucket takes its 40 ms off", script{link: shaped, delays: gap(242 * ms), damage: large}, ""},
		{"all of them", script{link: shaped, delays: gap(243 * ms), damage: large}, "base_flows"},
		{"and not on a forbidden layer", script{link: "capacity: 4Mbps", delays: gap(201 * ms), damage: large}, "right_layer base_flows"},
		{"a stall lengthens the limit", script{delays: gap(235 * ms), faults: stall(0)}, ""},
		{"by no more than itself", script{delays: gap(236 * ms), faults: stall(0)}, "base_flows"},
		{"and only on the viewer's path", script{delays: gap(201 * ms), faults: stall(1)}, "base_flows"},
		{"the end of a watch can be one", script{layers: plan{60*s - 240*ms: none}}, "base_flows"},
	})
}

func TestPictureWithinTwoSeconds(t *testing.T) {
	// The first frame is captured 1,960 ms after from, and delivered 40 ms later.
	wait := func(sc script, stops, from, extra time.Duration) script {
		sc.layers = plan{0: low, from + 1960*ms: low}
		sc.layers[stops] = none
		sc.delays, sc.duration = map[time.Duration]time.Duration{from + 1960*ms: extra}, 29*s
		return sc
	}
	fall := script{link: "capacity: 6Mbps, steps: [{at: 10s, capacity: 500kbps}]"}
	outage := script{link: "capacity: 6Mbps, outages: [{at: 10s, for: 5s}]"}
	cameraOutage := script{uplink: outage.link}
	starved := script{link: "capacity: 6Mbps, steps: [{at: 10s, capacity: 200kbps}, {at: 15s, capacity: 400kbps}]"}
	deaf := script{camera: "keyframes_on_request: false, keyframe_every: 4s"}
	var rules []rule
	for _, upset := range []struct {
		name        string
		script      script
		stops, from time.Duration
	}{
		{"a join", script{}, 0, 0},
		{"a hop", script{hops: plan{10 * s: 1}}, 10 * s, 10 * s},
		{"a fall", fall, 10*s + 400*ms, 10 * s},
		{"an outage", outage, 10 * s, 15 * s},
		{"the camera's outage", cameraOutage, 10 * s, 15 * s},
		{"becoming feasible", starved, 10 * s, 15 * s},
		{"the last frame", script{}, 10 * s, 10 * s},
		{"the last frame, long after a fall", fall, 20 * s, 20 * s},
		{"the last frame, though a fall follows", fall, 9 * s, 9 * s},
		{"a deaf camera's keyframe period", deaf, 0, 4 * s},
	} {
		rules = append(rules,
			rule{"2 s after " + upset.name, wait(upset.script, upset.stops, upset.from, 0), ""},
			rule{"2.001 s after " + upset.name, wait(upset.script, upset.stops, upset.from, ms), "base_flows"})
	}
	holdRules(t, rules)
}

func TestWhatIsFeasible(t *testing.T) {
	// Sending nothing breaks base_flows exactly if something could be sent. A
	// base keyframe needs 8.4 ms at 6 Mbps, and 0.5 ms on the uplink.
	nothing := func(link string) script { return script{link: link, duration: 20 * s, layers: plan{0: none}} }
	const download = "capacity: 12Mbps, cross: [{kind: tcp, flows: 1}], queue: {kind: droptail, size: "
	beside := func(flavour, queue, delay string) string {
		return "capacity: 12Mbps, cross: [{kind: tcp, flavour: " + flavour + "}], queue: {kind: " + queue + ", size: 1s}, delay: " + delay
	}
	holdRules(t, []rule{
		{"5% over base's W", nothing("capacity: 341.25kbps"), "base_flows"},
		{"less", nothing("capacity: 341kbps"), ""},
		{"a keyframe that can just arrive", nothing("capacity: 6Mbps, delay: 391ms"), "base_flows"},
		{"one that cannot", nothing("capacity: 6Mbps, delay: 392ms"), ""},
		{"behind a download's queue", nothing(download + "391ms}"), "base_flows"},
		{"behind a longer one", nothing(download + "392ms}"), ""},
		{"the way back carries no video", nothing("capacity: 6Mbps, delay: 391ms, reverse: {delay: 900ms}"), "base_flows"},
		{"and is no short cut for it", nothing("capacity: 6Mbps, delay: 392ms, reverse: {delay: 1ms}"), ""},
		{"a keyframe within a shaper's bucket needs no time", nothing("capacity: 6Mbps, delay: 399ms, queue: {kind: shaper, burst: 10ms}"), "base_flows"},
		{"CUBIC fills a shaper's queue", nothing(beside("cubic", "shaper", "0ms")), ""},
		{"BBR queues a round trip and eight packets", nothing(beside("bbr", "droptail", "127ms")), "base_flows"},
		{"which may be too long", nothing(beside("bbr", "droptail", "128ms")), ""},
	})
}

func TestFrozenShareUnderLoss(t *testing.T) {
	// The first 2 s are not counted, which leaves 100.
	frozen := func(link string, d time.Duration) script {
		return script{link: "capacity: 6Mbps, " + link, duration: 102 * s, layers: plan{10 * s: none, 10*s + d - frameTime: top}}
	}
	holdRules(t, []rule{
		{"1%", frozen("loss: {rate: 2%}", s), ""},
		{"one frame more", frozen("loss: {rate: 2%}", s+frameTime), "base_flows"},
		{"the same under cross traffic", frozen("cross: [{kind: cbr, rate: 1Mbps}]", s+frameTime), "base_flows"},
		{"loss on the uplink is loss too", frozen("delay: 0ms", s).with(func(sc *script) {
			sc.uplink, sc.layers = "loss: {rate: 1%}", plan{50 * s: none, 50*s + 400*ms: top}
		}), "+base_flows"},
		{"above 2% loss it is only reported", frozen("loss: {rate: 3%}", 2*s), ""},
		{"though the 2 s limit holds", frozen("loss: {rate: 3%}", 2*s+frameTime), "base_flows"},
	})
}

func TestTraces(t *testing.T) {
	// 6 Mbps, but for one gap that ends at 10 s. The picture is gone from 9 s to 11.5 s.
	onTrace := func(gap time.Duration) script {
		var chances []uint32
		for t := 2 * ms; t <= 60*s; t += 2 * ms {
			if t <= 10*s-gap || t >= 10*s {
				chances = append(chances, uint32(t/ms))
			}
		}
		trace, err := netem.NewTrace(chances)
		if err != nil {
			t.Fatal(err)
		}
		return script{trace: trace, layers: plan{0: low, 9 * s: none, 11*s + 480*ms: low}}
	}
	holdRules(t, []rule{
		{"a gap of 200 ms is no outage", onTrace(200 * ms), "base_flows"},
		{"a longer one is, and a trace is never steady", onTrace(202 * ms), ""},
	})
}
