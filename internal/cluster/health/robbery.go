package health

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// A virtual machine's host may keep its cores waiting for milliseconds each time that they wake. The relay is then neither
// busy nor behind, but its viewers cannot climb, and a collection of garbage freezes them all.
// See journal/decisions/cluster/leaving-a-busy-host.md.
const (
	// A sample shows that if the relay has stalled, and its host has withheld robbedShare of the time that the machine wanted.
	robbedShare = 0.5
	// It suspects its CPU after leastRobbed of the last robbedWindow.
	leastRobbed, robbedWindow = 4, 6
	// Hosts are often busy, so it needs enough peers to show that theirs are not, and to take its viewers easily.
	leastWitnesses = 9
	// One that was needed back stays for stayFor, or it would leave again by the room that it has brought.
	stayFor = time.Minute
)

// robbery is what the samples have shown of the relay's host.
type robbery struct {
	samples    history
	affordable bool // the region can do without it
	left       bool // it is impaired, and for this alone
	staysUntil units.Instant
}

// review notes whether the region can, and reports whether it needs the relay back. Its pictures are only at risk, so it must not leave the others
// short of seats for the loss of a zone, for which they keep half as many again as they fill. Once a zone is down, those seats are in use.
func (r *robbery) review(now units.Instant, viewers int, region Region) (needed bool) {
	room := 0
	for _, p := range region {
		if p.Ready {
			room += p.Room
		}
	}
	zoneDown := 5*region.count(func(p Peer) bool { return !p.Ready && p.Report.Impairment() == "" }) > len(region)
	needed = r.left && room < 0 && !zoneDown
	if needed {
		r.staysUntil = now.Add(stayFor)
	}
	r.affordable = len(region) >= leastWitnesses && now >= r.staysUntil && (2*room >= 3*viewers || zoneDown)
	return needed
}

// note takes a sample. A relay that has handed its clients on no longer stalls, so the host's word is then enough.
func (r *robbery) note(s Sample, impaired bool) {
	r.samples.note(s.Stolen >= robbedShare && (s.Stalled || impaired))
}

func (r *robbery) suspect() bool {
	return r.affordable && r.samples&1 != 0 && (r.samples&(1<<robbedWindow-1)).count() >= leastRobbed
}
