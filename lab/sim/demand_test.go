package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/sim"
)

// uplinks adds up what cameras sent in each second.
type uplinks struct {
	*witness
	bytes  map[int]units.Bytes
	pulled bool
}

func (u *uplinks) Carry(e record.Carry) {
	u.locked(func() {
		if u.pulled = u.pulled || e.From != record.NoRelay; e.From == record.NoRelay {
			u.bytes[int(e.At/time.Second)] += e.Size
		}
	})
}

func (u *uplinks) between(from, until int) units.Bitrate {
	var sum units.Bytes
	for second := from; second < until; second++ {
		sum += u.bytes[second]
	}
	return sum.Over(time.Duration(until-from) * time.Second)
}

func runWithUplinks(t *testing.T, text string) (*uplinks, *check.Result) {
	t.Helper()
	s := parse(t, text)
	u, checker := &uplinks{witness: &witness{digests: map[string]uint32{}}, bytes: map[int]units.Bytes{}}, check.New(s)
	if err := sim.Run(t.Context(), s, record.Tee(u, checker), sim.Options{}); err != nil {
		t.Fatal(err)
	}
	return u, checker.Finish()
}

// keepPromises runs a scenario in which none may break.
func keepPromises(t *testing.T, text string) (*uplinks, *check.Result) {
	t.Helper()
	u, result := runWithUplinks(t, text)
	for _, complaint := range complaints("", result.Promises, nil) {
		t.Error(complaint)
	}
	return u, result
}

func TestAnUnwatchedCameraSendsOnlyItsBaseLayer(t *testing.T) {
	t.Parallel()
	const text = `
duration: 20s
links: {up: {capacity: 10Mbps, delay: 20ms}}
cameras:
  - {name: idle, path: [up], encoder: agent-x264, declares_layers: true, all_layers: %v}
viewers:
  - {name: late, watch: {cameras: idle}, join: {at: 18s, over: 0s}}
`
	if u, _ := keepPromises(t, fmt.Sprintf(text, false)); u.between(0, 18) > 350*units.Kbps {
		t.Errorf("it sent %v", u.between(0, 18))
	}
	if u, _ := keepPromises(t, fmt.Sprintf(text, true)); u.between(0, 18) < 5*units.Mbps {
		t.Errorf("told to send all its layers, it sent %v", u.between(0, 18))
	}
}

// With four seats a relay, the camera's second viewer is on another, which pulls it.
func TestLayersFlowWhileTheyAreWantedThroughFaults(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "drain", "pause, for: 5s", "isolate, from: cameras, for: 5s"} {
		for seed := range 3 {
			t.Run(fmt.Sprint(fault, "/", seed), func(t *testing.T) {
				t.Parallel()
				u, _ := keepPromises(t, fmt.Sprintf(`
seed: %d
duration: 80s
relays: 4
relay_capacity: 4
links:
  up: {capacity: 8Mbps, delay: 20ms}
  thin: {capacity: 800kbps, delay: 20ms}
  desk: {capacity: 20Mbps, delay: 20ms}
cameras: [{name: drone, path: [up], declares_layers: true}]
viewers:
  - {name: van, path: [thin], watch: {cameras: drone}}
  - {name: desk, path: [desk], watch: {cameras: drone}, join: {at: 12s, over: 1s}, leave: {at: 70s, over: 0s}}
faults: [{at: 48s, relay: "camera:drone-0", do: %s}]
`, seed, fault))
				if !u.pulled {
					t.Error("no relay pulled the camera")
				}
				for _, span := range []struct {
					from, until int
					least, most units.Bitrate
				}{{9, 12, 250, 400}, {20, 48, 3800, 4200}, {60, 70, 3800, 4200}, {73, 80, 250, 400}} {
					if sent := u.between(span.from, span.until); sent < span.least*units.Kbps || sent > span.most*units.Kbps {
						t.Errorf("from second %d to %d the camera sent %v", span.from, span.until, sent)
					}
				}
			})
		}
	}
}

// No video has shown the camera that its uplink is thin, when a second viewer asks for more.
func TestALayerThatTheUplinkHasNoRoomForIsNotWoken(t *testing.T) {
	t.Parallel()
	for _, uplink := range []string{
		"capacity: 700kbps", "capacity: 2Mbps", "capacity: 2Mbps, queue: {kind: codel}", "capacity: 1Mbps, jitter: 3ms, batch: 5ms",
		"capacity: 1Mbps, queue: {kind: policer, size: 200ms}", "capacity: 2500kbps, queue: {kind: policer, size: 200ms}",
		"capacity: 8Mbps, steps: [{at: 10s, capacity: 1Mbps}]", "capacity: 8Mbps, steps: [{at: 10s, capacity: 2500kbps}]",
		"capacity: 8Mbps, cross: [{kind: cbr, rate: 6Mbps}]",
		"capacity: 6Mbps, jitter: 6ms", "capacity: 6Mbps, batch: 10ms", // which seem thin, and are not
	} {
		for seed := range 3 {
			t.Run(fmt.Sprint(uplink, "/", seed), func(t *testing.T) {
				t.Parallel()
				keepPromises(t, fmt.Sprintf(`
seed: %d
duration: 90s
links:
  up: {delay: 20ms, %s}
  thin: {capacity: 800kbps, delay: 20ms}
  desk: {capacity: 20Mbps, delay: 20ms}
cameras: [{name: drone, path: [up], declares_layers: true}]
viewers:
  - {name: van, path: [thin], watch: {cameras: drone}}
  - {name: desk, path: [desk], watch: {cameras: drone}, join: {at: 50s, over: 1s}}
`, seed, uplink))
			})
		}
	}
}
