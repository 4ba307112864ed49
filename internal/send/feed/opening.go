package feed

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// A link that just carries the base layer takes a second over mostUntried.
	mostUntried units.Bytes = 50_000
	// It drains harmless before the lease lapses, so that much of a keyframe need not wait.
	harmless units.Bytes = 35_000
	// The reports of so many packets show how fast the link serves them.
	telling = 4
	// A frame that waits for them keeps so much in hand, and leaves no longer gap than longestGap.
	inHand, longestGap = 50 * time.Millisecond, 135 * time.Millisecond
	// After one slow packet the next report is waited for, for up to nextReport.
	nextReport = 100 * time.Millisecond
	// The reports take a round trip, and a frame that has waited for them another. Few must go
	// before, if the first keyframe's age and those two come to no more than ageAndTrips.
	ageAndTrips = 300 * time.Millisecond
	// A keyframe that is asked for comes within usualWait, unless the camera is far or has just made one.
	usualWait = 60 * time.Millisecond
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
	asked    units.Instant // for the first keyframe
	probed   int           // packets of padding since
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
func (tr *track) openingUntil(now units.Instant) units.Instant {
	o := &tr.opening
	if o.over() || tr.stream.layer <= media.Base || tr.seam.began || tr.link.carrier.ordered() {
		return now
	}
	if o.slow {
		return tr.link.Gauge.Reported.Add(nextReport)
	}
	p := tr.stream.pending()
	if inFlight, _ := tr.link.Ledger.InFlight(); o.probed > 0 && p != nil && p.Keyframe && inFlight >= harmless { // the padding's reports are on their way
		due := p.Captured.Add(tr.link.deadline() - gateSlack - inHand - o.trip/2 - tr.pacing.crossing(tr.stream.layer, true))
		if due > o.asked.Add(usualWait+o.trip) { // or it would spend its time, and still leave before them
			return due
		}
	}
	if inFlight, _ := tr.link.Ledger.InFlight(); inFlight < mostUntried || p == nil || !p.First || p.Keyframe {
		return now
	}
	due := p.Captured.Add(tr.link.deadline() - gateSlack - inHand - o.trip - tr.pacing.crossing(tr.stream.layer, false))
	return min(due, tr.stream.sentAt.Add(longestGap))
}

// oldestToOpenWith returns the capture time before which a keyframe that was just missed will not do. The frames
// that have queued behind it could not wait for the first reports, so a fresh one is asked for.
func (tr *track) oldestToOpenWith(now units.Instant) units.Instant {
	o := &tr.opening
	if o.over() || tr.stream.wanted <= media.Base || tr.seam.began || tr.link.carrier.ordered() {
		return 0
	}
	return now.Add(2*o.trip - ageAndTrips)
}

// behindOpening reports whether frames still wait in the queue that a first layer has left on a fallen link.
// To go on through a doubt would keep that queue standing, and make the next keyframe late too.
func (tr *track) behindOpening(now units.Instant) bool {
	return now < tr.trial.ends && tr.stream.layer < tr.trial.layer && tr.link.Gauge.Queue > maxGrowth && !tr.link.carrier.ordered() &&
		tr.link.capacity() < tr.plan.view.Ladder[tr.trial.layer].Rate/2
}

// probeOpening draws those reports with padding, if the first keyframe is slow to come, and returns when to call it again.
// That keyframe alone would hold a fallen link for longer than the failover has left.
func (tr *track) probeOpening(now units.Instant) units.Instant {
	o, l := &tr.opening, tr.stream.wanted
	if o.over() || o.probed > telling || tr.stream.begun || l <= media.Base || tr.plan.view.Ladder[l].Keyframe < mostUntried || tr.seam.began || tr.link.carrier.ordered() {
		return units.Never
	}
	if o.asked = cmp.Or(o.asked, now); now < o.asked.Add(usualWait) {
		return o.asked.Add(usualWait)
	}
	for ; o.probed <= telling; o.probed++ {
		size := units.Bytes(min(o.probed, 1)) * wire.MaxPayload // the first shows the delay with no queue
		if due := tr.link.Pacer.Due(now, size, false); due > now {
			return due
		}
		tr.sendPadding(now, size, false)
	}
	return units.Never
}

// takeOpening takes a report's samples. A fall that shows in that padding voids the proof.
func (tr *track) takeOpening(now units.Instant, samples []path.Sample) {
	o := &tr.opening
	if p, ok := tr.link.policy.(*bwe.Policy); ok && o.probed > 0 && !o.over() {
		for i, s := range samples {
			if ahead := o.reported + i; ahead > 1 && s.Queue > time.Duration(ahead)*lurch {
				p.Disprove(now, (units.Bytes(ahead) * wire.MaxPayload).Over(s.Queue))
				tr.stream.stop()
				o.reported = telling
				return
			}
		}
	}
	o.take(now, samples)
}
