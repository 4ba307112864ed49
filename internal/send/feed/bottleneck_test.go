package feed_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/netem"
)

// scripted is a policy that decides what the test says, on a link that it takes to end at capacity.
type scripted struct {
	obedient
	decision bwe.Decision
	capacity units.Bitrate
}

func script(layer media.Layer, capacity units.Bitrate) *scripted {
	return &scripted{decision: bwe.Decision{Layer: layer, Pace: capacity.Times(1.05), Tight: true}, capacity: capacity}
}

func (s *scripted) option(c *feed.Config) { c.Policy = func(*rand.Rand) feed.Policy { return s } }

func (s *scripted) Describe(status *control.Status) { status.Capacity = s.capacity }

func (s *scripted) Decide(now units.Instant, _ *bwe.View) bwe.Decision {
	s.decision.Next = now.Add(10 * ms)
	return s.decision
}

func withParity(c *feed.Config) { c.Terms.Formats[media.VP8].Parity = parityType }

// oldestIn runs the rig, and returns the greatest age at which a frame was shown.
func (r *rig) oldestIn(d time.Duration) time.Duration {
	r.watch(d)
	return r.oldest()
}

func TestParityFillsTheLinkAndKeepsNoQueue(t *testing.T) {
	const capacity, span = 5000 * kbps, 20 * second
	for _, read := range []float64{0.9, 1, 1.05} {
		spec := link(capacity)
		spec.Delay, spec.Loss = 100*ms, netem.Loss{Rate: 0.02, Burst: 3}
		r := newRig(t, spec, script(top, capacity.Times(read)).option, withParity)
		r.content = true
		r.run(30 * second)
		sent, queue := r.sent, time.Duration(0)
		for range span / (100 * ms) {
			r.run(100 * ms)
			queue += time.Duration(r.Status().QueueMs) * ms * 100 * ms / span
		}
		if rate := (r.sent - sent).Over(span); rate < capacity.Times(0.97) || queue > 25*ms {
			t.Errorf("read as %.2f of its rate, the link was sent %v and kept %v of queue", read, rate, queue)
		}
	}
}

func TestATrainEndsAtTheQueueThatIsBearable(t *testing.T) {
	const capacity, delay, bearable = 600 * kbps, 100 * ms, 40 * ms
	s := script(media.Base, capacity)
	r := distant(t, capacity, 0, delay, s.option)
	r.run(5 * second)
	s.decision.Train, s.decision.Bearable = probe.Cluster{ID: 1, Rate: 2 * capacity, Until: r.now.Add(second), Packet: 600}, bearable
	if age := r.oldestIn(2 * second); age > delay+bearable+40*ms {
		t.Errorf("a frame was %v old", age)
	}
}

func TestNoFrameWaitsForReportsThatAreNotLate(t *testing.T) {
	const capacity, delay = 5000 * kbps, 150 * ms
	r := distant(t, capacity, 0, delay, script(middle, capacity).option)
	r.run(5 * second)
	for range 10 {
		r.outsize = 20_000 // which takes 34 ms
		r.owed = r.owed.With(middle)
		if age := r.oldestIn(1010 * ms); age > delay+45*ms {
			t.Fatalf("a frame was %v old", age)
		}
	}
}

func TestAKeyframeIsNotMadeLateByALimitThatWasReadLow(t *testing.T) {
	if testkit.KnownBug(t, `a frame seemed \S+ old`) {
		return
	}
	const delay = 150 * ms
	r := distant(t, 10*units.Mbps, 40*ms, delay, script(middle, 1500*kbps).option)
	r.run(5 * second)
	r.outsize, r.owed = 20_000, r.owed.With(middle)
	if age := r.oldestIn(second); age+delay > media.Deadline {
		t.Errorf("a frame seemed %v old", age+delay)
	}
}

func TestAFrameThatIsShortOfTimeDoesNotWaitForItsTurnInATrain(t *testing.T) {
	const delay, late = 145 * ms, 74 * ms
	s := script(middle, 15*units.Mbps)
	r := distant(t, s.capacity, late, delay, s.option)
	r.run(5 * second)
	s.decision.Train = probe.Cluster{ID: 1, Rate: 1400 * kbps, Until: r.now.Add(second), Packet: 1200}
	if age := r.oldestIn(2 * second); age+delay > media.Deadline-25*ms {
		t.Errorf("a frame seemed %v old", age+delay)
	}
}
