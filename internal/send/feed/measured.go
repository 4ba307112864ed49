package feed

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// AsMeasured makes a Status fit for people to read. Decisions go by cautious figures, which take minutes to
// believe in a longer route, and know nothing of room that has not been probed.
func (f *Feed) AsMeasured(s control.Status) control.Status { return f.signals.asMeasured(s) }

func (sg *signals) asMeasured(s control.Status) control.Status {
	if trip := sg.link.Gauge.LatestRTT; trip.Known() {
		s.RTTMs = float32(trip.Value()) / float32(time.Millisecond)
	}
	if s.Capacity > 0 {
		s.Capacity = max(s.Capacity, sg.link.Gauge.Received())
	}
	return s
}

// Status returns the feed's view of the link.
func (f *Feed) Status() control.Status { return f.signals.status() }

func (sg *signals) status() control.Status {
	const ms = float32(time.Millisecond)
	s := control.Status{
		Layer: sg.track.stream.layer, Why: sg.chooser.why(),
		QueueMs: float32(sg.link.Gauge.Queue) / ms, RTTMs: float32(sg.link.Gauge.RTT) / ms, Loss: float32(sg.link.Gauge.Loss.Shown()),
	}
	if s.Why == control.LateSource {
		s.Source = new(sg.link.sourceDelay())
	}
	sg.link.policy.Describe(&s)
	return s
}

// Overfull reports whether the link queues or drops packets though it brings less than the lowest layer takes, and has not been found to bring more.
// It is for people to read. The policy goes on sending long after that, since a frame now and then is better than none.
func (f *Feed) Overfull() bool {
	const heavyLoss = 0.05
	const longQueue = media.Deadline / 4 // a slow link's own time for a packet passes for noise, and widens the margin
	ladder, gauge := &f.plan.view.Ladder, &f.link.Gauge
	lowest := slices.IndexFunc(ladder[:], func(r media.Rung) bool { return r.Live })
	if lowest < 0 {
		return false
	}
	strained := max(gauge.Queue, gauge.Standing) > min(gauge.Margin(), longQueue) || gauge.Loss.Recent() > heavyLoss
	return strained && max(f.link.capacity(), gauge.Received()) < ladder[lowest].Rate-ladder[lowest].Unused
}
