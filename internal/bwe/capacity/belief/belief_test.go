package belief_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
)

const seeds = 10

// middleEdge is where the middle layer begins to fit.
var middleEdge = capacity.Edge{From: 1460 * kbps, To: 1490 * kbps}

// links leave a flow so much, each in its own way.
var links = map[string]func(units.Bitrate) netem.Lane{
	"clean": func(c units.Bitrate) netem.Lane { return netem.Lane{Capacity: c} },
	"CoDel": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c, Queue: netem.Queue{Kind: netem.CoDel}}
	},
	"shaper": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c, Queue: netem.Queue{Kind: netem.Shaper, Burst: 100 * ms}}
	},
	"policer": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c, Queue: netem.Queue{Kind: netem.Policer}}
	},
	"Wi-Fi": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c, Jitter: 4 * ms, Batch: 8 * ms, Loss: netem.Loss{Rate: 0.005}}
	},
	"lossy": func(c units.Bitrate) netem.Lane { return netem.Lane{Capacity: c, Loss: netem.Loss{Rate: 0.02}} },
	"beside steady traffic": func(c units.Bitrate) netem.Lane {
		return netem.Lane{Capacity: c + 2*units.Mbps, Cross: []netem.Cross{{Kind: netem.CBR, Rate: 2 * units.Mbps}}}
	},
}

// each checks a rule on several seeds.
func each(t *testing.T, lane netem.Lane, video units.Bitrate, holds func(*rig) bool) {
	t.Helper()
	for seed := range uint64(seeds) {
		if r := newRig(lane, video, seed); !holds(r) {
			t.Errorf("seed %d: %+v after %v of padding, and a queue of %v", seed, r.Capacity(), r.padding, r.queue)
		}
	}
}

func TestItFindsWhichSideOfAnEdgeALinkIsOn(t *testing.T) {
	for name, link := range links {
		t.Run(name+"/over", func(t *testing.T) {
			each(t, link(1620*kbps), base, func(r *rig) bool {
				return r.proves(middleEdge, 25*second) && r.queue < 200*ms
			})
		})
		t.Run(name+"/under", func(t *testing.T) {
			each(t, link(1380*kbps), base, func(r *rig) bool {
				return !r.proves(middleEdge, 30*second) && r.queue < 200*ms
			})
		})
	}
}

func TestALinkThatShowsItsOwnRateIsNotSearchedLongForABucket(t *testing.T) {
	each(t, netem.Lane{Capacity: 6 * units.Mbps}, base, func(r *rig) bool {
		return r.proves(capacity.Edge{From: 4230 * kbps, To: 4310 * kbps}, 2*second) && r.padding < 500_000
	})
}

func TestAPolicerThatFallsKeepsItsBucket(t *testing.T) {
	lane := netem.Lane{Capacity: 4 * units.Mbps, Queue: netem.Queue{Kind: netem.Policer, Size: 500 * ms}}
	lane.Steps = []netem.Step{{At: 10 * second, Capacity: 1350 * kbps}}
	each(t, lane, top, func(r *rig) bool {
		r.proves(capacity.Edge{From: 5 * units.Mbps, To: 5100 * kbps}, 10*second)
		r.edge = capacity.Edge{}
		r.run(2 * second)
		r.video = base
		return !r.proves(middleEdge, time.Minute)
	})
}

func TestALinkIsSoonProvedAgainAfterAHiccup(t *testing.T) {
	each(t, netem.Lane{Capacity: 2 * units.Mbps}, middle, func(r *rig) bool {
		r.run(5 * second)
		r.spoil = func(samples []path.Sample) []path.Sample {
			for i := range samples {
				samples[i].Arrived += 80 * ms
			}
			r.spoil = nil
			return samples
		}
		r.run(second / 2)
		return r.proves(middleEdge, 5*second) // well before the selector would leave the layer
	})
}

func TestAProbeHardlyQueuesOnAThinLink(t *testing.T) {
	each(t, netem.Lane{Capacity: 370 * kbps, Jitter: 3 * ms}, base, func(r *rig) bool {
		r.edge = middleEdge
		return r.run(10*second).High < middleEdge.From && r.queue < 200*ms
	})
}

func TestVideoAloneShowsAFallThatQueuesNothing(t *testing.T) {
	lane := netem.Lane{Capacity: 6 * units.Mbps, Steps: []netem.Step{{At: 5 * second, Capacity: 3900 * kbps}}}
	each(t, lane, top, func(r *rig) bool {
		e := r.run(15 * second)
		return e.Low > 3600*kbps && e.High < 4190*kbps // under which the selector leaves the top layer
	})
}

