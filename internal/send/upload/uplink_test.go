package upload_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

var (
	seeds = flag.Uint64("seeds", 1, "how many seeds to try each uplink with")
	span  = flag.Duration("span", 40*second, "how long to watch each steady uplink")
)

// An uplink must carry the layers whose wire rates come to 95% of it or less:
// 325 kbps, 1.595 Mbps and 5.28 Mbps for the usual three.
func TestSteadyUplinks(t *testing.T) {
	type (
		uplink = netem.Spec
		cam    = scenario.Camera
	)
	storm := func(c *cam) { c.KeyframeRatio, c.KeyframeEvery = 5, 500*ms }
	policer := func(u *uplink) { u.Queue = netem.Queue{Kind: netem.Policer, Size: 300 * ms} }
	shallow := func(u *uplink) { u.Queue.Size = 40 * ms }
	jitter := func(u *uplink) { u.Jitter, u.Batch = 15*ms, 10*ms }
	lossy := func(u *uplink) { u.Loss.Rate, u.Reverse.Loss.Rate = 0.02, 0.02 }
	for _, tc := range []struct {
		rule     string
		capacity units.Bitrate
		uplink   func(*uplink)
		camera   func(*cam)
		carries  int
	}{
		{"ample", 10000 * kbps, nil, nil, 3},
		{"only just enough for three", 5560 * kbps, nil, func(c *cam) { c.FrameSpread = 0.25 }, 3},
		{"large keyframes twice a second", 5800 * kbps, nil, storm, 3},
		{"a little short of three", 5100 * kbps, nil, nil, 2},
		{"enough for two", 2200 * kbps, nil, nil, 2},
		{"only just enough for two", 1680 * kbps, nil, nil, 2},
		{"short of two", 1400 * kbps, nil, nil, 1},
		{"only just enough for one", 400 * kbps, nil, nil, 1},
		{"a short queue that drops nearly all of three", 450 * kbps, func(u *uplink) { u.Queue.Size = 140 * ms }, nil, 1},
		{"jitter is not congestion", 6500 * kbps, jitter, nil, 3},
		{"jitter does not hide congestion", 3000 * kbps, jitter, nil, 2},
		{"random loss is not congestion", 6500 * kbps, lossy, nil, 3},
		{"random loss does not hide congestion", 3000 * kbps, lossy, nil, 2},
		{"bursty loss, reordering and duplicates", 8000 * kbps, func(u *uplink) {
			u.Loss, u.Reorder, u.Duplicate = netem.Loss{Rate: 0.01, Burst: 3}, 0.01, 0.01
		}, nil, 3},
		{"a policer with room", 6000 * kbps, policer, nil, 3},
		{"a policer without", 4000 * kbps, policer, nil, 2},
		{"a shallow queue with room", 6000 * kbps, shallow, nil, 3},
		{"a shallow queue without", 3000 * kbps, shallow, nil, 2},
		{"ten frames a second", 20000 * kbps, func(u *uplink) { u.Loss.Rate = 0.002 }, func(c *cam) { c.FPS, c.KeyframeRatio = 10, 2 }, 3},
		{"ten frames a second on a tight uplink", 6000 * kbps, nil, func(c *cam) { c.FPS = 10 }, 3},
		{"fifteen frames a second on a tight uplink", 6000 * kbps, nil, func(c *cam) { c.FPS = 15 }, 3},
		{"ten frames a second with random loss", 6500 * kbps, lossy, func(c *cam) { c.FPS = 10 }, 3},
		{"sixty frames a second", 6000 * kbps, nil, func(c *cam) { c.FPS = 60 }, 3},
		{"outsize keyframes", 50000 * kbps, nil, func(c *cam) { c.KeyframeRatio = 15 }, 3},
		{"a slow encoder", 6000 * kbps, nil, func(c *cam) { c.EncodeDelay = 120 * ms }, 3},
	} {
		for seed := range *seeds {
			t.Run(fmt.Sprintf("%s/%d", tc.rule, seed), func(t *testing.T) {
				t.Parallel()
				u, c := link(tc.capacity, 30*ms), camera()
				if tc.uplink != nil {
					tc.uplink(&u)
				}
				if tc.camera != nil {
					tc.camera(&c)
				}
				relay, hop := publishing(t, seed, c, u)
				if c.FPS < 30 {
					relay.capacity, relay.interval = tc.capacity, time.Duration(float64(second)/c.FPS)
				}
				relay.run(20 * second)
				settled := len(relay.carried)
				got := relay.watch(*span)
				if len(relay.carried) > settled || relay.source.Carried() != tc.carries || tc.carries == 3 && settled > 1 {
					t.Errorf("layers carried: %v, want %d throughout", relay.carried, tc.carries)
				}
				var oldest time.Duration
				for l, layer := range got[:tc.carries] {
					if oldest = max(oldest, layer.oldest); layer.frozen > *span/100 || u.Loss.Rate == 0 && layer.frozen > 0 {
						t.Errorf("layer %d was frozen for %v", l, layer.frozen)
					}
				}
				t.Logf("%s: oldest frame %v, of the base %v; padding %.1f%%; %d keyframes asked for",
					tc.rule, oldest.Round(ms), got[0].oldest.Round(ms),
					100*float64(hop.forward.padding)/float64(hop.forward.bytes), relay.asked)
			})
		}
	}
}

