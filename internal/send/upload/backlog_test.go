package upload_test

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/synthetic"
)

// The layers take 1.5 Mbps, so the thinner links need over 3 s for all of the backlog, and far less for its base layer.
func TestADelayedPictureGetsAStalledSourcesBacklog(t *testing.T) {
	for seed, capacity := range []float64{100_000, 3000, 2200, 2000} {
		spec := camera()
		spec.Layers = spec.Layers[:2]
		r := newRig(t, uint64(seed), spec)
		relay := r.newRelay()
		relay.SetGrace(5 * second)
		h := r.publish(link(kbps.Times(capacity), 10*ms), relay)
		h.ingest.Grace(r.now, 5*second)
		h.sender.Start(r.now, 1)
		relay.watch(20 * second)

		var backlog []synthetic.Frame
		for end := r.now.Add(2 * second); r.now < end || len(backlog) > 0; r.now = r.now.Add(ms) {
			r.encoder.Advance(r.elapsed(), func(f synthetic.Frame) {
				f.Data = slices.Clone(f.Data)
				backlog = append(backlog, f)
			})
			if r.now >= end && r.elapsed()%(2*ms) == 0 {
				r.write(backlog[0])
				backlog = backlog[1:]
			}
			h.step()
			relay.read()
		}
		r.run(400 * ms)
		base, upper := relay.readers[media.Base].record, relay.readers[1].record
		after := relay.watch(10 * second)
		if skips := base.skips + upper.skips + after[media.Base].skips + after[1].skips; skips > 0 {
			t.Errorf("on %.0f kbps, frames were skipped %d times", capacity, skips)
		}
		if after[media.Base].frozen > 0 {
			t.Errorf("on %.0f kbps, live viewers waited for the base layer for %v more", capacity, after[media.Base].frozen)
		}
		if last := relay.watch(2 * second)[1]; last.frames < 59 || last.oldest > media.Deadline/2 {
			t.Errorf("on %.0f kbps, the upper layer has not caught up: %+v", capacity, last)
		}
	}
}

// A delayed viewer who is told that the layers have ended waits for a keyframe, and loses the start of the backlog.
func TestAStalledSourcesLayersAreOfferedForAsLongAsTheGrace(t *testing.T) {
	r := newRig(t, 1, camera())
	relay := r.newRelay()
	relay.SetGrace(10 * second)
	h := r.publish(link(100_000*kbps, 10*ms), relay)
	h.ingest.Grace(r.now, 10*second)
	h.sender.Start(r.now, 1)
	relay.watch(5 * second)
	for _, offered := range []bool{true, false} {
		for end := r.now.Add(8 * second); r.now < end; r.now = r.now.Add(ms) {
			h.step()
		}
		if h.sender.Offered()[media.Base].Live != offered {
			t.Errorf("after 8 s more of the stall, want offered %v", offered)
		}
	}
}
