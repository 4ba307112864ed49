package relay

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/feed"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

// All of these are shares of the loop's time. Once it has none left every viewer
// suffers, so probes give way first, and then newcomers.
const (
	// Newcomers are taken up to roomy, and those with nowhere else to go up to full.
	roomy, full = 0.72, 0.85
	// Past pressed, trains are sent in clumps.
	pressed = 0.3
	// What a viewer of the top layer and a probe train take on an ordinary server.
	// They only forecast: on a slower one, the measured share stops the intake.
	viewerCost, trainCost = 0.0005, 0.0007
	viewerRate            = 3700 * units.Kbps
	busyMemory            = 500 * time.Millisecond
	// leastTrains may start in each of the shell's periods however busy the loop
	// is, so that a link that has shrunk is still found out.
	leastTrains = 16
)

// strain is how near the relay's loop is to having no time left. A shell that
// has no such limit never calls Worked, and then nothing is held back.
//
// Every viewer is provided for as if on the top layer, since any link may come to
// carry it, and a climb sends about as much.
type strain struct {
	viewerCost float64
	at         units.Instant
	sent       feed.Counts // by then
	// These are smoothed alike. What is being sent is counted in viewers of the top layer.
	busy, video, padding float64
	trains               probe.Quota
}

// Worked implements session.Server.
func (r *Relay) Worked(now units.Instant, share float64) {
	s, sent := &r.strain, r.counts.Feeds
	elapsed := now.Sub(s.at)
	// One long pause says little about the load that follows it.
	weight := min(elapsed.Seconds()/busyMemory.Seconds(), 0.3)
	viewers := func(bytes units.Bytes) float64 { return float64(bytes.Over(elapsed)) / float64(viewerRate) }
	s.busy += weight * (share - s.busy)
	s.video += weight * (viewers(sent.Video-s.sent.Video) - s.video)
	s.padding += weight * (viewers(sent.Padding-s.sent.Padding) - s.padding)
	s.at, s.sent = now, sent
	s.trains.Refill(max(leastTrains, int((full-share)/trainCost/2)), share > pressed)
}

// spare returns how many more viewers would bring the loop to that share.
func (r *Relay) spare(share float64) int {
	s := &r.strain
	if s.at == 0 {
		return math.MaxInt
	}
	toCome := max(0, float64(r.seats.taken)-s.video) - s.padding
	return int((share-s.busy)/s.viewerCost - toCome)
}

// short reports whether a viewer's offer must be refused for want of CPU.
func (r *Relay) short(insists bool) bool {
	if insists {
		return r.spare(full) <= 0
	}
	return r.lag.behind() || r.spare(roomy) <= 0
}
