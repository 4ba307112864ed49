package upload_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

var backbone = netem.Spec{Delay: 10 * ms}

func TestAStandbyCarriesNoVideo(t *testing.T) {
	r := newRig(t, 1, camera())
	relay := r.newRelay()
	standby := r.publish(link(0, 20*ms), relay)
	if got := relay.watch(5 * second); got[media.Base].frames > 0 || standby.ingest.Epoch() != control.Standby {
		t.Fatalf("a standby sent %d frames, in epoch %d", got[media.Base].frames, standby.ingest.Epoch())
	}
	if rate := standby.forward.bytes.Over(5 * second); rate > 2*kbps {
		t.Errorf("a standby takes %v of the uplink", rate)
	}
	standby.sender.Start(r.now, 7)
	standby.senderDue = 0
	if got := relay.watch(100 * ms); got[media.Base].frames == 0 || standby.ingest.Epoch() != 7 {
		t.Errorf("100 ms after its start: %d frames, epoch %d", got[media.Base].frames, standby.ingest.Epoch())
	}
}

func TestAPullCarriesOnlyWhatIsWanted(t *testing.T) {
	origin, _ := publishing(t, 1, camera(), link(10000*kbps, 20*ms))
	lossy, edge := backbone, origin.newRelay()
	lossy.Loss.Rate, lossy.Reverse.Loss.Rate = 0.03, 0.03
	pull := origin.pull(lossy, origin, edge, media.LayerSet(0).With(media.Base))
	edge.run(second)
	got := edge.watch(3 * second)
	if got[media.Base].frozen > 0 || got[top].frames > 0 {
		t.Errorf("wanting the base: %+v", got)
	}
	if rung := edge.Tracks[top].Rung(edge.now); !rung.Live || (rung.Rate-3500*kbps)/(350*kbps) != 0 {
		t.Errorf("a layer that is not pulled is described as %+v", rung)
	}
	if doubt := got[media.Base].doubt; doubt > 40*ms {
		t.Errorf("ages are overstated by %v, though the Pings took 30 ms in all", doubt)
	}

	pull.want(media.LayerSet(0).With(top))
	edge.run(second)
	if got := edge.watch(3 * second); got[top].frozen > 0 || got[top].skips > 0 || got[media.Base].frames > 0 {
		t.Errorf("wanting the top: %+v", got)
	}
}

// The new relay pulls from the old until the camera comes to it, and then the
// old one pulls from the new.
func TestAHandoverMissesNoFrameAndNeedsNoKeyframe(t *testing.T) {
	for seed := range uint64(12) {
		old, first := publishing(t, seed, camera(), link(6500*kbps, 25*ms))
		r, successor := old.rig, old.newRelay()
		next := r.publish(link(6500*kbps, 25*ms), successor)
		r.pull(backbone, old, successor, all)
		r.run(2 * second)
		for range seed {
			r.run(3 * ms) // so that the seeds meet a frame at every stage of its sending
		}

		asked := r.asked
		first.sender.Stop()
		next.sender.Continue(r.now, 2)
		next.senderDue = 0
		r.pull(backbone, successor, old, all)
		before := old.readers
		for l, layer := range successor.watch(second) {
			stayed := old.readers[l]
			if layer.skips > 0 || layer.frames < 28 || stayed.skips > before[l].skips || stayed.frames < before[l].frames+28 {
				t.Errorf("seed %d, layer %d: at the new relay %+v, at the old %+v", seed, l, layer, stayed.record)
			}
		}
		if r.asked > asked {
			t.Errorf("seed %d: the handover took %d keyframes", seed, r.asked-asked)
		}
	}
}

func TestASenderIsAtRestOftenButNotWithinAKeyframe(t *testing.T) {
	relay, hop := publishing(t, 1, camera(), link(6500*kbps, 25*ms))
	relay.run(2 * second)
	var busy, longest time.Duration
	for range 12_000 { // so through a keyframe of each layer
		if relay.run(ms); hop.sender.AtRest(relay.now) {
			busy = 0
		} else {
			busy += ms
			longest = max(longest, busy)
		}
	}
	if longest < 50*ms || longest > second {
		t.Errorf("the longest wait for a good moment was %v", longest)
	}
}

func TestAHandoverThatCannotBeProvedFallsBackOnAKeyframe(t *testing.T) {
	relay, first := publishing(t, 1, camera(), link(10000*kbps, 40*ms))
	next := relay.publish(link(10000*kbps, 40*ms), relay)
	relay.run(2 * second)
	first.close() // with frames in flight, which the publisher takes for sent
	next.sender.Continue(relay.now, 2)
	next.senderDue = 0
	for l, layer := range relay.watch(2 * second) {
		if layer.skips != 1 || layer.frozen > 500*ms {
			t.Errorf("layer %d: %+v, want one skip", l, layer)
		}
	}
}

func TestARestartedEncoderTakesOverTheCameraAndItsCopies(t *testing.T) {
	for seed := range uint64(4) { // some clocks restart earlier, and some later
		origin, first := publishing(t, seed, camera(), link(10000*kbps, 20*ms))
		edge := origin.newRelay()
		origin.pull(backbone, origin, edge, all)
		origin.run(2 * second)

		first.close()
		origin.restartEncoder(camera())
		origin.publish(link(10000*kbps, 20*ms), origin).sender.Start(origin.now, 1)
		if got := edge.watch(3 * second)[top]; got.frozen > second || edge.Timeline != origin.Timeline {
			t.Errorf("seed %d: %+v", seed, got)
		}
	}
}

func TestSequenceNumbersWrap(t *testing.T) {
	fast, lossy := camera(), link(0, 10*ms)
	fast.Layers, lossy.Loss.Rate = fast.Layers[:1], 0.01
	fast.Layers[0] = 20000 * kbps
	relay, hop := publishing(t, 1, fast, lossy)
	relay.run(second)
	if got := relay.watch(35 * second)[media.Base]; got.skips > 0 || got.frozen > 0 || hop.counts.Packets < 1<<16 {
		t.Errorf("after %d packets: %+v", hop.counts.Packets, got)
	}
}

func TestASourcesDelayCrossesACascadeAndLapses(t *testing.T) {
	origin, _ := publishing(t, 1, camera(), link(6500*kbps, 25*ms))
	r, edge := origin.rig, origin.newRelay()
	r.pull(backbone, origin, edge, all)
	want := media.SourceDelay{Latency: 120 * ms, Reordering: 66 * ms}
	r.source.Explain(r.now, origin.Camera.Clock.Latest(r.now), want)
	if r.run(2500 * ms); edge.Camera.Delay(r.now) != want {
		t.Errorf("the second relay has %+v", edge.Camera.Delay(r.now))
	}
	if r.run(3 * second); edge.Camera.Delay(r.now) != (media.SourceDelay{}) {
		t.Errorf("unless it is repeated it must lapse, but the second relay has %+v", edge.Camera.Delay(r.now))
	}
}
