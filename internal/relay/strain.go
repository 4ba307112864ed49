package relay

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// All of these are shares of the loop's time. Once it has none left every viewer
// suffers, so probes give way first, and then newcomers.
const (
	// Newcomers are taken up to roomy, and those with nowhere else to go up to full.
	roomy, full = 0.72, 0.85
	// What a viewer of the top layer and a probe train take on an ordinary server.
	// They only forecast: on a slower one, the measured share stops the intake.
	viewerCost, trainCost = 0.0005, 0.002
	viewerRate, trainRate = 3700 * units.Kbps, 8 * units.Mbps
	// arrivalMemory is about how long a viewer may take to reach its best layer.
	arrivalMemory = 20 * time.Second
	busyMemory    = 500 * time.Millisecond
	// leastTrains may start in each of the shell's periods however busy the loop
	// is, so that a link that has shrunk is still found out.
	leastTrains = 16
)

// strain is how near the relay's loop is to having no time left. A shell that
// has no such limit never calls Worked, and then nothing is held back.
type strain struct {
	viewerCost     float64
	at             units.Instant
	busy           float64     // smoothed, and probes aside
	arriving       float64     // viewers whose cost is not yet in busy
	video, padding units.Bytes // sent by then
	trains         probe.Quota
}

// Worked implements session.Server.
func (r *Relay) Worked(now units.Instant, share float64) {
	s, video, padding := &r.strain, r.counts.Feeds.Video, r.counts.Feeds.Padding
	elapsed := now.Sub(s.at)
	probing := trainCost * float64((padding - s.padding).Over(elapsed)) / float64(trainRate)
	// One long pause says little about the load that follows it.
	weight := min(elapsed.Seconds()/busyMemory.Seconds(), 0.3)
	s.busy += weight * (max(share-probing, share/3) - s.busy)
	s.arriving *= math.Exp(-elapsed.Seconds() / arrivalMemory.Seconds())
	// What is being sent already is no longer to come.
	flowing := float64((video - s.video).Over(elapsed)) / float64(viewerRate)
	s.arriving -= weight * max(0, s.arriving-max(0, float64(r.seats.taken)-flowing))
	s.at, s.video, s.padding = now, video, padding
	s.trains.Refill(max(leastTrains, int((full-share)/trainCost/2)))
}

// room returns how many more viewers would bring the loop to that share.
func (s *strain) room(share float64) int {
	if s.at == 0 {
		return math.MaxInt
	}
	return int((share-s.busy)/s.viewerCost - s.arriving)
}

// short reports whether a viewer's offer must be refused for want of CPU.
func (r *Relay) short(insists bool) bool {
	if insists {
		return r.strain.room(full) <= 0
	}
	return r.lag.behind() || r.strain.room(roomy) <= 0
}
