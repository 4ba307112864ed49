package former

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	// Packets leave at twice the video's rate, in bursts a few milliseconds apart:
	// little delay, and little for a shallow queue to overflow with. If it does all
	// the same, they leave singly.
	paceFactor, leastPace = 2, 4 * units.Mbps
	burst, leastBurst     = 4 * time.Millisecond, time.Millisecond
	// The pace doubles for a packet that has waited this long, so that an
	// outsize keyframe is not made late on an uplink that could have carried it.
	hurryAfter = 60 * time.Millisecond
	// Bursts go gently into a queue that TCP keeps nearly full, and beside a probe.
	gentle = 1.5

	// But a queue is better kept here, where the base and repairs can pass it. So
	// the pace keeps to the link's, and drains any queue of our own in about drainIn.
	// It stays above the video's rate, so that a link too narrow for that shows.
	drainIn   = 300 * time.Millisecond
	overVideo = 1.03

	// probeDebt is how much of a burst of video a probe makes room for afterwards.
	probeDebt = 200 * time.Millisecond
)

// pacer decides when a publisher's packets leave.
type pacer struct {
	at      units.Instant
	rate    units.Bitrate
	burst   time.Duration
	budget  units.Bytes // negative is a debt
	filler  units.Bytes // what a probe still wants sent
	capture media.Timestamp

	sentAt, paired units.Instant // the last packet, and the last two together
}

// pace returns how fast packets may leave, and in what bursts, for video of that
// rate and perhaps a probe.
func (s *Sender) pace(now units.Instant, u *uplink, video, probing units.Bitrate) (units.Bitrate, time.Duration) {
	f := &s.flight
	if probing != 0 && u.probe.policed {
		return paceFactor * probing, leastBurst // the bucket then fills between frames, for the video
	}
	pace, together := max(paceFactor*video, leastPace).Times(1+float64(s.backlog(now))/float64(hurryAfter)), burst
	if u.limit.drops {
		pace, together = min(pace, u.limit.over(now, video)), leastBurst
	}
	if probing != 0 || u.rival.greedy() {
		pace = video.Times(gentle)
	}
	if pace = min(pace, f.bottleneck.ceiling()); !u.rival.present {
		pace = pace.Times(1 - min(0.2, float64(f.queue)/float64(drainIn)))
	}
	return max(pace, video.Times(overVideo+f.losses.share()), probing.Times(1.01), 100*units.Kbps), together
}

// refill gives the pacer what has accrued. A probe's padding comes due with each
// capture and leaves right behind it, just as the missing layer would. So if a
// queue or a policer's bucket runs out, it is padding that is lost.
func (p *pacer) refill(now units.Instant, clump units.Bytes, probing units.Bitrate, capture media.Timestamp) {
	if p.burst == leastBurst {
		clump = 0
	}
	p.budget = min(p.budget+p.rate.In(min(now.Sub(p.at), time.Second)), max(p.rate.In(p.burst), clump-wire.MaxPayload, wire.MaxPayload))
	if capture != p.capture || probing == 0 {
		due := probing.In(min(capture.Sub(p.capture).Abs(), time.Second))
		p.filler = min(max(p.filler, -probing.In(probeDebt)), due) + due
	}
	p.at, p.capture = now, capture
}

func (p *pacer) resumes(now units.Instant) units.Instant {
	return now.Add(max(p.burst, p.rate.TimeFor(-p.budget)))
}

func (p *pacer) spend(now units.Instant, size units.Bytes) {
	if p.sentAt == now {
		p.paired = now
	}
	p.budget, p.filler, p.sentAt = p.budget-size, p.filler-size, now
}
