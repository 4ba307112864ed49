package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

// world has relays 0 and 1 in eu/a, 2 in eu/b, 3 in us and 4 in ap, and any others aboard a ship.
func world(cameras, viewers, distances, satellite string, aboard int) string {
	return fmt.Sprintf(`
duration: 60s
zones: [{name: eu/a, relays: 2}, {name: eu/b}, {name: us/a}, {name: ap/a}, {name: ship/in, relays: %d, behind: satellite}]
distances: [%s]
links:
  satellite: {%s}
  fat: {capacity: 6Mbps}
  half: {capacity: 2.5Mbps}
  thin: {capacity: 1Mbps}
  flaky: {capacity: 6Mbps, outages: [{at: 40s, for: 10s}]}
cameras: [{name: cam, count: 2, fps: 25, %s}]
viewers: [{name: v, watch: {cameras: cam}, join: {at: 0s, over: 0s}, %s}]
`, aboard, distances, satellite, cameras, viewers)
}

func abroad(distances string) string { return world("in: eu", "in: us", distances, "", 0) }
func atHome() string                 { return world("in: eu", "in: eu", "", "", 0) }

func zoneFault(do record.Action, side record.Side, at, lasts time.Duration, relays ...int) (faults []record.Fault) {
	for i, relay := range relays {
		for _, f := range fault(do, relay, at+time.Duration(i)*200*ms, lasts) {
			f.Zone, f.From = "eu", side
			faults = append(faults, f)
		}
	}
	return faults
}

var dark = plan{40 * s: none, 51 * s: top}

func TestTheBestRouteSetsTheTerms(t *testing.T) {
	const far = "{between: [eu, us], delay: 500ms}"
	const noDetour = ", {between: [eu, ap], delay: 500ms}"
	const narrow = "{between: [eu, us], capacity: 2Mbps}"
	const out = "{between: [eu, us], outages: [{at: 40s, for: 10s}]}"
	holdRules(t, []rule{
		{"nothing is owed across too long a distance", script{scenario: abroad(far + noDetour), layers: plan{0: none}}, ""},
		{"unless a third region is a short cut", script{scenario: abroad(far), layers: plan{0: none}}, "right_layer base_flows"},
		{"a detour of the system's own excuses nothing", script{scenario: world("in: eu", "in: eu", far, "", 0), relays: plan{0: 3}, layers: plan{0: none}}, "right_layer base_flows"},
		{"a distance's capacity lowers the target", script{scenario: abroad(narrow + noDetour), layers: plan{0: mid}}, ""},
		{"and forbids", script{scenario: abroad(narrow + noDetour)}, "right_layer"},
		{"but not if there is a way round", script{scenario: abroad(narrow), layers: plan{0: mid}}, "right_layer"},
		{"its outage excuses", script{scenario: abroad(out + noDetour), layers: dark}, ""},
		{"but not if there is a way round that", script{scenario: abroad(out), layers: dark}, "right_layer base_flows"},
	})
}

// secondHops has the second viewer watch the second camera from 1 s on.
func secondHops(e *events) {
	e.watches = append(e.watches, record.Watch{At: s + ms, Viewer: 1, Camera: 1})
	e.capture(s, 1, mid).Keyframe = true
	for i, d := range e.deliveries {
		if d.Viewer == 1 && d.Stamp >= stamp(s) {
			e.deliveries[i].Digest = e.capture(d.At-toViewer, 1, mid).Digest
		}
	}
}

