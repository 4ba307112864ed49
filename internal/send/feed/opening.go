package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A link that just carries the base layer takes a second over mostUntried.
	mostUntried units.Bytes = 50_000
	// The reports of so many packets show how fast the link serves them.
	telling = 4
	// A frame that waits for them keeps so much in hand, and leaves no longer gap than longestGap.
	inHand, longestGap = 50 * time.Millisecond, 135 * time.Millisecond
	// After one slow packet the next report is waited for, for up to nextReport.
	nextReport = 100 * time.Millisecond
	// The reports take a round trip, and a frame that has waited for them another. Few must go
	// before, if the first keyframe's age and those two come to no more than ageAndTrips.
	ageAndTrips = 300 * time.Millisecond
	// What was sent into a fallen link has drained within drainsIn, or the failover is late anyway.
	drainsIn = 3 * time.Second
)

// opening is the first round trip of a feed that starts on another relay's proof. If the link has fallen since, all that
// is sent before the reports say so must drain before the base layer can follow. So the frames after the
// first keyframe wait for those reports, for as long as they have the time.
type opening struct {
	trip     time.Duration // by the viewer's word; zero if it gave none
	reported int           // packets
	slow     bool          // the last of them came a lurch after each one before it
	fell     units.Instant // when one did
}

func (o *opening) over() bool { return o.trip <= 0 || o.reported >= telling }

// take takes a report's samples.
func (o *opening) take(now units.Instant, samples []path.Sample) {
	if o.over() || len(samples) == 0 {
		return
	}
	o.reported += len(samples)
	if o.slow = samples[len(samples)-1].Queue > time.Duration(o.reported-1)*lurch; o.slow && !o.over() {
		o.fell = now
	}
}

// draining reports whether the link was found to have fallen, and may still hold what was sent before that.
func (o *opening) draining(now units.Instant) bool { return o.fell != 0 && now.Sub(o.fell) < drainsIn }

// openingUntil returns until when video waits for the first reports. Over TCP the window
// is a bound already, and a handover's link has carried the layer up to the last frame.
func (f *Feed) openingUntil(now units.Instant) units.Instant {
	o := &f.opening
	if o.over() || f.stream.layer <= media.Base || f.seam.began || f.carrier.ordered() {
		return now
	}
	if o.slow {
		return f.gauge.Reported.Add(nextReport)
	}
	p := f.stream.pending()
	if inFlight, _ := f.ledger.InFlight(); inFlight < mostUntried || p == nil || !p.First || p.Keyframe {
		return now
	}
	due := p.Captured.Add(media.Deadline - gateSlack - inHand - o.trip - f.crossing(f.stream.layer, false))
	return min(due, f.restart.last.Add(longestGap))
}

// oldestToOpenWith returns the capture time before which a keyframe that was just missed will not do. The frames
// that have queued behind it could not wait for the first reports, so a fresh one is asked for.
func (f *Feed) oldestToOpenWith(now units.Instant) units.Instant {
	o := &f.opening
	if o.over() || f.stream.wanted <= media.Base || f.seam.began || f.carrier.ordered() {
		return 0
	}
	return now.Add(2*o.trip - ageAndTrips)
}

// behindOpening reports whether frames still wait in the queue that a first layer has left on a fallen link.
// To go on through a doubt would keep that queue standing, and make the next keyframe late too.
func (f *Feed) behindOpening(now units.Instant) bool {
	return now < f.trial.ends && f.stream.layer < f.trial.layer && f.gauge.Queue > maxGrowth && !f.carrier.ordered() &&
		f.capacity() < f.view.Ladder[f.trial.layer].Rate/2
}
