package sim

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/lab/scenario"
)

// throttleBurst is what a throttle lets pass at once, as time at its rate.
const throttleBurst = 25 * time.Millisecond

// degradation is a Degrade fault in force on a relay's host.
type degradation struct {
	*scenario.Fault
	random *rand.Rand
	freeAt time.Duration // when the throttle will have passed all that it has taken
}

func (r *relay) degrade(f *scenario.Fault) {
	d := &degradation{Fault: f, random: rand.New(rand.NewPCG(f.Relay.Seed, uint64(r.index)))}
	r.degraded = d
	r.reprice()
	r.sim.inflict(f, r.index, f.For, func() {
		if r.degraded == d {
			r.degraded = nil
			r.reprice()
		}
	})
}

// reprice gives the relay's core the share that the fault leaves it.
func (r *relay) reprice() {
	share := r.sim.scenario.RelayCPU
	if d := r.degraded; d != nil && d.CPU > 0 {
		share *= d.CPU
	}
	if c := r.core; c != nil {
		prices := measured.at(share)
		c.loop.prices, c.loop.outbox.prices, c.handshakes.prices = prices, prices, prices
	}
}

// loses reports whether a packet to or from some peers is lost. A nil degradation loses none.
func (d *degradation) loses(peers scenario.Peers, direction scenario.Direction) bool {
	return d != nil && d.Concerns(peers, direction) && d.random.Float64() < d.Loss
}

// throttle returns how long a packet waits to leave, or that it is dropped.
func (d *degradation) throttle(now time.Duration, p *packet) (wait time.Duration, dropped bool) {
	if d.Egress == 0 || !d.Concerns(p.to.kind, scenario.Outbound) {
		return 0, false
	}
	begins := max(d.freeAt, now-throttleBurst)
	if wait = max(begins-now, 0); wait > d.Queue {
		return 0, true
	}
	d.freeAt = begins + time.Duration(float64(p.size)*8/float64(d.Egress)*float64(time.Second))
	return wait, false
}

// transmitDegraded puts a packet through the host's degradation, and then on its way.
func (h *host) transmitDegraded(p *packet) {
	wait, dropped := h.degraded.throttle(h.Now(), p)
	switch {
	case dropped || h.degraded.loses(p.to.kind, scenario.Outbound):
		h.stock().release(p)
	case wait > 0:
		h.After(wait, func() { h.emit(p) })
	default:
		h.emit(p)
	}
}
