package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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

	meterWindow = 250 * time.Millisecond
)

var easy = limit{0.7, 0.8}

// givenBack is what is kept of a token's cameras that were shed.
type givenBack struct {
	at, nextAt units.Instant
	load       float64 // of the dearest
}

// packetMeter measures a camera's packets a second.
type packetMeter struct {
	since units.Instant
	count int
	rate  float64
}

func (m *packetMeter) note(at units.Instant) {
	if m.count++; at.Sub(m.since) >= meterWindow {
		*m = packetMeter{since: at, rate: float64(m.count) / at.Sub(m.since).Seconds()}
	}
}

// load returns the share of an ordinary loop that a publisher takes.
func (s *source) load(now units.Instant) float64 {
	if m := &s.intake.packets; now.Sub(m.since) < lagMemory+meterWindow {
		return cameraLoop + m.rate*packetLoop
	}
	return 0
}

// shedCameras has the token that takes most of a saturated loop give some back, if it takes more than the viewers do.
// Its cameras go to their standbys. Those that are watched stay for as long as lowering layers may do.
func (r *Relay) shedCameras(now units.Instant, elapsed time.Duration) {
	o := &r.strain.overload
	if now.Sub(o.copedAt) < collapsedAfter && now.Sub(o.calmAt) < shedAfter || now.Sub(r.lag.stalledAt) > caughtUp {
		return
	}
	h, load, sources := r.dearestPublisher(now)
	if load <= max(ownCameraLoad, float64(r.seated)*viewerLoop) {
		return
	}
	slices.SortStableFunc(sources, func(a, b *source) int {
		return cmp.Or(cmp.Compare(a.camera.viewers(now), b.camera.viewers(now)), cmp.Compare(b.load(now), a.load(now)))
	})
	enough := max(ownCameraLoad, load*(1-min(elapsed, time.Second/3).Seconds()))
	for _, s := range sources {
		if load <= enough || s.camera.viewers(now) > 0 && now.Sub(o.shedAt) < dropAfter {
			break
		}
		load -= s.load(now)
		h.givenBack.at, h.givenBack.load, o.regainedUntil = now, max(h.givenBack.load, s.load(now)), now.Add(easyFor)
		r.counts.Refused++
		r.condemn(s.id)
	}
}

// dearestPublisher returns the token whose cameras take most of this loop, if any does, and those of its sessions.
func (r *Relay) dearestPublisher(now units.Instant) (dearest *holder, load float64, _ []*source) {
	loads, sources := map[*holder]float64{}, map[*holder][]*source{}
	for _, c := range r.camerasByName() {
		for _, s := range c.sources {
			if h := r.holders.bySession[s.id]; h != nil && c.r == r && s.load(now) > 0 {
				if loads[h], sources[h] = loads[h]+s.load(now), append(sources[h], s); loads[h] > loads[dearest] {
					dearest = h
				}
			}
		}
	}
	return dearest, loads[dearest], sources[dearest]
}

// holdsBackCamera reports whether a publisher must wait, since its token's cameras have lately saturated a loop.
func (r *Relay) holdsBackCamera(now units.Instant, token session.Holder) bool {
	h := r.holders.byToken[token]
	if h == nil || h.givenBack.load == 0 || now.Sub(h.givenBack.at) >= pacedFor {
		return false
	}
	g, upTo := &h.givenBack, full
	if now.Sub(g.at) < easyFor {
		upTo = easy
	}
	left := r.leftUnder(upTo)
	if now < g.nextAt || left < g.load {
		return true
	}
	g.nextAt = max(g.nextAt, now.Add(-regainBurst)).Add(time.Duration(g.load / (regainRate * left) * float64(time.Second)))
	return false
}

// leftUnder returns the share of a loop by which the relay has been under a limit in the last second.
func (r *Relay) leftUnder(l limit) float64 {
	least, cores := 1.0, 0.0
	for _, loop := range r.loops {
		least, cores = min(least, loop.strain.means[0].Loop), cores+loop.strain.means[0].Cores
	}
	if r.config.Cores == 0 {
		return l.loop - least
	}
	return min(l.loop-least, l.cores*float64(r.config.Cores)-cores)
}