func TestAnEdgesLinkCarriesOneCopyOfEachCamera(t *testing.T) {
	const inward, outward = "capacity: 6Mbps", "reverse: {capacity: 5Mbps}"
	const lost = "outages: [{at: 40s, for: 10s}]"
	holdRules(t, []rule{
		{"three viewers share one copy", script{scenario: world("in: eu", "in: ship/in, count: 3", "", inward, 1), layers: plan{0: mid}}, "right_layer"},
		{"with no relay aboard each needs its own", script{scenario: world("in: eu", "in: ship/in, count: 3", "", inward, 0), layers: plan{0: mid}}, ""},
		{"and may not overfill the link", script{scenario: world("in: eu", "in: ship/in, count: 3", "", inward, 0)}, "right_layer"},
		{"a copy has the lower layers too", script{scenario: world("in: ship/in", "in: eu", "", outward, 1), layers: plan{0: mid}}, ""},
		{"an unwatched camera takes no share", script{scenario: world("in: ship/in", "in: eu", "", "reverse: {capacity: 6Mbps}", 1), layers: plan{0: mid}}, "right_layer"},
		{"one that is watched later does", script{scenario: world("in: ship/in", "in: eu, count: 2", "", "reverse: {capacity: 6Mbps}", 1), layers: plan{0: mid}, damage: secondHops}, ""},
		{"those aboard do not need the link", script{scenario: world("in: ship/in", "in: ship/in", "", lost, 1), layers: dark}, "right_layer base_flows"},
		{"unless no relay is", script{scenario: world("in: ship/in", "in: ship/in", "", lost, 0), layers: dark}, ""},
	})
}

func TestFaultsOfPlaces(t *testing.T) {
	remote := world("in: eu", "in: eu", "{between: [eu, us], delay: 250ms}, {between: [eu, ap], delay: 250ms}", "", 0)
	const alone = "{duration: 60s, zones: [{name: eu/a, relays: 2}, {name: eu/b}], cameras: [{name: cam, count: 2, fps: 25}], viewers: [{name: v, watch: {cameras: cam}, join: {over: 0s}}]}"
	dies, some := zoneFault(record.Kill, "", 40*s, 10*s, 0, 1, 2), zoneFault(record.Kill, "", 40*s, 10*s, 0, 1)
	split := func(side record.Side) []record.Fault {
		return zoneFault(record.Split, side, 40*s, 10*s, record.NoRelay)
	}
	twice := slices.Concat(fault(record.Kill, 0, 40*s, 10*s), fault(record.Kill, 1, 40*s+200*ms, 10*s))
	slow, moved := plan{40 * s: none, 43*s + 80*ms: top}, plan{0: 0, 43 * s: 2}
	early := zoneFault(record.Pause, "", 5*s, 10*s, 2)
	holdRules(t, []rule{
		{"a region's death excuses those who are too far from the next", script{scenario: remote, faults: dies, layers: dark}, ""},
		{"and no others", script{scenario: atHome(), faults: dies, layers: dark}, "failover"},
		{"nor anybody while it has a relay", script{scenario: remote, faults: some, layers: dark}, "failover"},
		{"with one region it excuses nothing", script{scenario: alone, faults: dies, layers: dark}, "failover"},
		{"a split excuses those whom it parts from their camera", script{scenario: abroad(""), faults: split(record.All), layers: dark}, ""},
		{"but not one of the relays alone", script{scenario: abroad(""), relays: plan{0: 3}, homes: plan{0: 0}, faults: split(record.Cluster), layers: dark}, "failover"},
		{"a path that it cuts has 3 s", script{scenario: atHome(), relays: plan{0: 3, 41 * s: 0}, faults: split(record.All), layers: plan{40 * s: none, 42 * s: top}}, ""},
		{"one that it does not cut has none", script{scenario: atHome(), faults: split(record.All), layers: plan{40 * s: none, 41 * s: top}}, "failover right_layer base_flows keyframe_budget"},
		{"a second relay's fault restarts the clock", script{scenario: atHome(), relays: moved, homes: plan{0: 1, 43 * s: 2}, faults: twice, layers: slow}, ""},
		{"but a zone's is one fault", script{scenario: atHome(), relays: moved, homes: plan{0: 1, 43 * s: 2}, faults: some, layers: slow}, "failover"},
		{"a short freeze may pass before a link is steady", script{scenario: atHome(), faults: early, layers: plan{22 * s: none, 23 * s: top}}, ""},
		{"but not at a zone's return", script{scenario: atHome(), faults: early, layers: plan{17 * s: none, 18 * s: top}}, "failover"},
	})
}

