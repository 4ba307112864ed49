package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A dip is over, and its queue has drained, within longestDip and two round trips.
	longestDip = 500 * time.Millisecond
	// It has delayed some packet by leastDip, while the link served under dipShare of the video's rate.
	leastDip, dipShare = 60 * time.Millisecond, 0.7
	// Each is remembered for dipMemory, and all together for no longer than longestDipMemory.
	dipMemory, longestDipMemory = time.Minute, 5 * time.Minute
)

// dips notices a connection that slows to a trickle now and then, for a moment, and loses nothing. A proxy that runs BBR
// does so every 5 to 20 s, to measure its round trip (ProbeRTT). That is over before a lower layer could begin.
//
// While one lasts it looks just like a fall. So the first is known only afterwards, by a queue that
// drained faster than the video had filled it. From then on a queue is not believed until it has outlasted a dip.
type dips struct {
	expected units.Instant // until when

	// The queue that stands now, if one does.
	standing          bool
	first, peak, last progress
	video             units.Bitrate
}

// progress is a packet's arrival, the queue that it met, and all that had been delivered by then.
type progress struct {
	arrived, queue time.Duration
	delivered      units.Bytes
}

func (p progress) rateSince(q progress) units.Bitrate {
	return (p.delivered - q.delivered).Over(max(p.arrived-q.arrived, time.Millisecond))
}

// excuses takes a packet that met a queue, and reports whether that is put down to a dip.
func (d *dips) excuses(s *Sample, queue time.Duration, g *Gauge) bool {
	before := d.last
	d.last = progress{s.Arrived, queue, before.delivered + units.Bytes(s.Size) + s.Skipped}
	if queue <= g.Usual()+g.Margin() {
		if d.standing && d.wasDip(before, g) {
			d.expected = min(max(d.expected, s.At).Add(dipMemory), s.At.Add(longestDipMemory))
		}
		d.standing = false
		return false
	}
	if !d.standing {
		d.standing, d.first, d.peak, d.video = true, before, d.last, g.Tide.Usual()
	}
	if queue > d.peak.queue {
		d.peak = d.last
	}
	return s.At < d.expected && s.Train == 0 && d.brief(d.last, g)
}

// brief reports whether the queue may still be a dip's, as of a packet. TCP's own repairs are for others to judge.
func (d *dips) brief(p progress, g *Gauge) bool {
	lasted := p.arrived - d.first.arrived
	return lasted < longestDip+2*g.RTT && (g.resentAt == 0 || g.Reported.Sub(g.resentAt) > lasted+time.Second)
}

// wasDip takes the last packet that waited in the queue.
func (d *dips) wasDip(end progress, g *Gauge) bool {
	return d.brief(end, g) && d.peak.queue-d.first.queue > leastDip &&
		d.peak.rateSince(d.first) < d.video.Times(dipShare) && end.rateSince(d.peak) > d.video
}
