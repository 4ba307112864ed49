package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func (f *Feed) receiveReport(now, arrived units.Instant, packet []byte) {
	room := scratches.Get().(*scratch)
	defer scratches.Put(room)
	f.report.Arrivals = room.arrivals
	ok := f.report.Parse(packet) == nil
	room.arrivals = f.report.Arrivals
	if ok {
		f.link.carrier.read(now, &f.report)
		room.samples, ok = f.link.Settle(now, arrived, room.samples[:0], &f.report)
	}
	if !ok {
		f.link.Counts.BadReports++
		return
	}
	ln, samples := &f.link, room.samples
	ln.Counts.Reports++
	if !f.carriers.usedSubflows() { // the shell times only what goes on the first connection
		ln.discountLateness(samples)
	}
	ln.measure(now, arrived, samples)
	f.track.reported(now, arrived, samples)
	ln.carrier.learn(now, samples)
	ln.Pacer.Reported(samples)
	ln.policy.Report(now, samples, &ln.Gauge)
	f.plan.decision.Next = now
}

// measure takes what a report says of the link.
func (ln *link) measure(now, arrived units.Instant, samples []path.Sample) {
	g := &ln.Gauge
	if ln.lag.read(now, arrived) {
		for i := range samples {
			samples[i].Doubtful = true
		}
	}
	if ln.wayBack != nil {
		ln.watchConnection(now)
		ln.wayBack.Report(now, samples, g)
	}
	ln.silence.reported(now, now.Sub(g.Reported), samples)
	ln.hoarding.reported(now, now.Sub(g.Reported))
	g.Rebase(arrived, samples)
	g.PutOff = ln.quiet.putOff
	g.Take(now, arrived, samples)
	ln.quiet.reported(now, samples)
	ln.delivery.count(samples)
	ln.silence.returned(arrived.Sub(ln.Ledger.Acked()) - g.RTT - g.Queue)
}

// reported takes what a report says of the track's packets, once the link has been measured.
func (tr *track) reported(now, arrived units.Instant, samples []path.Sample) {
	g := &tr.link.Gauge
	tr.takeOpening(now, samples)
	tr.pacing.watchForCollapse(now, samples)
	tr.pacing.overflow.reported(now, samples, g.Received())
	tr.earlyDrop.reported(samples)
	tr.lookBack(now, tr.repairs.reported(samples))
	tr.protection.count(samples, g, now.Sub(arrived))
}
