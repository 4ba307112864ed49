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
func (f *Feed) oldestOnTime(now units.Instant) units.Instant {
	transit := f.transit()*3/4 + f.queuedInDip(now)
	if now.Sub(f.Gauge.Reported) > overdue {
		transit = 0
	}
	return now.Add(max(transit, writeSlack) - f.deadline())
}

// oldestKeyframe is oldestOnTime for a keyframe to start from. One that has waited
// must be likely to make it, and sure to if a picture is given up for it.
func (f *Feed) oldestKeyframe(now, oldest units.Instant) units.Instant {
	s, margin := &f.stream, f.Gauge.Margin()
	if !s.begun {
		return oldest
	}
	// While nothing is sent, nothing corrects a reading that is too low. The viewer drops what does come late.
	if s.layer == media.NoLayer && s.missed > 0 && now.Sub(s.begunAt) >= longDark {
		return oldest
	}
	if s.layer == media.NoLayer && !f.opening.draining(now) { // that link has no room to catch up after one that is late
		margin = -margin
	}
	takes := max(f.decision.Pace, leastPace/10).TimeFor(onWire(f.view.Ladder[s.wanted].Keyframe))
	inTime := now.Add(margin - f.spare(now, now.Add(f.queued(now)+takes)))
	return max(oldest, min(inTime, now.Add(-s.age-2*stagger)))
}

// worthRepairing takes back the benefit of the doubt where parity needs the room.
func (f *Feed) worthRepairing(now units.Instant, p *media.Packet) bool {
	return !f.protection.byChance() || f.spare(p.Captured, now.Add(f.queued(now))) > -gateSlack
}

func (f *Feed) dropLate(now, oldest units.Instant) {
	if p := f.stream.pending(); f.stream.lost() || p != nil && p.Captured < oldest {
		f.giveUp(now)
	}
	for {
		n, lost := f.repairs.Pending()
		if lost == nil {
			return
		}
		if p := f.Video(lost); p != nil && p.Captured >= oldest && f.worthRepairing(now, p) {
			return
		}
		if f.repairs.Done(lost); !lost.Lost {
			continue // the picture may be whole, and a report will tell if it is not
		}
		lost.Tries = maxTries
		f.Counts.LateRepairs++
		// Parity may have made up for it, which only the viewer can tell.
		if lost.Sent >= f.stream.keyframeSent && f.protection.share == 0 && n >= f.cover.covered {
			f.giveUp(now) // no keyframe since has made up for it
		}
	}
}
