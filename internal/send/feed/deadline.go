package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// writeSlack is how long a shell may take to write what it was given.
	writeSlack = 35 * time.Millisecond
	// longDark is how long a picture may be stopped before the link's reading is no reason to pass over its keyframes.
	longDark = 2 * time.Second
)

// oldestOnTime returns the capture time before which nothing is worth sending.
// Our round trip is measured long, and the viewer has the last word, so the doubt
// goes to the frame.
func (tr *track) oldestOnTime(now units.Instant) units.Instant {
	transit := tr.link.transit()*3/4 + tr.queuedInDip(now)
	if now.Sub(tr.link.Gauge.Reported) > overdue+tr.link.withheld() {
		transit = 0
	}
	return now.Add(max(transit, writeSlack) - tr.link.deadline())
}

// oldestKeyframe is oldestOnTime for a keyframe to start from. One that has waited
// must be likely to make it, and sure to if a picture is given up for it.
func (tr *track) oldestKeyframe(now, oldest units.Instant) units.Instant {
	s, margin := &tr.stream, tr.link.Gauge.Margin()
	if !s.begun {
		return oldest
	}
	// While nothing is sent, nothing corrects a reading that is too low. The viewer drops what does come late.
	if s.layer == media.NoLayer && s.missed > 0 && now.Sub(s.begunAt) >= longDark {
		return oldest
	}
	if s.layer == media.NoLayer && !tr.opening.draining(now) { // that link has no room to catch up after one that is late
		margin = -margin
	}
	takes := max(tr.plan.decision.Pace, leastPace/10).TimeFor(onWire(tr.plan.view.Ladder[s.wanted].Keyframe))
	inTime := now.Add(margin - tr.link.spare(now, now.Add(tr.link.queued(now)+takes)))
	return max(oldest, min(inTime, now.Add(-s.age-2*stagger)))
}

// worthRepairing takes back the benefit of the doubt where parity needs the room.
func (tr *track) worthRepairing(now units.Instant, p *media.Packet) bool {
	return !tr.protection.byChance() || tr.link.spare(p.Captured, now.Add(tr.link.queued(now))) > -gateSlack
}

func (tr *track) dropLate(now, oldest units.Instant) {
	if p := tr.stream.pending(); tr.stream.lost() || p != nil && p.Captured < oldest {
		tr.giveUp(now)
	}
	for {
		n, lost := tr.repairs.Pending()
		if lost == nil {
			return
		}
		if p := tr.link.Video(lost); p != nil && p.Captured >= oldest && tr.worthRepairing(now, p) {
			return
		}
		if tr.repairs.Done(lost); !lost.Lost {
			continue // the picture may be whole, and a report will tell if it is not
		}
		lost.Tries = maxTries
		tr.link.Counts.LateRepairs++
		// Parity may have made up for it, which only the viewer can tell.
		if lost.Sent >= tr.stream.keyframeSent && tr.protection.share == 0 && n >= tr.cover.covered {
			tr.giveUp(now) // no keyframe since has made up for it
		}
	}
}