func TestAShrinkingUplinkShedsFromTheTopAndRecovers(t *testing.T) {
	for _, tc := range []struct {
		to      units.Bitrate
		jitter  time.Duration
		carries int
	}{{4500 * kbps, 0, 2}, {2200 * kbps, 0, 2}, {2200 * kbps, 10 * ms, 2}, {800 * kbps, 0, 1}, {800 * kbps, 10 * ms, 1}} {
		for seed := range *seeds {
			t.Run(fmt.Sprintf("%v/%v/%d", tc.to, tc.jitter, seed), func(t *testing.T) {
				t.Parallel()
				uplink := link(8000*kbps, 30*ms, netem.Step{At: 10 * second, Capacity: tc.to}, netem.Step{At: 30 * second, Capacity: 8000 * kbps})
				uplink.Jitter = tc.jitter
				relay, _ := publishing(t, seed, camera(), uplink)
				relay.run(10 * second)
				fall := relay.watch(2 * second)
				if got := relay.source.Carried(); got != tc.carries || relay.Tracks[top].Rung(relay.now).Live {
					t.Errorf("2 s after the fall, %d layers are sent, and the relay's ladder is %+v", got, relay.Ladder(relay.now))
				}
				after := relay.watch(35 * second)
				for l, layer := range after[:tc.carries] {
					if layer.frozen > 0 {
						t.Errorf("layer %d was frozen for %v after the fall had passed", l, layer.frozen)
					}
				}
				if relay.source.Carried() != 3 || len(relay.carried) > 1+2*(3-tc.carries) {
					t.Errorf("layers carried: %v, want all again within 17 s and no flicker", relay.carried)
				}
				t.Logf("carried %v; in the fall, base frozen %v and oldest %v", relay.carried, fall[0].frozen, fall[0].oldest)
			})
		}
	}
}

func TestAnUplinkThatKeepsRelapsingIsTrustedEverLess(t *testing.T) {
	for _, to := range []units.Bitrate{2500 * kbps, 800 * kbps} {
		for seed := range *seeds {
			t.Run(fmt.Sprintf("%v/%d", to, seed), func(t *testing.T) {
				t.Parallel()
				relapse(t, seed+1, to)
			})
		}
	}
}

