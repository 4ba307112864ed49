package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A few losses close together leave TCP's window too small for the layer, and the stream falls
// behind. The link's rate says nothing of that, and the reports say it a round trip late. So the
// feed goes by what waits in the kernel. journal/decisions/tcp/tcp-window.md has the trials.

const (
	// What waits in the kernel must still leave in time if the window falls to one part in
	// windowFall, and then stands for a repair. Otherwise the connection would have to be reset.
	windowFall, windowStands = 3, 70 * time.Millisecond
	// leastBacklog keeps the window full from one look to the next.
	leastBacklog = 4 * unsentRetry
	// A keyframe is asked for while frames still have lastSpare. It is then at hand when the first
	// would be late, and the window is not left idle for as long as the camera takes.
	lastSpare = 60 * time.Millisecond
	// warning is how long that request stands, if the stream catches up.
	warning = 100 * time.Millisecond
	// A stream that is farBehind does not wait to see whether it could catch up through a keyframe.
	farBehind = 100 * time.Millisecond
	// A connection is lossy while it has sent beyondChance more segments again than one in lossEvery explains.
	// No more than mostExcess are held against it.
	lossEvery, beyondChance, mostExcess = 125, 5, 20
)

// resends tells a window that dips now and then from one that loss always keeps small.
type resends struct {
	resent, sent int64
	excess       int64 // in packets that would have to pass without loss
}

// lossy takes how many segments have been sent again, and how many packets in all.
func (r *resends) lossy(resent, sent int64) bool {
	r.excess = min(max(r.excess+(resent-r.resent)*lossEvery-(sent-r.sent), 0), mostExcess*lossEvery)
	r.resent, r.sent = resent, sent
	return r.excess > beyondChance*lossEvery
}

// allowedBacklog returns how much may wait for the window ahead of the pending packet.
func (tr *track) allowedBacklog(now units.Instant) time.Duration {
	p := tr.stream.pending()
	if p == nil {
		return maxBacklog
	}
	left := p.Captured.Add(tr.link.deadline() - windowStands).Sub(now)
	return min(max(left/windowFall, leastBacklog), maxBacklog)
}

// dips reports whether the stream waits for TCP's window, on a path short enough for a
// keyframe to get through that in time. On a longer one it would only add to the wait.
// On a lossy one the window will not grow back, and to ride that out only keeps a layer that is too high.
func (c *connection) dips(now units.Instant) bool {
	if c.link.Gauge.Withheld == 0 || !c.track.pathIsShort() {
		return false
	}
	if now.Sub(c.link.Gauge.Withheld) >= warning && c.backlog() <= burstBacklog {
		return false
	}
	return !c.resends.lossy(int64(c.link.describeConnection(now).Resent), c.track.repairs.Log.Head())
}

// queuedInDip is queued, but in a dip no more than waits in the kernel now. The reports tell of the window at its
// smallest, and would have a keyframe given up near its end, when no other is to be had for a while.
func (tr *track) queuedInDip(now units.Instant) time.Duration {
	if tr.link.carrier.dips(now) {
		return min(tr.link.queued(now), tr.link.carrier.backlog())
	}
	return tr.link.queued(now)
}

// foreseeDip has a keyframe asked for if p, the pending packet, is nearly too late for the window as it is.
func (tr *track) foreseeDip(now units.Instant, p *media.Packet) {
	if tr.link.carrier.dips(now) && !p.Keyframe && tr.stream.keyframeAhead() == nil && tr.link.spare(p.Captured, now.Add(tr.link.carrier.backlog())) < lastSpare {
		tr.outlook.doubt(p.Captured, now.Add(warning))
	}
}

// sunkInDip reports whether a keyframe that waits should go at once. It has to go anyway,
// and the frames before it would use up the time that it needs.
func (tr *track) sunkInDip(now units.Instant) bool {
	return tr.link.carrier.dips(now) && tr.stream.backlog(now) > farBehind
}
