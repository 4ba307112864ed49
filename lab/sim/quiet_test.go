package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/sim"
)

// reportsOf runs a scenario, and returns how many reports its relays read from each viewer in a second, from some time on.
func reportsOf(t *testing.T, text string, o sim.Options, from time.Duration) (perSecond float64, result *check.Result) {
	var first, last int64
	var viewerSeconds float64
	o.Census = func(c sim.Census) {
		last = 0
		for _, r := range c.Relays {
			last += r.Counts.Feeds.Reports
		}
		if c.At <= from {
			first = last
		} else {
			viewerSeconds += float64(len(c.Viewers))
		}
	}
	_, result = run(t, text, o)
	for _, broken := range result.Broken() {
		t.Errorf("%s broke: %v", broken, result.Promises[broken.String()].Examples)
	}
	return float64(last-first) / viewerSeconds, result
}

func TestOnlyABusyRelayHearsLessAndOnlyFromCalmViewers(t *testing.T) {
	t.Parallel()
	const thin = "capacity: 2.2Mbps, delay: 20ms"
	for _, tc := range []struct {
		rule, link  string
		options     sim.Options
		least, most float64
	}{
		{"a relay with time to spare hears every report", thin, sim.Options{}, 19, 21},
		{"a busy one hears little but Pings", thin, busy, 4, 8},
		{"also on a link that viewers share", "shared: true, capacity: 40Mbps, delay: 20ms", busy, 4, 11},
		{"but nearly all on a link that loses packets", thin + ", loss: {rate: 2%}", busy, 17, 24},
		{"and all from far away", "capacity: 2.2Mbps, delay: 90ms", busy, 19, 21},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			got, _ := reportsOf(t, fmt.Sprintf(`
duration: 45s
relays: 1
links: {line: {%s}}
cameras: [{name: cam, count: 4}]
viewers: [{name: v, count: 4, path: [line], watch: {cameras: cam}}]
`, tc.link), tc.options, 25*time.Second)
			if got < tc.least || got > tc.most {
				t.Errorf("%.1f reports a second", got)
			}
		})
	}
}

func TestQuietViewersFailOverLittleLater(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"do: kill", "do: pause, for: 3s"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(`
duration: 26s
relays: 3
links: {line: {capacity: [700kbps, 8Mbps], delay: [5ms, 35ms]}}
cameras: [{name: cam, count: 6}]
viewers: [{name: v, count: 24, path: [line], watch: {cameras: cam}, join: {at: 1s, over: 2s}}]
faults: [{at: 19s, relay: busiest, %s}]
`, fault)
			_, usual := reportsOf(t, text, sim.Options{}, 0)
			_, quiet := reportsOf(t, text, busy, 0)
			t.Logf("%+v, and quietly %+v", usual.Failover, quiet.Failover)
			if usual.Failover.P50 == 0 || quiet.Failover.P50 > usual.Failover.P50+300 {
				t.Error("that is over 0.3 s longer")
			}
		})
	}
}

// Were the fall reported only with the next Ping, a quarter of a second more of the top layer would have to drain through what is left.
func TestAQuietViewersLinkMayFall(t *testing.T) {
	t.Parallel()
	const text = `
duration: 40s
relays: 1
links: {line: {capacity: 8Mbps, delay: 20ms, steps: [{at: 25s, capacity: 700kbps}]}}
cameras: [{name: cam, count: 12}]
viewers: [{name: v, count: 12, path: [line], watch: {cameras: cam}, join: {at: 1s, over: 1s}}]
`
	_, usual := reportsOf(t, text, sim.Options{}, 0)
	_, quiet := reportsOf(t, text, busy, 0)
	dark := func(r *check.Result) float64 { return r.AllTime.NoPicture * r.Seconds }
	t.Logf("each had no picture for %.2f s, and quietly for %.2f", dark(usual), dark(quiet))
	if dark(quiet) > dark(usual)+0.1 {
		t.Error("that is too much longer")
	}
}

// The relay is full of calm viewers, and then all their links begin to lose packets, so that every frame is paced and reported. Then its host slows too.
func TestAFullRelayThatLosesItsCalmShedsLayersAndKeepsItsPictures(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes some seconds")
	}
	p := runPlaced(t, parse(t, `
duration: 50s
relays: 1
relay_cpu: 17%
links:
  thin: {capacity: [700kbps, 1.2Mbps], delay: [5ms, 35ms]}
  middling: {capacity: [2Mbps, 3.5Mbps], delay: [5ms, 35ms]}
cameras: [{name: cam, count: 10, declares_layers: true}]
viewers:
  - {name: base, count: 70, path: [thin], watch: {cameras: cam}, join: {at: 1s, over: 12s}}
  - {name: middle, count: 60, path: [middling], watch: {cameras: cam}, join: {at: 1s, over: 12s}}
faults: [{at: 30s, do: degrade, relay: 0, from: viewers, direction: outbound, loss: 3%}, {at: 34s, do: degrade, relay: 0, cpu: 65%}]
`))
	reports := func(second int) int64 { return p.at[second].Relays[0].Counts.Feeds.Reports }
	if r := p.at[30].Relays[0]; r.Viewers != 130 || r.CPUUsed < 0.8 || reports(34)-reports(31) < 3*(reports(30)-reports(27))/2 {
		t.Errorf("it had %d viewers on %v of its core, and they sent %d reports and later %d", r.Viewers, r.CPUUsed, reports(30)-reports(27), reports(34)-reports(31))
	}
	lowered := 0.0
	for second := 30; second < 50; second++ {
		lowered = max(lowered, p.at[second].Relays[0].Lowered)
	}
	if lowered == 0 {
		t.Error("it shed no layer")
	}
	p.atLeastWatch(95, 30, 35)
	p.atLeastWatch(85, 36, 50) // it has a second to notice the host
	p.atLeastWatch(99, 42, 50)
}