func TestOnlyAPlannedMoveIsNoRestart(t *testing.T) {
	moves, climbs := plan{21 * s: 2}, plan{0: mid, 20 * s: top}
	holdRules(t, []rule{
		{"a move between two frames keeps its layer", script{scenario: atHome(), relays: moves, layers: climbs}, ""},
		{"one that misses a frame is a restart", script{scenario: atHome(), relays: moves, layers: plan{0: mid, 20 * s: top, 21*s - frameTime: none, 21 * s: top}}, "safe_restart"},
		{"so is one after a fault on the path", script{scenario: atHome(), relays: moves, layers: climbs, faults: fault(record.Isolate, 0, 20*s+500*ms, s)}, "safe_restart"},
		{"and with one place, any", script{relays: moves, layers: climbs}, "safe_restart"},
		{"a relay without the bus is not draining", script{relays: moves, layers: climbs, faults: fault(record.ControlDown, 0, 20*s, 5*s)}, "safe_restart"},
	})
}

func TestTwoPaths(t *testing.T) {
	const oneQueue = `{duration: 60s, relays: 3, links: {hotel: {capacity: 3Mbps, shared: true}}, cameras: [{name: cam, count: 2, fps: 25}], viewers: [{name: v, paths: [[hotel], [hotel]], watch: {cameras: cam}, join: {over: 0s}}]}`
	viewer := func(paths string) string { return world("in: eu", "in: eu, paths: "+paths, "", "", 0) }
	camera := func(paths string) string { return world("in: eu, paths: "+paths, "in: eu", "", "", 0) }
	holdRules(t, []rule{
		{"the target is the better path's", script{scenario: viewer("[[thin], [fat]]"), layers: plan{0: mid}}, "right_layer"},
		{"a camera's too", script{scenario: camera("[[thin], [fat]]"), layers: plan{0: mid}}, "right_layer"},
		{"their sum is not required", script{scenario: viewer("[[half], [half]]"), layers: plan{0: mid}}, ""},
		{"but allowed", script{scenario: viewer("[[half], [half]]")}, ""},
		{"and no more", script{scenario: viewer("[[half], [thin]]")}, "right_layer"},
		{"a queue that both cross counts once", script{scenario: oneQueue}, "right_layer"},
		{"one path's outage excuses nothing", script{scenario: viewer("[[flaky], [fat]]"), layers: dark}, "right_layer base_flows"},
		{"nor does one of a camera's", script{scenario: camera("[[flaky], [fat]]"), layers: dark}, "right_layer base_flows"},
		{"that of both does", script{scenario: viewer("[[flaky], [flaky]]"), layers: dark}, ""},
	})
}

func TestADelayedPictureIsCheckedApart(t *testing.T) {
	delayed := world("in: eu", "in: eu, deadline: 1500ms", "", "", 0)
	for late, held := range map[time.Duration]bool{1460 * ms: true, 1461 * ms: false} {
		r := script{scenario: delayed, delays: map[time.Duration]time.Duration{40 * s: late}}.judge(t)
		if r.Held() != held || r.Delayed.Promises["fresh"].Broke() == held || r.Delayed.Viewers != 1 {
			t.Errorf("a frame that was %v old: broke %v, and the delayed viewers' verdict is %+v", toViewer+late, r.Broken(), r.Delayed)
		}
		if when := r.Delayed.Promises["fresh"].When; !held && (len(when) != 1 || when[0].From < 40*s || when[0].To > 42*s) {
			t.Errorf("the late frame is dated %v", when)
		}
		if r.Viewers != 0 || r.Latency.Count != 0 || len(r.Groups) != 0 {
			t.Errorf("a delayed viewer counts toward the figures: %+v", r.Figures)
		}
	}
}

