package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Each camera has its bound, but one token may publish enough of them to saturate a loop, and sending viewers away
// cannot mend that. So a token is sure of what ownShare ordinary cameras take, and borrows the rest until the loop is saturated.

const (
	// What a packet a second takes of an ordinary server's loop, and a camera besides its packets. An ordinary one sends usualPackets.
	packetLoop, cameraLoop, usualPackets = 4.2e-6, 6.3e-4, 550
	ownCameraLoad                        = ownShare * (cameraLoop + usualPackets*packetLoop)
	// The host may have been the cause, so cameras come back as soon as there is room: up to easy for easyFor, and then up to full.
	// They take regainRate of what is left a second, since its measure lags, and regainBurst's worth at once. All that ends after pacedFor.
	regainRate, regainBurst = 0.25, 500 * time.Millisecond
	easyFor, pacedFor       = 15 * time.Second, 10 * time.Minute
	// If they saturate a loop again, they are kept relapseMargin short of as many. That margin shrinks to nothing over relapseFor.
	relapseMargin, relapseFor = 0.3, time.Minute

	// Unless they surge, cameras are shed once the loop has been overloaded for so long. That is before any viewer is sent away.
	shedCamerasAfter = dropAfter

	meterWindow, firstWindow = 250 * time.Millisecond, 100 * time.Millisecond
)

var easy = limit{0.7, 0.8}

// givenBack is what is kept of a token's cameras that were shed.
type givenBack struct {
	at, nextAt units.Instant
	load       float64 // of the dearest
	relapsedAt int     // how many sessions it had when they last saturated a loop anew; zero if they have done so only once
}

// isNearRelapse reports whether a token has as many sessions as it may for now.
func (g *givenBack) isNearRelapse(now units.Instant, sessions int) bool {
	left := 1 - now.Sub(g.at).Seconds()/relapseFor.Seconds()
	return g.relapsedAt > 0 && left > 0 && float64(sessions) >= float64(g.relapsedAt)*(1-relapseMargin*left)
}

// packetMeter measures a camera's packets a second. Lost ones count, since a saturated loop reads only some.
type packetMeter struct {
	since units.Instant
	count int64
	rate  float64
}

func (m *packetMeter) note(at units.Instant, packets int64) {
	if at.Sub(m.since) >= lagMemory+meterWindow {
		*m = packetMeter{since: at}
	}
	if m.count += packets; at.Sub(m.since) >= meterWindow {
		*m = packetMeter{since: at, rate: float64(m.count) / at.Sub(m.since).Seconds()}
	}
}

// load returns the share of an ordinary loop that its packets take, or zero if none has come lately.
func (m *packetMeter) load(now units.Instant) float64 {
	if now.Sub(m.since) >= lagMemory+meterWindow {
		return 0
	}
	rate := max(m.rate, float64(m.count)/max(now.Sub(m.since), firstWindow).Seconds())
	return cameraLoop + min(rate, float64(videoLimit.PerSecond))*packetLoop
}

// load returns the share of an ordinary loop that a publisher takes. A newcomer takes an ordinary camera's until it has been measured.
func (s *source) load(now units.Instant) float64 {
	load := s.intake.packets.load(now)
	if s.intake.packets.rate == 0 && (load > 0 || s.camera.r.holders.handshaking[s.id]) {
		return max(load, ownCameraLoad/ownShare)
	}
	return load
}

