package upload_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/synthetic"
)

func TestTimestampsWrap(t *testing.T) {
	lossy := link(8000*kbps, 60*ms) // far enough for parity, which carries them too
	lossy.Loss.Rate = 0.01
	for seed := range uint64(200) { // some cameras start just short of the wrap
		relay, _ := publishing(t, seed, camera(), lossy)
		relay.run(300 * ms)
		if wraps := time.Duration(-relay.Clock.Latest(relay.now)) * second / 90_000; wraps < 5*second || wraps > 20*second {
			continue
		}
		relay.run(4 * second)
		for l, layer := range relay.watch(20 * second) {
			if layer.skips > 0 || layer.frames < 595 || len(relay.carried) > 1 {
				t.Errorf("layer %d: %+v; carried %v", l, layer, relay.carried)
			}
		}
		return
	}
	t.Fatal("no camera's timestamps wrapped")
}

func TestALayerThatChangesItsRateIsCarriedOnlyWhileItFits(t *testing.T) {
	spec := camera()
	relay, _ := publishing(t, 1, spec, link(6500*kbps, 30*ms))
	relay.run(30 * second)
	for _, step := range []struct {
		rate    units.Bitrate
		in      time.Duration
		carries int
	}{{7000 * kbps, 3 * second, 2}, {2000 * kbps, 25 * second, 3}} {
		spec = relay.spec
		spec.Layers = []units.Bitrate{300 * kbps, 1200 * kbps, step.rate}
		relay.encoder = synthetic.New(&spec) // the same seed, so its timestamps go on
		relay.encoder.Advance(relay.elapsed()-ms, func(synthetic.Frame) {})
		relay.run(step.in)
		got := relay.watch(10 * second)
		told := relay.Ladder(relay.now)[top].Rate
		if relay.source.Carried() != step.carries || got[step.carries-1].frozen > 0 || told < step.rate.Times(0.9) || told > step.rate.Times(1.1) {
			t.Errorf("at %v: carried %v, the relay is told %v, and saw %+v", step.rate, relay.carried, told, got)
		}
	}
}

// The rig fails the test if the sender spins, or sends anything undecodable.
func TestAbsurdReportsDoNoLastingHarm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for lie, arrival := range map[string]func(n uint16, at time.Duration) (time.Duration, bool){
		"all arrived at one instant": func(uint16, time.Duration) (time.Duration, bool) { return 0, true },
		"time runs backward":         func(_ uint16, at time.Duration) (time.Duration, bool) { return -at, true },
		"time runs fast":             func(_ uint16, at time.Duration) (time.Duration, bool) { return 3 * at, true },
		"arrivals are hours apart":   func(uint16, time.Duration) (time.Duration, bool) { return time.Duration(random.Int64N(1 << 45)), true },
		"nearly all was lost":        func(n uint16, at time.Duration) (time.Duration, bool) { return at, n%10 == 0 },
	} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, camera())
			liar := r.publish(link(100_000*kbps, 20*ms), r.newRelay())
			var forged wire.Recorder
			liar.forge = func(datagram []byte) []byte {
				var report wire.Report
				if report.Parse(datagram) != nil {
					return datagram
				}
				for i, a := range report.Arrivals {
					if at, arrived := arrival(report.Base+uint16(i), a.At); arrived {
						forged.Record(report.Base+uint16(i), start.Add(at))
					}
				}
				var reports []byte
				for forged.Pending() {
					reports = forged.Append(reports, terms.Streams[0].SSRC)
				}
				return reports
			}
			liar.sender.Start(r.now, 1)
			r.run(20 * second)
			if sent := liar.forward.bytes.Over(20 * second); sent > 2*5280*kbps {
				t.Errorf("it sent %v", sent)
			}

			liar.sender.Stop()
			liar.close()
			honest := r.newRelay()
			r.publish(link(100_000*kbps, 20*ms), honest).sender.Start(r.now, 2)
			r.run(30 * second)
			if got := honest.watch(5 * second)[top]; got.frozen > 0 {
				t.Errorf("30 s after it moved to an honest relay, the top layer is %+v; carried %v", got, r.carried)
			}
		})
	}
}
