package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// shallowestPolicer tells its bucket from a queue of a packet or two.
const shallowestPolicer = 25 * time.Millisecond

// thin is the rate under which that is no more than two packets.
const thin = 960 * units.Kbps

// weighBusyEnd takes the rate at which the link served a cluster that it could not keep up with,
// and learns what kind of limit that is.
func (b *Bounds) weighBusyEnd(now units.Instant, served units.Bitrate, stderr float64, g *path.Gauge) {
	e := &b.known
	b.slowedTo(now, served, stderr)
	switch e.Bucket, e.Searched = b.bucket(served, stderr), served; {
	case !b.drops(g):
		e.Limiter, e.Bucket = Queue, min(e.Bucket, served.In(deepestShaper)) // more is a radio's own unevenness
		b.doubtQueue(now, g)
		return
	case e.Bucket > served.In(shallowestPolicer):
		// Its bucket may not have been full, and outlasts a change of rate.
		e.Limiter, e.Bucket = Policer, max(e.Bucket, b.fastest(served).In(deepestPolicer), b.keptThroughTrickle())
	default:
		if e.Limiter = Shallow; g.Noise >= lumpy && stderr > slight && served < thin {
			// Jitter hides a bucket of a few packets, so what passed ahead of a rough reading may have been one.
			// On a faster link that doubt would only call for search after search, each of which overflows it.
			e.Searched = served.Times(1 - significance*stderr)
		} else if filled := b.cluster.start.at.Sub(b.rested.at) < time.Second && b.video < served/2; filled && stderr > slight && b.before.Limiter == Shallow && !g.Ordered {
			// Twice no bucket has shown, though one had time to fill. None lies anywhere within a rough
			// reading, and more clusters fast enough to find one would only overflow before they had measured.
			e.Searched = max(served, e.High)
		}
	}
	b.prove(now, served.Times(1-significance*stderr))
}

// drops reports whether the link held the cluster back with no queue to speak of. It takes less to go on believing that.
func (b *Bounds) drops(g *path.Gauge) bool {
	c := &b.cluster
	queue := c.busy.queue/time.Duration(max(c.busy.arrived, 1)) - c.ahead
	if b.before.Limiter == Policer && queue < g.Margin()+2*c.noise {
		return true
	}
	return c.overflowing(g) && queue < 3*leastQueue+4*c.noise
}

// fastest returns the most that a policer which now serves that rate may once have been set to. If it
// has fallen, the most that was proved says little: probes stop at the top layer's edge.
func (b *Bounds) fastest(served units.Bitrate) units.Bitrate {
	if b.most > served.Times(moved) {
		return 2 * b.most
	}
	return max(served, b.most)
}

// bucket returns how much the link lets through ahead of its rate. It may not have
// been full this time, so what was seen before is given up by halves.
func (b *Bounds) bucket(served units.Bitrate, stderr float64) units.Bytes {
	const packet = 1500
	c, bucket, most := &b.cluster, b.before.Bucket, served.Times(1+stderr)
	if c.withheld && c.repaired {
		return bucket // a window that a loss has halved looks just like a bucket that has run out
	}
	ahead := max(c.aheadOf(most, c.start), c.aheadOf(most, b.rested))
	ahead -= packet + served.In(leastQueue+3*c.noise) // that much is in a plain queue before it shows
	// Traffic that begins in mid-cluster, as a standby's handshake does, looks just like a bucket running out.
	// One that is not there would come off every later proof, and keep a link near an edge a layer low.
	if wasFull := (served - b.video).In(c.idle) >= bucket; wasFull && b.before.Limiter == Queue && ahead < bucket/2 {
		bucket /= 2
	}
	if ahead > packet {
		bucket = max(bucket, ahead+packet)
	}
	return bucket
}
