package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// siteApart is a site whose stated capacity has the middle layer for each of twelve, on a link with far more.
type siteApart struct {
	relays, cameras int
	faults          string
	crew, others    string      // how many they are, and when they come and go
	least           media.Layer // that everybody is to have in the end
}

const (
	noNATS      = "{at: 20s, do: control_down}"
	twelveLater = "count: 12, join: {at: 30s, over: 1s}"
	eightLeave  = "count: 8, leave: {at: 35s, over: 1s}"
)

func TestAStatedCapacityIsKeptAndUsedByARelayThatHearsNoOther(t *testing.T) {
	for name, site := range map[string]siteApart{
		"all come after NATS has gone":   {relays: 3, cameras: 1, faults: noNATS, crew: twelveLater, least: 1},
		"all but one do":                 {relays: 3, cameras: 1, faults: noNATS, crew: "count: 1", others: "count: 11, join: {at: 30s, over: 1s}", least: 1},
		"all come to the last of two":    {relays: 2, cameras: 3, faults: "{at: 20s, do: drain, relay: 1}", crew: twelveLater, least: 1},
		"all fail over without NATS":     {relays: 3, cameras: 1, faults: noNATS + ", {at: 30s, do: kill, relay: busiest}", crew: "count: 12", least: 1},
		"most leave without NATS":        {relays: 3, cameras: 1, faults: noNATS, crew: "count: 4", others: eightLeave, least: 2},
		"most leave the last of two":     {relays: 2, cameras: 3, faults: "{at: 20s, do: drain, relay: 1}", crew: "count: 4", others: eightLeave, least: 2},
		"most leave the survivor of two": {relays: 2, cameras: 3, faults: "{at: 20s, do: kill, relay: 1}", crew: "count: 4", others: eightLeave, least: 2},
	} {
		t.Run(name, func(t *testing.T) {
			wholeScenario(t)
			if site.check(t, newStory); strings.Contains(site.faults, noNATS) {
				t.Run("cut", func(t *testing.T) { site.check(t, newTwin) })
			}
		})
	}
}

// In a cut, each relay knows only of those who come to it, or leave it.
func TestAStatedCapacityIsKeptAndUsedBySeveralRelaysThatHearNoOther(t *testing.T) {
	for name, site := range map[string]siteApart{
		"all come after NATS has gone": {relays: 3, cameras: 6, faults: noNATS, crew: twelveLater, least: 1},
		"most leave without NATS":      {relays: 3, cameras: 6, faults: noNATS, crew: "count: 4", others: eightLeave, least: 2},
	} {
		t.Run(name, func(t *testing.T) {
			wholeScenario(t)
			site.check(t, newStory)
		})
		t.Run(name+", cut", func(t *testing.T) {
			if wholeScenario(t); !testkit.KnownBug(t, "video took|under layer") {
				site.check(t, newTwin)
			}
		})
	}
}

func wholeScenario(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
}

func (site siteApart) check(t *testing.T, begin func(testing.TB, uint64, string) *story) {
	const stated, settled, end = 24 * units.Mbps, 66 * time.Second, 85 * time.Second
	viewers := ""
	for i, group := range []string{site.crew, site.others} {
		if group != "" {
			viewers += fmt.Sprintf("  - {name: v%d, path: [office], watch: {cameras: drone}, %s}\n", i, group)
		}
	}
	for seed := uint64(1); seed <= 4; seed++ {
		s := begin(t, seed, fmt.Sprintf(`
duration: %v
relays: %d
links:
  mast: {capacity: 20Mbps, delay: 10ms}
  office: {shared: true, capacity: 80Mbps, delay: 15ms, queue: {kind: droptail, size: 100ms}}
sites: [{name: office, capacity: 24Mbps}]
cameras:
  - {name: drone, count: %d, path: [mast], declares_layers: true}
faults: [%s]
viewers:
%s`, end, site.relays, site.cameras, site.faults, viewers))
		for camera := range s.scenario.Cameras {
			s.filmAs(camera, camera)
		}
		s.until(end)
		most, least, on := units.Bitrate(0), media.Layer(media.MaxLayers-1), [3]int{}
		for at := settled; at < end-time.Second; at += time.Second {
			var all units.Bitrate
			on = [3]int{}
			for _, frames := range s.shown {
				if i := slices.IndexFunc(frames, func(f shown) bool { return f.at >= at }); i >= 0 {
					f := frames[i].of
					all, least = all+s.scenario.Cameras[f.Camera].Layers[f.Layer], min(least, media.Layer(f.Layer))
					on[frames[i].relay]++
				}
			}
			most = max(most, all)
		}
		if most > stated.Times(0.85) {
			t.Errorf("seed %d: video took %v of a stated %v, from relays with %v viewers", seed, most, stated, on)
		}
		if least < site.least {
			t.Errorf("seed %d: somebody was under layer %d, on relays with %v viewers", seed, site.least, on)
		}
	}
}