// shedCameras has the token that takes most of a saturated loop give some back, if it takes more than the viewers do.
// Its cameras go to their standbys.
func (r *Relay) shedCameras(now units.Instant, elapsed time.Duration, share float64) {
	o, kept := &r.strain.overload, 1-min(elapsed, time.Second/3).Seconds()
	surged := r.surged(now, elapsed, share)
	if surged >= surgeAfter {
		kept = math.Pow(surgeKept, surged.Seconds()/surgeAfter.Seconds())
	} else if now.Sub(o.calmAt) < shedCamerasAfter {
		return
	}
	h, load, sources := r.dearestPublisher(now)
	if load <= max(ownCameraLoad, float64(r.seated)*viewerLoop) {
		return
	}
	var watched loopSet // on which their viewers are counted
	for _, s := range sources {
		watched |= s.touches()
	}
	if _, missed := r.grip.take(now, watched, false); missed != 0 {
		return // until the next period
	}
	slices.SortStableFunc(sources, func(a, b *source) int {
		return cmp.Or(cmp.Compare(a.camera.viewers(now), b.camera.viewers(now)), cmp.Compare(b.load(now), a.load(now)))
	})
	enough := max(ownCameraLoad, load*kept)
	for _, s := range sources {
		if load > enough && !s.camera.isSpared(now, surged) {
			load -= s.load(now)
			r.giveBack(now, h, s, surged >= surgeAfter)
		}
	}
	if load > enough && surged >= media.Deadline && o.depth < deepest {
		o.depth, o.shedAt = deepest, now
	}
	r.closeCondemned(now)
}

// isSpared reports whether a camera stays for its viewers' sake: while their frames may yet be in time, or lowering layers may do.
func (c *camera) isSpared(now units.Instant, surged time.Duration) bool {
	ladder := c.video.Ladder(now)
	return c.viewers(now) > 0 && now.Sub(c.r.strain.overload.shedAt) < dropAfter && (surged < media.Deadline || ladder.Above(media.Base) != media.NoLayer)
}

func (r *Relay) giveBack(now units.Instant, h *holder, s *source, surging bool) {
	g, surge := &h.givenBack, &r.strain.surge
	if anew := surge.keptUpAt.Sub(g.at) >= unstalled; anew && surging && g.load > 0 && now < surge.waryUntil {
		g.relapsedAt = h.sessions
	} else if anew {
		g.relapsedAt = 0
	}
	if surging {
		surge.waryUntil = now.Add(2 * relapseFor)
	}
	g.at, g.load = now, max(g.load, s.intake.packets.load(now), cameraLoop)
	r.counts.Refused++
	r.condemn(s.id)
}

// dearestPublisher returns the token whose cameras take most of this loop, if any does, and those of its sessions.
func (r *Relay) dearestPublisher(now units.Instant) (dearest *holder, load float64, _ []*source) {
	loads, sources := map[*holder]float64{}, map[*holder][]*source{}
	for _, c := range r.camerasHere() {
		if c.r != r {
			continue
		}
		for _, s := range c.sources {
			if h := r.holders.bySession[s.id]; h != nil && s.load(now) > 0 {
				if loads[h], sources[h] = loads[h]+s.load(now), append(sources[h], s); loads[h] > loads[dearest] {
					dearest = h
				}
			}
		}
	}
	return dearest, loads[dearest], sources[dearest]
}

// holdsBackCamera reports whether a publisher must wait, since its token's cameras have lately saturated a loop.
func (m *machine) holdsBackCamera(now units.Instant, token session.Holder) bool {
	h := m.holders.byToken[token]
	if h == nil || h.givenBack.load == 0 || now.Sub(h.givenBack.at) >= pacedFor {
		return false
	}
	g, upTo := &h.givenBack, full
	if now.Sub(g.at) < easyFor {
		upTo = easy
	}
	left := m.leftUnder(upTo)
	if now < g.nextAt || left < g.load || g.isNearRelapse(now, h.sessions) {
		return true
	}
	g.nextAt = max(g.nextAt, now.Add(-regainBurst)).Add(time.Duration(g.load / (regainRate * left) * float64(time.Second)))
	return false
}

// leftUnder returns the share of a loop by which the relay has been under a limit in the last second.
func (m *machine) leftUnder(l limit) float64 {
	least, cores := 1.0, 0.0
	for _, loop := range m.loops {
		least, cores = min(least, loop.strain.means[0].Loop), cores+loop.strain.means[0].Cores
	}
	if m.config.Cores == 0 {
		return l.loop - least
	}
	return min(l.loop-least, l.cores*float64(m.config.Cores)-cores)
}
