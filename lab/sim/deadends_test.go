package sim

import (
	"fmt"
	"testing"
	"time"
)

// comesBack plays a spell on several seeds, and wants everybody back in time on each.
func comesBack(t *testing.T, text string) {
	t.Helper()
	t.Parallel()
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	for seed := 1; seed <= 3; seed++ {
		if missed, wrong := newSpell(fmt.Sprintf("seed: %d\nduration: 3m\n%s", seed, text)).play(); len(missed)+len(wrong) > 0 {
			t.Errorf("seed %d: %v %v", seed, missed, wrong)
		}
	}
}

func TestACameraThatRestartsWhileALinkCarriesNothingIsShownAgain(t *testing.T) {
	comesBack(t, `
# quit 20s 2s
# calm 30s
links:
  mast: {delay: 10ms}
  van: {capacity: 2Mbps, delay: 15ms, steps: [{at: 8s, capacity: 80kbps}, {at: 30s, capacity: 2Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

func TestALatecomerClimbsInARoomyOfficeWhateverTheTopLayer(t *testing.T) {
	for _, top := range []string{"6Mbps", "16Mbps"} {
		t.Run(top, func(t *testing.T) {
			comesBack(t, `
# calm 21s
links:
  mast: {delay: 10ms}
  office: {shared: true, capacity: 200Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps, 1500kbps, `+top+`]}
viewers:
  - {name: early, count: 2, path: [office], watch: {cameras: drone}}
  - {name: late, path: [office], watch: {cameras: drone}, join: {at: 20s, over: 1s}}
`)
		})
	}
}

func TestACrowdClimbsWhenItsLinkWidensWhateverTheTopLayer(t *testing.T) {
	for _, top := range []string{"6Mbps", "16Mbps"} {
		t.Run(top, func(t *testing.T) {
			comesBack(t, `
# calm 40s
links:
  mast: {delay: 10ms}
  office: {shared: true, capacity: 6Mbps, delay: 10ms, steps: [{at: 40s, capacity: 200Mbps}]}
cameras:
  - {name: drone, path: [mast], layers: [300kbps, 3Mbps, `+top+`]}
viewers:
  - {name: crew, count: 3, path: [office], watch: {cameras: drone}}
`)
		})
	}
}

// Its frames have too little time to spare for a deep ramp. It is still later than is promised: see TestEveryBadSpellIsOverInTime.
func TestAFarCrowdDoesNotStayLowWhenItsLinkWidens(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	for spell, text := range map[string]string{"a dip": `
# calm 40s
links:
  mast: {delay: 15ms}
  office: {shared: true, delay: 65ms, capacity: 2Mbps, steps: [{at: 40s, capacity: 40Mbps}]}
cameras:
  - {name: drone, path: [mast], encode_delay: 90ms, keyframe_ratio: 3}
viewers:
  - {name: crew, count: 3, path: [office], watch: {cameras: drone}, join: {at: 0s, over: 1s}}
`, "an outage that a ramp takes for a policer": `
seed: 4270109051
# unplug 8.260s 0.305s
# quit 14.523s 0.437s
# calm 14.960s
links:
  cam: {delay: 18ms}
  viewb: {shared: true, delay: 47ms, loss: {rate: 0.11%}, outages: [{at: 13.149s, for: 1.811s}]}
cameras:
  - {name: cam, path: [cam], encode_delay: 37ms}
viewers:
  - {name: viewb, count: 3, path: [viewb], watch: {cameras: cam}, join: {at: 1s, over: 14s}}
`} {
		missed, wrong := newSpell("duration: 3m" + text).play()
		for _, o := range missed {
			if o.stuck || o.took > 90*time.Second {
				t.Errorf("%s: %v", spell, o)
			}
		}
		if len(wrong) > 0 {
			t.Errorf("%s: %v", spell, wrong)
		}
	}
}

func TestALongerRouteDoesNotKeepAViewerLow(t *testing.T) {
	comesBack(t, `
# quit 20.7s 0.3s
# calm 21s
links:
  mast: {delay: 8ms}
  van: {capacity: 10Mbps, delay: 5ms, routes: [{at: 20s, delay: 85ms}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

// The dip's queue hides the step, so it is not written off.
func TestARouteThatGrewInADipDoesNotKeepAViewerLow(t *testing.T) {
	comesBack(t, `
# calm 30s
links:
  mast: {delay: 10ms}
  van: {capacity: 2Mbps, delay: 10ms, routes: [{at: 20s, delay: 80ms}], steps: [{at: 12s, capacity: 200kbps}, {at: 30s, capacity: 6Mbps}]}
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}}
`)
}

// While the camera is away TCP's window shrinks, and then a keyframe of the top layer is too much for it.
func TestALayerThatCannotStartAgainIsLeftThoughItsKeyframesAreRare(t *testing.T) {
	comesBack(t, `
# quit 21s 1s
# calm 22s
links:
  mast: {delay: 12ms}
  van: {capacity: 10Mbps, delay: 68ms}
cameras:
  - {name: drone, path: [mast], keyframes_on_request: false, keyframe_every: 4s}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, carrier: websocket}
`)
}

func TestThePictureIsBackAtOnceAfterADipBetweenRelays(t *testing.T) {
	if testing.Short() {
		t.Skip("a spell takes seconds under the race detector")
	}
	t.Parallel()
	for seed := 1; seed <= 6; seed++ {
		s := newSpell(fmt.Sprintf(`
seed: %d
duration: 2m
relays: 2
relay_capacity: 1
backbone: {delay: 4ms, capacity: 50Mbps, steps: [{at: 10s, capacity: 50kbps}, {at: 48s, capacity: 50Mbps}]}
links:
  mast: {delay: 10ms}
  van: {capacity: 2Mbps, delay: 10ms}
cameras:
  - {name: cam, path: [mast], layers: [300kbps], keyframe_every: 300s}
viewers:
  - {name: crew, count: 2, path: [van], watch: {cameras: cam}}
`, seed))
		s.until(80 * time.Second)
		for viewer := range 2 {
			if gap := s.longestGap(viewer, 48*time.Second); gap > 5*time.Second {
				t.Errorf("seed %d: viewer %d was dark for %v after the dip", seed, viewer, gap)
			}
		}
	}
}

// These two need the layers' keyframes to fall just so, which goes by the seed.
func TestAViewerClimbsWhateverTheRhythmOfTheKeyframes(t *testing.T) {
	for name, text := range map[string]string{
		"each waits on the uplink behind another layer's": `
seed: 2277860169
# calm 5s
links:
  cam: {capacity: 6929kbps, delay: 14ms}
  van: {capacity: 1531kbps, delay: 4ms}
cameras:
  - {name: cam, path: [cam], layers: [501kbps, 891kbps, 3799kbps], keyframe_ratio: 9.5, keyframes_on_request: false, keyframe_every: 3.2s}
viewers:
  - {name: crew, path: [van], watch: {cameras: cam}, join: {at: 1s, over: 1s}}
`,
		"each falls in the search for a policer's bucket": `
seed: 344409814
# calm 25.2s
links:
  cam: {capacity: 13407kbps, delay: 21ms}
  viewa:
    {capacity: 1303kbps, delay: 4ms, queue: {kind: policer, size: 266ms}, cross: [{kind: cbr, rate: 1470kbps, from: 10.827s, until: 25.204s}], steps: [{at: 25.204s, capacity: 2126kbps}]}
cameras:
  - {name: cam, path: [cam], encoder: x264, keyframe_every: 1.1s}
viewers:
  - {name: viewa, path: [viewa], watch: {cameras: cam}, join: {at: 1s, over: 1s}}
`} {
		if missed, wrong := newSpell("duration: 2m" + text).play(); len(missed)+len(wrong) > 0 {
			t.Errorf("%s: %v %v", name, missed, wrong)
		}
	}
}
