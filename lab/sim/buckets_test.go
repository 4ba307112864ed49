package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAWebSocketBehindAThinPolicerKeepsItsConnection(t *testing.T) {
	comesBack(t, `
# calm 5s
links:
  mast: {delay: 10ms}
  hotel: {capacity: 450kbps, delay: 3ms, queue: {kind: policer, size: 115ms}}
cameras:
  - {name: drone, path: [mast], keyframe_every: 180s}
viewers:
  - {name: crew, path: [hotel], watch: {cameras: drone}, carrier: websocket}
`)
}

func TestAWebSocketLeavesALayerThatRunsIntoAPolicer(t *testing.T) {
	comesBack(t, `
# calm 5s
links:
  mast: {delay: 10ms}
  hotel: {capacity: 3450kbps, delay: 10ms, queue: {kind: policer, size: 180ms}}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [hotel], watch: {cameras: drone}, carrier: websocket}
`)
}

func TestChanceLossOnANearWebSocketIsNoPolicer(t *testing.T) {
	for _, one := range []string{"true", "false"} {
		t.Run("one_connection="+one, func(t *testing.T) {
			comesBack(t, `
# calm 5s
links:
  mast: {delay: 10ms}
  hotel: {capacity: 2.5Mbps, delay: 2ms, loss: {rate: 4%}}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [hotel], watch: {cameras: drone}, carrier: websocket, one_connection: `+one+`}
`)
		})
	}
}

func TestABucketThatJitterHidesProvesNoLayer(t *testing.T) {
	comesBack(t, `
# calm 5s
links:
  mast: {delay: 10ms}
  van: {capacity: 357kbps, delay: 5ms, jitter: 5.8ms, queue: {kind: policer, size: 210ms}}
cameras:
  - {name: drone, path: [mast], layers: [209kbps, 325kbps, 1492kbps], fps: 25, keyframe_every: 2.3s}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

func TestAShortQueueWithJitterIsNotSearchedForABucketAgainAndAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 6; seed++ {
		s := newStory(t, seed, `
duration: 2m
links:
  mast: {delay: 10ms}
  van: {capacity: 4.6Mbps, delay: 15ms, jitter: 6ms, queue: {kind: droptail, size: 20ms}}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
		s.film(0)
		s.until(100 * time.Second)
		if i := slices.IndexFunc(s.shown[0], func(f shown) bool { return f.at > backWithin && f.of.Layer < 2 }); i >= 0 {
			t.Errorf("seed %d: not on the top layer at %v", seed, s.shown[0][i].at)
		}
	}
}

func TestAFastPolicerThatFellIsSearchedThroughItsOldBucket(t *testing.T) {
	comesBack(t, `
# calm 15s
links:
  mast: {delay: 10ms}
  van: {capacity: 10.3Mbps, delay: 20ms, queue: {kind: policer, size: 560ms}, steps: [{at: 12s, capacity: 74kbps}, {at: 15s, capacity: 3.7Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

func TestAPolicerThatFallsWithoutDroppingAnythingIsFound(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	comesBack(t, `
# calm 15s
links:
  mast: {delay: 10ms}
  van: {capacity: 6Mbps, delay: 20ms, queue: {kind: policer, size: 300ms}, steps: [{at: 15s, capacity: 4Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

// journal/bugs/layers/a-bucket-that-hides-a-limit.md says why this is open.
func TestAPolicerThatWasNeverSeenIsFoundWhenItFalls(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	if testkit.KnownBug(t, `high, on layer 2 and not 1`) {
		return
	}
	comesBack(t, `
# calm 15s
links:
  mast: {delay: 10ms}
  van: {capacity: 30Mbps, delay: 20ms, queue: {kind: policer, size: 300ms}, steps: [{at: 15s, capacity: 4Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

func TestAWebSocketClimbsOnceItsPolicerIsRaised(t *testing.T) {
	comesBack(t, `
# calm 35s
links:
  mast: {delay: 10ms}
  hotel: {capacity: 3.9Mbps, delay: 25ms, queue: {kind: policer, size: 250ms}, steps: [{at: 35s, capacity: 4.5Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [hotel], watch: {cameras: drone}, carrier: websocket}
`)
}

func TestAFarWebSocketIsGivenTimeToOpenItsWindow(t *testing.T) {
	comesBack(t, `
# calm 5s
links:
  mast: {delay: 10ms}
  hotel: {capacity: 5.5Mbps, delay: 50ms, queue: {kind: droptail, size: 5ms}}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [hotel], watch: {cameras: drone}, carrier: websocket}
`)
}

func TestAFarWebSocketWhoseWindowHoldsNoKeyframeGetsAPicture(t *testing.T) {
	comesBack(t, `
# calm 5s
links:
  mast: {delay: 10ms}
  hotel: {capacity: 3.4Mbps, delay: 68ms, queue: {kind: fq_codel, size: 137ms}, steps: [{at: 0s, capacity: 1Mbps}, {at: 5s, capacity: 3.4Mbps}]}
cameras:
  - {name: drone, path: [mast], fps: 10, keyframe_ratio: 8.5, keyframe_every: 3.3s}
viewers:
  - {name: crew, path: [hotel], watch: {cameras: drone}, carrier: websocket}
`)
}

func TestProbesThatKeyframesKeepCuttingFindAnotherMoment(t *testing.T) {
	comesBack(t, `
# calm 13s
links:
  mast: {delay: 7ms}
  van: {capacity: 239kbps, delay: 3ms, jitter: 1.8ms, queue: {kind: shaper, size: 141ms, burst: 34ms}, steps: [{at: 13s, capacity: 412kbps}]}
cameras:
  - {name: drone, path: [mast], layers: [158kbps, 246kbps, 891kbps], keyframe_ratio: 9.7, keyframes_on_request: false, keyframe_every: 1.1s}
viewers:
  - {name: crew, count: 8, path: [van], watch: {cameras: drone}}
`)
}