func TestNoiseAloneProvesNothing(t *testing.T) {
	each(t, netem.Lane{Capacity: 50 * units.Mbps, Jitter: 15 * ms, Batch: 10 * ms}, middle, func(r *rig) bool {
		for range 300 {
			if e := r.run(second); e.Low > 2*middle || e.High < top {
				return false
			}
		}
		return true
	})
}

func TestOldEvidenceIsDoubtedInTime(t *testing.T) {
	lane := links["policer"](units.Mbps)
	lane.Steps = []netem.Step{{At: 10 * second, Capacity: 3 * units.Mbps}}
	each(t, lane, base, func(r *rig) bool {
		r.edge = middleEdge
		return r.run(10*second).Policed && r.proves(middleEdge, 28*second)
	})
}

func TestADownloadLeavesAboutHalfOfTheLink(t *testing.T) {
	for _, flavour := range []netem.Flavour{netem.Reno, netem.CUBIC} {
		lane := netem.Lane{Capacity: 5 * units.Mbps, Queue: netem.Queue{Size: 150 * ms}, Cross: []netem.Cross{{Kind: netem.TCP, Flavour: flavour}}}
		each(t, lane, base, func(r *rig) bool {
			r.edge = middleEdge
			elastic, roomy := 0, 0
			for range 40 {
				if e := r.run(second); e.Elastic {
					if elastic++; e.High > middleEdge.To {
						roomy++
					}
				}
			}
			return elastic > 20 && roomy > elastic*3/4
		})
	}
}

func TestWhatIsNotTheLinksDoingIsNoEvidence(t *testing.T) {
	for name, spoil := range map[string]func(*rig) func([]path.Sample) []path.Sample{
		"the sender's own delay": func(r *rig) func([]path.Sample) []path.Sample {
			return func(samples []path.Sample) []path.Sample {
				for i := range samples {
					if s, late := &samples[i], time.Duration(samples[i].At)%second; late < 300*ms {
						s.Doubtful, s.Arrived = true, s.Arrived+late
					}
				}
				return samples
			}
		},
		"reports that are lost": func(r *rig) func([]path.Sample) []path.Sample {
			var skipped units.Bytes
			return func(samples []path.Sample) []path.Sample {
				if len(samples) > 0 && r.random.IntN(4) > 0 {
					samples[0].Skipped, skipped = skipped, 0
					return samples
				}
				for _, s := range samples {
					skipped += units.Bytes(s.Size)
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			each(t, links["shaper"](1620*kbps), base, func(r *rig) bool {
				r.spoil = spoil(r)
				return r.proves(middleEdge, 25*second)
			})
		})
	}
}

func TestWhatAnotherRelayLearntNeedsNoPadding(t *testing.T) {
	each(t, links["policer"](units.Mbps), base, func(r *rig) bool {
		r.belief.Resume(r.now, capacity.Estimate{Low: 950 * kbps, Likely: units.Mbps, Limited: true, Policed: true})
		r.run(200 * ms)
		r.edge = middleEdge
		return r.run(3*second).Policed && r.padding == 0
	})
}

func TestReportsThatLieLeaveTheEstimateInOrder(t *testing.T) {
	each(t, netem.Lane{Capacity: 2 * units.Mbps}, middle, func(r *rig) bool {
		r.edge = middleEdge
		r.spoil = func(samples []path.Sample) []path.Sample {
			wild := int64(1) << r.random.IntN(50)
			for i := range samples {
				samples[i].Lost = r.random.IntN(4) == 0
				samples[i].Arrived += time.Duration(r.random.Int64N(wild) - wild/2)
			}
			return samples
		}
		for range 2000 {
			if e := r.run(50 * ms); e.Low < 0 || e.Low > e.High || e.Likely > 10*units.Gbps {
				return false
			}
		}
		return true
	})
}

// BenchmarkReports takes the top layer's reports, of about twenty packets each, for so many viewers that the cache is no help.
func BenchmarkReports(b *testing.B) {
	for _, name := range []string{"clean", "Wi-Fi"} {
		b.Run(name, func(b *testing.B) {
			const viewers, minute = 3000, 1200
			source := newRig(links[name](8*units.Mbps), top, 1)
			var reports [minute][]path.Sample
			var gauges [minute]path.Gauge
			for i := range reports {
				reports[i] = slices.Clone(source.play())
				source.gauge.Take(source.now, source.now, reports[i])
				gauges[i] = source.gauge
			}
			all := make([]rig, viewers)
			b.ReportAllocs()
			for n := 0; b.Loop(); n++ {
				i, belief := n/viewers%minute, &all[n%viewers].belief
				if i == 0 {
					belief.Resume(start, capacity.Estimate{})
				}
				belief.Observe(start, reports[i], &gauges[i])
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reports/s")
		})
	}
}
