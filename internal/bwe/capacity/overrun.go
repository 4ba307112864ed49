package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// Over TCP no report shows a loss, so a policer shows only in what the kernel sends again. Its bucket
// is empty at each loss, so between two that are close it has passed just its rate (Flach et al., SIGCOMM 2016).
// A radio's fades look the same, and then what is read is only the rate that was sent. So a reading must also stand up.

const (
	// Losses that are further apart than overrunGap are of different overruns: a bucket may have filled between them.
	overrunGap = time.Second
	// An overrun is a policer's once it has lasted firstOverrun, with losses in leastLossy reports. One that is known takes less.
	firstOverrun, laterOverrun, leastLossy = 2 * time.Second, 500 * time.Millisecond, 4
	// longestOverrun keeps the reading fresh.
	longestOverrun = 4 * time.Second
	// An empty bucket drops a good part of a window, where chance and a short queue take a packet at a time. So a report
	// with losses must have leastClumped in the mean. They must be policedShare of all, or clumpedShare if it has clumped.
	leastClumped, clumped      = 2, 2.5
	policedShare, clumpedShare = 0.04, 0.015
	// A policer that no overrun has borne out for policerLasts is forgotten. Probes have asked again by then.
	policerLasts = 25 * time.Second
	// No policer goes on dropping what is farUnder times slower than its rate, or lets farOver times that past its bucket.
	farUnder, farOver = 1.5, 1.18
	// Overruns that have proved wrong are not believed for distrustLasts. A policer may yet be set, so not for ever.
	distrustLasts = 5 * time.Minute
)

// overrun is a stretch in which TCP keeps losing packets.
type overrun struct {
	from, to      time.Duration // the arrivals that were newest at its first loss and at its last
	at            units.Instant // when the last was noticed
	delivered     units.Bytes   // before the first
	lost, packets int
	lossy         int // reports
}

// beyondChance reports whether something is dropping what goes over a rate.
func (o *overrun) beyondChance() bool {
	share := policedShare
	if float64(o.lost) >= clumped*float64(o.lossy) {
		share = clumpedShare
	}
	return o.lossy >= leastLossy && o.lost >= leastClumped*o.lossy && float64(o.lost) >= share*float64(o.packets)
}

// overruns is what they have shown of a connection.
type overruns struct {
	newest overrun
	resent int           // by the connection, as of the last report
	rate   units.Bitrate // the last reading
	read   units.Instant
	most   units.Bitrate // of the readings of this policer; timeouts let its bucket fill, and make others too low
	// distrusted is until when they show nothing.
	distrusted units.Instant
}

// policedTCP reports whether delays are those of TCP's repairs, behind a policer.
func (b *Bounds) policedTCP(g *path.Gauge) bool { return g.Ordered && b.known.Limiter == Policer }

// Policed returns the rate of a policer that TCP is running into, or zero.
func (b *Bounds) Policed(now units.Instant) units.Bitrate {
	if now.Sub(b.overruns.read) > overrunGap {
		return 0
	}
	return b.overruns.rate
}

// weighOverrun takes the samples of a report.
func (b *Bounds) weighOverrun(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if !g.Ordered || len(samples) == 0 || samples[len(samples)-1].Lost {
		return
	}
	all, o := &b.overruns, &b.overruns.newest
	if b.policedTCP(g) && now.Sub(all.read) > policerLasts {
		b.known.Limiter, b.known.Bucket, all.most = Unknown, 0, 0
	}
	lost, arrived := g.Resent-all.resent, samples[len(samples)-1].Arrived
	if all.resent, o.packets = g.Resent, o.packets+len(samples); lost <= 0 {
		return
	}
	if o.at == 0 || now.Sub(o.at) > overrunGap || o.to-o.from > longestOverrun {
		*o = overrun{from: arrived, to: arrived, at: now, delivered: b.delivered}
		return
	}
	o.to, o.at, o.lost, o.lossy = arrived, now, o.lost+lost, o.lossy+1
	span := o.to - o.from
	if span < laterOverrun || span < firstOverrun && !b.policedTCP(g) || !o.beyondChance() || now < all.distrusted {
		return
	}
	if rate := (b.delivered - o.delivered).Over(span); rate.Times(farUnder) > all.most {
		// A window of packets may have passed, or not, at either end.
		b.police(now, rate, min(float64(g.RTT)/float64(2*span), slight))
	} else if span >= firstOverrun {
		b.distrustOverruns(now)
	}
}

// distrustOverruns takes back a policer whose rate has moved with ours.
func (b *Bounds) distrustOverruns(now units.Instant) {
	e := &b.known
	e.Limiter, e.Bucket, e.Limited, e.HighAt = Unknown, 0, false, 0
	b.before = b.Estimate(now)
	b.overruns.rate, b.overruns.most, b.overruns.distrusted = 0, 0, now.Add(distrustLasts)
}

// police takes the rate that an overrun has shown, and its relative standard error.
func (b *Bounds) police(now units.Instant, rate units.Bitrate, stderr float64) {
	e := &b.known
	e.Limiter, e.Bucket, e.Searched = Policer, rate.In(deepestPolicer), rate
	b.limit(now, rate, stderr)
	e.Low, b.lowAt = rate.Times(1-confidence*stderr), now
	b.before, b.overruns.read, b.overruns.rate = b.Estimate(now), now, rate
	b.overruns.most = max(b.overruns.most, rate)
}

// weighPolicedTCP takes what a cluster got through beyond the bucket. Its delays say nothing.
func (b *Bounds) weighPolicedTCP(now units.Instant) {
	c, e := &b.cluster, &b.known
	took := (c.bytes - e.Bucket).Over(max(c.length(), Sawtooth))
	e.Searched = max(e.Searched, took)
	b.prove(now, took)
	if most := b.overruns.most; most != 0 && took > most.Times(farOver) {
		b.distrustOverruns(now)
	}
}