func relapse(t *testing.T, seed uint64, to units.Bitrate) {
	uplink := link(8000*kbps, 30*ms)
	for at := 5 * second; at < 150*second; at += 15 * second {
		uplink.Steps = append(uplink.Steps, netem.Step{At: at, Capacity: to}, netem.Step{At: at + 3*second, Capacity: 8000 * kbps})
	}
	relay, _ := publishing(t, seed, camera(), uplink)
	relay.run(150 * second)
	if changes := len(relay.carried) - 1; changes > 10 {
		t.Errorf("%d changes, where following every relapse would make 20: %v", changes, relay.carried)
	}
	const recovered = 143 * second
	if relay.run(recovered + 30*second - relay.elapsed()); relay.source.Carried() != 3 {
		t.Errorf("not all layers are back 30 s after the last relapse: %v", relay.carried)
	}
}

func TestAnOutageShedsNothing(t *testing.T) {
	for _, length := range []time.Duration{80 * ms, 300 * ms, 3 * second} {
		uplink := link(6500*kbps, 30*ms)
		uplink.Outages = []netem.Outage{{At: 5 * second, For: length}}
		relay, _ := publishing(t, 1, camera(), uplink)
		relay.run(5*second + length)
		for l, layer := range relay.watch(5 * second) {
			if layer.frozen > second || len(relay.carried) > 1 {
				t.Errorf("after %v: layer %d frozen for %v more; carried %v", length, l, layer.frozen, relay.carried)
			}
		}
	}
}

// Near a layer's rate it may be carried or not, but the choice must hold.
func TestUplinksAtTheEdge(t *testing.T) {
	const cross = 2000 * kbps
	for _, kind := range []struct {
		name string
		lane netem.Lane
	}{
		{"deep", netem.Lane{}},
		{"shallow", netem.Lane{Queue: netem.Queue{Size: 40 * ms}}},
		{"policed", netem.Lane{Queue: netem.Queue{Kind: netem.Policer, Size: 400 * ms}}},
		{"busy", netem.Lane{Capacity: cross, Cross: []netem.Cross{{Kind: netem.CBR, Rate: cross}}}},
	} {
		for _, capacity := range []units.Bitrate{1450, 1570, 1620, 1690, 4400, 4900, 5200, 5280, 5350, 5570} {
			for seed := range *seeds {
				t.Run(fmt.Sprintf("%s/%d/%d", kind.name, capacity, seed), func(t *testing.T) {
					t.Parallel()
					uplink := netem.Spec{Lane: kind.lane, Delay: 20 * ms}
					uplink.Capacity += capacity * kbps
					relay, _ := publishing(t, seed, camera(), uplink)
					relay.run(30 * second)
					settled, least := len(relay.carried), 1
					got := relay.watch(*span)
					for _, needs := range []units.Bitrate{1595, 5280} {
						if needs <= capacity*95/100 {
							least++
						}
					}
					if len(relay.carried) > settled+2 || relay.source.Carried() < least {
						t.Errorf("layers carried: %v, want %d or more, steadily", relay.carried, least)
					}
					for l, layer := range got[:least] {
						if layer.frozen > 0 {
							t.Errorf("layer %d was frozen for %v; carried %v", l, layer.frozen, relay.carried)
						}
					}
					if l := relay.source.Carried() - 1; len(relay.carried) == settled && got[l].frozen > *span/100 {
						t.Errorf("layer %d was carried, but frozen for %v", l, got[l].frozen)
					}
				})
			}
		}
	}
}

func TestAnUploadBesideTheCameraCostsNoLayerThatFitsItsShare(t *testing.T) {
	for _, capacity := range []units.Bitrate{13000 * kbps, 20000 * kbps} {
		for seed := range *seeds {
			uplink := link(capacity, 20*ms)
			uplink.Queue.Size, uplink.Cross = 100*ms, []netem.Cross{{Kind: netem.TCP, Flows: 1, From: 5 * second}}
			relay, _ := publishing(t, seed, camera(), uplink)
			relay.run(8 * second)
			if got := relay.watch(*span); len(relay.carried) > 1 || got[top].frozen > *span/100 {
				t.Errorf("%v: carried %v, the top frozen for %v", capacity, relay.carried, got[top].frozen)
			}
		}
	}
}

