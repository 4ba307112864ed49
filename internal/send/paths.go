package send

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// maxTrips bounds the record of packets. It is as far back as a report can go.
	maxTrips = 2048
	// The least time that a report takes may rise by one part in so many of the time that passes.
	backCreep = 20
	// Reports are taken to come firstSpacing apart until that is measured.
	firstSpacing = 50 * time.Millisecond

	noPath session.Path = session.MaxPaths
)

// Either path may have to take the other's load at any moment. So toward a layer, the fastest counts for bestShare
// of its rate and any other for otherShare. One that is deadAfter late counts for nothing.
const (
	bestShare, otherShare = 0.75, 0.375
	deadAfter             = 200 * time.Millisecond
)

// paths spreads a Link's packets over several paths, each to the one on which it should arrive first.
//
// The receiver knows nothing of that: it reports all packets in one sequence, and those that are overtaken as missing.
// So each path is measured here, by its own packets. The Ledger is told of a packet once its own path has
// decided its fate, and sees one link that keeps order. journal/decisions/layers/two-modems.md has the trials.
type paths struct {
	shell  session.Paths
	routes [session.MaxPaths]route
	trips  ring.Ring[trip] // numbered as in the Ledger
	told   int64           // the first whose fate the Ledger has yet to hear

	open, metered, silent session.PathSet
	forecastAt            units.Instant
	forced                session.Path // takes the next packet, unless it is noPath

	shortest    time.Duration // of the paths' delays
	reported    units.Instant
	spacing     time.Duration // between reports
	newest      units.Instant // the last arrival that the Ledger was told of, less the way there
	back        time.Duration // the way back, less the clocks' offset
	widestQueue time.Duration // of the last packet on the widest path
	varies      bool          // the rate of some path does
	inOrder     wire.Report   // reused
}

// trip is one packet's way over one path.
type trip struct {
	sent    units.Instant
	arrived time.Duration // on the receiver's clock
	due     units.Instant // when its path should have served it
	floor   time.Duration // the delay that is no queue, as it was sent; zero if none was known
	stream  *Stream       // nil unless it holds video
	seq     uint16        // in that
	size    uint16
	on      session.Path
	fate    fate
	passed  bool // it has arrived, or a later one on its path has
	lesser  bool // another path was wider
	// abandoned says that nobody waits for it: it has gone again on another path, or holds nothing.
	abandoned bool
}

type fate uint8

const (
	unreported fate = iota
	missing
	received
)

func newPaths(shell session.Paths) *paths {
	p := &paths{shell: shell, forced: noPath, spacing: firstSpacing}
	for i := range p.routes {
		p.routes[i].gauge = path.NewGauge()
	}
	return p
}

// carry sends the packet that the Ledger is about to enter.
func (p *paths) carry(head, body []byte, s *Stream, sent path.Sent) {
	now, on := sent.At, p.forced
	if p.forecast(now); on == noPath {
		on = p.choose(now, units.Bytes(sent.Size))
	}
	if p.trips.Len() == maxTrips {
		p.forget()
	}
	if sent.Stream == 0 {
		s = nil
	}
	r := &p.routes[on]
	r.flight.Push(p.trips.Head())
	r.free, r.lastSent = max(r.free, now).Add(r.rate().TimeFor(units.Bytes(sent.Size))), now
	t := trip{sent: now, due: r.free, stream: s, seq: sent.Seq, size: sent.Size, on: on, abandoned: s == nil && on == p.forced}
	if widest := p.widest(); widest != nil {
		t.floor, t.lesser = widest.delay, widest != r
	}
	p.trips.Push(t)
	p.forced = noPath
	p.shell.SendOn(on, head, body)
}

// queue returns the queue that the Ledger is to see in a packet's delay. A longer path is only distance, and a
// short, thin one fills until the widest is as quick. The paths are full only once the widest has a queue.
func (p *paths) queue(t *trip) time.Duration {
	queue := max(0, t.arrived-time.Duration(t.sent)-cmp.Or(t.floor, p.routes[t.on].delay))
	if !t.lesser {
		p.widestQueue = queue
	} else if !p.varies { // a probe would take one late packet for the limit of them all
		return min(queue, p.widestQueue)
	}
	return queue
}

// forget lets go of the oldest packet.
func (p *paths) forget() {
	if t := p.trips.Oldest(); !t.passed {
		p.routes[t.on].flight.Pop()
	}
	p.trips.Pop()
	p.told = max(p.told, p.trips.Tail())
}

// forecast brings what is expected of each path up to now.
func (p *paths) forecast(now units.Instant) {
	if p.forecastAt == now {
		return
	}
	p.forecastAt = now
	p.open, p.metered, p.silent = p.shell.Open()
	for i := range p.routes {
		r, late := &p.routes[i], now.Sub(p.reported)-p.spacing
		if p.reported == 0 {
			r.silent, late = now.Add(-r.gauge.Lag), 0
		}
		// If the shortest path has died, the next report comes that much later by a longer one.
		r.forecast(&p.trips, max(0, late-max(0, r.delay-p.shortest)))
	}
}

// widest returns the fastest of the paths that work, or nil if none has been measured.
func (p *paths) widest() (best *route) {
	working := p.working()
	for on := range noPath {
		if r := &p.routes[on]; working.Has(on) && r.measured && (best == nil || r.rate() > best.rate()) {
			best = r
		}
	}
	return best
}

// working returns the paths that may be given video: those that have not stalled, and a metered one only if there is no other.
func (p *paths) working() (set session.PathSet) {
	for on := range noPath {
		// A session that was a standby has no reports yet, but its Pings have shown which paths are dead.
		if r := &p.routes[on]; p.open.Has(on) && !r.stalled() && (r.measured || !p.silent.Has(on)) {
			set = set.With(on)
		}
	}
	if set&^p.metered != 0 {
		return set &^ p.metered
	}
	return set
}