func TestADelayedViewerExcusesOnlyLateFramesOnItsOwnWay(t *testing.T) {
	delayed := world("in: eu", "in: eu, deadline: 1500ms", "", "", 0)
	lateTo := func(relay int) script {
		return script{scenario: delayed, homes: plan{0: 0}, relays: plan{0: 1}, damage: func(e *events) {
			for _, at := range []time.Duration{21 * s, 21*s + 10*ms} {
				e.carries = append(e.carries, record.Carry{At: at, From: 0, To: relay, Stamp: stamp(20 * s)})
			}
		}}
	}
	holdRules(t, []rule{{"to its relay", lateTo(1), ""}, {"to another", lateTo(2), "fresh"}})
}

func TestADelayedViewerExcusesLateFramesToARelayThatItsOwnIsAsking(t *testing.T) {
	delayed := world("in: eu", "in: eu, deadline: 1500ms", "", "", 0)
	// Relay 2 is sent late frames from 21 s on. Another relay asks it for the camera.
	sought := func(lateUntil time.Duration, asker int, asking check.Span) script {
		return script{scenario: delayed, homes: plan{0: 0}, relays: plan{0: 1}, damage: func(e *events) {
			for at := 21 * s; at <= lateUntil; at += 100 * ms {
				e.carries = append(e.carries, record.Carry{At: at, From: 0, To: 2, Stamp: stamp(at - s)})
			}
			for at := asking.From; at <= asking.To; at += 100 * ms {
				e.carries = append(e.carries, record.Carry{At: at, From: 2, To: asker, Kind: record.Ask})
			}
		}}
	}
	with := func(base script, more func(*events)) script {
		damage := base.damage
		base.damage = func(e *events) { damage(e); more(e) }
		return base
	}
	unasked := sought(22*s, 1, check.Span{From: 5 * s, To: 6 * s})
	asked := func(at time.Duration) script {
		return with(unasked, func(e *events) { e.sends = append(e.sends, record.Send{At: at, Relay: 2, Kind: record.Ask}) })
	}
	killed := unasked
	killed.faults = fault(record.Kill, 4, 20*s, 5*s)
	holdRules(t, []rule{
		{"while its relay asks", sought(22*s, 1, check.Span{From: 20 * s, To: 22 * s}), ""},
		{"before it asks", sought(22*s, 1, check.Span{From: 21500 * ms, To: 22 * s}), "fresh"},
		{"after it has stopped asking", sought(22*s, 1, check.Span{From: 20 * s, To: 20500 * ms}), "fresh"},
		{"to a relay that the viewer itself asks", asked(20 * s), ""},
		{"to one that it asked long ago", asked(10 * s), "fresh"},
		{"during a failover, to a relay that nobody asks", killed, "fresh"},
		{"for longer than a search may take", sought(25*s, 1, check.Span{From: 20 * s, To: 25 * s}), "fresh"},
		{"while a relay asks that is not on its way", sought(22*s, 3, check.Span{From: 20 * s, To: 22 * s}), "fresh"},
	})
}

func TestADelayedViewerIsOwedOneFeed(t *testing.T) {
	r := script{scenario: world("in: eu", "in: eu, deadline: 1500ms", "", "", 0), damage: func(e *events) {
		for at := 20 * s; at < 21*s; at += 100 * ms {
			e.send(at, 1, record.Padding, 0)
		}
	}}.judge(t)
	if !r.Delayed.Promises["one_feed"].Broke() || r.Held() {
		t.Errorf("two relays sent at once, and the verdict is %+v", r.Delayed)
	}
}

func TestBytesBetweenRegions(t *testing.T) {
	for _, tc := range []struct{ home, relay, uplink, backbone, video int }{{0, 2, 0, 0, 1}, {0, 3, 0, 1, 0}, {4, 3, 1, 1, 0}} {
		b := script{scenario: abroad(""), homes: plan{0: tc.home}, relays: plan{0: tc.relay}}.judge(t).Bytes
		if want := tc.uplink*int(b.Uplink) + tc.backbone*int(b.Backbone) + tc.video*int(b.Video); int(b.BetweenRegions) != want || want == 0 {
			t.Errorf("by relays %d and %d, %d bytes crossed; want %d", tc.home, tc.relay, b.BetweenRegions, want)
		}
	}
}