func TestBesideAnUploadALayerComesBackByItsShare(t *testing.T) {
	t.Parallel()
	uplink := link(2200*kbps, 20*ms, netem.Step{At: 3 * second, Capacity: 13000 * kbps})
	uplink.Queue.Size, uplink.Cross = 100*ms, []netem.Cross{{Kind: netem.TCP, Flows: 1}}
	relay, _ := publishing(t, 1, camera(), uplink)
	if relay.run(30 * second); len(relay.carried) < 3 || relay.source.Carried() != 3 {
		t.Errorf("carried %v, want a shed and then all three", relay.carried)
	}
}

// A link just at the layers' rate delivers their mean, and freezes them sooner or later.
func TestAMarginalLayerIsShedBeforeItFreezes(t *testing.T) {
	for name, uplink := range map[string]netem.Spec{
		"queue":   link(5300*kbps, 20*ms),
		"policer": {Lane: netem.Lane{Capacity: 5300 * kbps, Queue: netem.Queue{Kind: netem.Policer, Size: 150 * ms}}, Delay: 20 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, _ := publishing(t, 1, camera(), uplink)
			if relay.run(30 * second); len(relay.carried) != 2 || relay.source.Carried() != 2 {
				t.Errorf("carried %v, want two for good", relay.carried)
			}
		})
	}
}

func TestALayerThatFitsOnlyWhileNothingMovesIsShedMeanwhile(t *testing.T) {
	t.Parallel()
	spec := camera()
	spec.Still = []scenario.Still{{For: 30 * second, Share: 0.1}}
	relay, _ := publishing(t, 1, spec, link(2500*kbps, 15*ms))
	for l, rate := range spec.Layers {
		relay.source.Declare(media.Layer(l), rate)
	}
	if relay.run(29 * second); relay.source.Carried() != 2 {
		t.Errorf("carried %v just before the scene moves, want two", relay.carried)
	}
}

func TestAThinUplinkIsNotFilledWithInsurance(t *testing.T) {
	t.Parallel()
	uplink := link(383*kbps, 15*ms)
	uplink.Batch, uplink.Loss.Rate = 10*ms, 0.012 // batches make it seem faster than it is
	relay, _ := publishing(t, 1, camera(), uplink)
	relay.run(10 * second)
	if got := relay.watch(100 * second)[media.Base]; got.frozen > second {
		t.Errorf("the base layer was frozen for %v", got.frozen)
	}
}

func TestAnUploadIsRecognisedWithoutAProbe(t *testing.T) {
	t.Parallel()
	uplink := link(20000*kbps, 20*ms)
	uplink.Queue.Size, uplink.Cross = 100*ms, []netem.Cross{{Kind: netem.TCP, Flows: 1, From: 2 * second}}
	relay, _ := publishing(t, 1, camera(), uplink)
	for !relay.source.BesideTCP() && relay.elapsed() < 10*second {
		relay.run(100 * ms)
	}
	if t.Log(relay.elapsed()); !relay.source.BesideTCP() || len(relay.carried) > 1 {
		t.Errorf("8 s after it began, it is not; carried %v", relay.carried)
	}
}

func TestARadioThatHasGrownFarPastItsOldLimitGetsItsLayersBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		uplink := link(496*kbps, 10*ms, netem.Step{At: 22 * second, Capacity: 8300 * kbps})
		uplink.Jitter, uplink.Batch, uplink.Loss.Rate = 3*ms, 8*ms, 0.0025
		relay, _ := publishing(t, seed, camera(), uplink)
		if relay.run(50 * second); relay.source.Carried() != 3 {
			t.Errorf("seed %d: carried %v", seed, relay.carried)
		}
	}
}
