package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// lead is for how long delays are watched before a ramp can have changed them.
	lead = 300 * time.Millisecond
	// unheard is how long after its end a ramp waits to be reported.
	unheard = 600 * time.Millisecond
	// firstID is the least of the numbers that mark a ramp's packets. The prober's are below it.
	firstID = probe.LastID + 1
)

// sweep is one viewer's part in one ramp. It watches from one time, pads from a
// second, and stops at a third unless the link is full before then.
type sweep struct {
	trace
	from, pads, until units.Instant
	video             units.Bitrate // on the wire
	ceiling           units.Bitrate // it pads no faster
	id                path.TrainID
	numbered          units.Instant // padding has had that id since
	open              bool          // it has yet to be read
	reading           Reading
}

// begin starts a sweep that watches r from one rate, pads from another, and ends
// when it would have built so much queue on a link that ends at a third.
func (s *sweep) begin(r ramp, video, from, pads, until units.Bitrate, queue time.Duration) {
	*s = sweep{trace: s.anew(r), ceiling: unlimited, from: r.reaches(from).Add(-lead), pads: r.reaches(pads), until: r.reaches(until).Add(builds(queue)), video: video, id: s.id, open: true}
	s.renumber(s.pads)
}

func (s *sweep) renumber(at units.Instant) { s.id, s.numbered = firstID+(s.id+1)%(pulseID-firstID), at }

// observe takes the fate of one packet.
func (s *sweep) observe(p *path.Sample, g *path.Gauge) {
	switch {
	case !s.open || p.At < s.from:
		return
	case p.At > s.until:
		s.conclude(g)
		return
	case p.Train == 0 && p.At > s.numbered:
		s.renumber(g.Reported) // the feed has ended the padding for a frame's sake
	}
	if s.add(p, s.video, g); !s.complete() {
		return
	}
	if s.conclude(g); p.At < s.pads && !s.reading.Standing && (!s.reading.Full || s.burst(s.video)) {
		s.trace, s.open = s.anew(s.ramp), true // a keyframe, or other traffic
	}
}

func (s *sweep) conclude(g *path.Gauge) {
	s.reading, s.open = s.read(g), false
	switch s.reading.Dropped = s.drops.runs > 0; {
	case !s.reading.Full && s.last < s.pads:
		s.reading.Level = min(s.reading.Level, s.video) // it has only watched
	case s.reading.Passed != 0 && s.drops.since < s.pads:
		s.reading = Reading{Standing: true} // the video alone is too much
	}
}

// pad returns what to send now, and when to ask again.
func (s *sweep) pad(now units.Instant, random *rand.Rand) (probe.Cluster, units.Instant) {
	switch {
	case now < s.pads:
		return probe.Cluster{}, s.pads
	case now >= s.until || s.risen != 0 && (s.drops.runs < leastRuns || now > s.drops.since.Add(counted+followed)):
		return probe.Cluster{}, units.Never
	}
	// Each packet waits for its own time, so few large ones would measure nothing. Their size varies,
	// or flows at the same rate would keep in step, and a policer would drop the same ones every time.
	rate := min(s.ramp.rate(now.Add(step/2)), s.ceiling)
	size := min(max(rate.In(step/3), 200), 1200)
	return probe.Cluster{ID: s.id, Rate: rate, Until: s.until, Coarse: true, Packet: size - units.Bytes(random.IntN(int(size/4)))}, now.Add(step)
}