func (p *paths) choose(now units.Instant, size units.Bytes) session.Path {
	for _, among := range [...]session.PathSet{p.working(), p.open} {
		if among != 0 {
			return p.quickest(now, size, among)
		}
	}
	return 0
}

// quickest returns the one of some paths on which a packet should arrive first.
func (p *paths) quickest(now units.Instant, size units.Bytes, among session.PathSet) session.Path {
	best, least := noPath, time.Duration(0)
	for on := range noPath {
		if !among.Has(on) {
			continue
		}
		if wait := p.routes[on].cost(now, size); best == noPath || wait < least {
			best, least = on, wait
		}
	}
	return best
}

// read takes a report, and returns false if it is about packets that were never sent.
func (p *paths) read(now, arrived units.Instant, report *wire.Report) bool {
	first := wire.Unwrap(p.trips.Head(), report.Base)
	if first < 0 || first+int64(len(report.Arrivals)) > p.trips.Head() {
		return false
	}
	var latest time.Duration
	for i, a := range report.Arrivals {
		if a.Received {
			latest = max(latest, a.At)
		}
		switch t := p.trips.At(first + int64(i)); {
		case t == nil || t.fate == received:
		case a.Received:
			t.fate, t.arrived = received, a.At
		default:
			t.fate = missing
		}
	}
	if latest == 0 {
		return true
	}
	// A long gap is more likely an outage than a receiver that reports so seldom.
	p.spacing += (min(max(arrived.Sub(p.reported), 0), 2*p.spacing+firstSpacing) - p.spacing) / 16
	if back := time.Duration(arrived) - latest; p.reported == 0 {
		p.back = back
	} else {
		p.back = min(back, p.back+arrived.Sub(p.reported)/backCreep)
	}
	p.reported, p.forecastAt = arrived, 0

	var known *route
	for i := range p.routes {
		r := &p.routes[i]
		if r.learn(now, arrived, &p.trips); r.measured && (known == nil || r.delay < known.delay) {
			known, p.shortest = r, r.delay
		}
	}
	for i := range p.routes {
		r := &p.routes[i]
		if !r.measured && known != nil {
			r.delay = known.delay + stalledAfter
		}
		r.silent = min(max(r.silent, units.Instant(latest-r.delay)), arrived)
	}
	return true
}

// settle tells a Ledger of the packets up to the first that is still awaited, and appends its samples.
func (p *paths) settle(ledger *path.Ledger, samples []path.Sample) []path.Sample {
	run := &p.inOrder
	run.Base, run.Arrivals = uint16(p.told), run.Arrivals[:0]
	for t := p.trips.At(p.told); t != nil && (t.abandoned || t.passed && !p.mayRescue(t)); t = p.trips.At(p.told) {
		p.told++
		switch {
		case t.abandoned, t.fate == unreported: // as if its report had been lost
			if len(run.Arrivals) > 0 {
				samples, _ = ledger.Settle(samples, run)
			}
			run.Base, run.Arrivals = uint16(p.told), run.Arrivals[:0]
			samples, _ = ledger.Settle(samples, run)
		case t.fate == received:
			p.newest = max(p.newest, min(t.sent.Add(p.queue(t)), p.reported))
			run.Arrivals = append(run.Arrivals, wire.Arrival{Received: true, At: time.Duration(p.newest)})
		default:
			run.Arrivals = append(run.Arrivals, wire.Arrival{})
		}
	}
	samples, _ = ledger.Settle(samples, run)
	for p.trips.Tail() < p.told && p.trips.Oldest().passed {
		p.trips.Pop()
	}
	return samples
}

// sum returns what the paths carry together, or nothing unless the rate of one varies.
func (p *paths) sum(now units.Instant) (sum path.Sum) {
	p.forecast(now)
	var best path.Sum
	varies, counted := false, p.open&^p.metered|p.working()
	for on := range noPath {
		r := &p.routes[on]
		varies = varies || counted.Has(on) && r.frames.Varies()
		if e := r.frames.Rates(); counted.Has(on) && r.overdue < deadAfter {
			sum.Dependable, sum.Mean, sum.Recent = sum.Dependable+e.Dependable, sum.Mean+e.Mean, sum.Recent+e.Recent
			best.Dependable, best.Mean, best.Recent = max(best.Dependable, e.Dependable), max(best.Mean, e.Mean), max(best.Recent, e.Recent)
		}
	}
	if !varies {
		return path.Sum{}
	}
	weigh := func(best, all units.Bitrate) units.Bitrate {
		return best.Times(bestShare) + (all - best).Times(otherShare)
	}
	return path.Sum{
		Dependable: weigh(best.Dependable, sum.Dependable),
		Mean:       weigh(best.Mean, sum.Mean),
		Recent:     weigh(best.Recent, sum.Recent),
	}
}

// Settle appends to samples what is news in a report that arrived then. It returns false for one about packets that were never sent.
func (l *Link) Settle(now, arrived units.Instant, samples []path.Sample, report *wire.Report) ([]path.Sample, bool) {
	p := l.paths
	if p == nil {
		return l.Ledger.Settle(samples, report)
	}
	if !p.read(now, arrived, report) {
		return samples, false
	}
	l.Gauge.Sum = p.sum(now)
	p.varies = l.Gauge.Sum.Mean != 0
	if r := p.widest(); r != nil { // the gauge would take minutes to give up a dead path's round trip
		l.Gauge.RTT = max(l.Gauge.RTT, min(r.delay+p.back, time.Second))
	}
	return p.settle(&l.Ledger, samples), true
}
