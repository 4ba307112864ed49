package capacity

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Two packets are a pair if they left within paired. A frame's packets reach a relay about a millisecond apart.
	paired = 2500 * time.Microsecond
	// The time that a link spends on less than leastPaired is lost in the grain of the reports.
	leastPaired = 300
	// A reading takes leastPairs and shortestReading, and goes on until its relative standard error is under roughest.
	// One that is still rougher after longestReading is given up.
	leastPairs, roughest            = 20, 0.17
	shortestReading, longestReading = 200 * time.Millisecond, 3 * time.Second
	// A reading may be wrong by so many standard errors.
	pairErrors = 1.3
	// Other traffic is taken to slip in between a pair for up to this share of the time between the two.
	slipsIn = 0.5
	// A packet is lone if the one before had been gone for lull. Their delay is the mean of the last lonePackets.
	lull, lonePackets = 10 * time.Millisecond, 8
)

// pairs reads the bottleneck's own rate by packet pairs (Keshav, SIGCOMM 1991), and sends nothing for it.
//
// A packet that waits behind the one before comes out later by its own time on the link. So neither
// a policer, a longer route nor the length of other people's queue changes the reading, and jitter only blurs it.
type pairs struct {
	lone time.Duration // the delay of packets that have waited behind none of ours

	from  units.Instant
	count int
	apart time.Duration // how far the pairs left, in all
	service
	bytesSquared, product, secondsSquared float64
}

// reading is a link's rate, as pairs have shown it.
type reading struct {
	low, high units.Bitrate
	most      units.Bitrate // even if other traffic took some of the time
	lone      float64       // the delay of a lone packet, as a share of a pair's spacing
}

// add takes a packet and the one sent just before it, on a link with so much jitter. It returns a reading if that completes one.
func (p *pairs) add(s, before *path.Sample, noise time.Duration) (reading, bool) {
	apart := s.At.Sub(before.At)
	if apart > before.Queue+lull {
		p.lone += (s.Queue - p.lone) / lonePackets
	}
	waited := apart <= paired && before.Queue >= apart+backToBack
	if !waited || s.Size < leastPaired {
		return reading{}, false
	}
	if p.count == 0 || s.At.Sub(p.from) > longestReading {
		*p = pairs{lone: p.lone, from: s.At}
	}
	bytes, seconds := float64(s.Size), (apart + s.Queue - before.Queue).Seconds()
	p.count++
	p.apart += apart
	p.bytes += bytes
	p.seconds += seconds
	p.bytesSquared += bytes * bytes
	p.product += bytes * seconds
	p.secondsSquared += seconds * seconds
	if p.count < leastPairs || s.At.Sub(p.from) < shortestReading || p.seconds <= 0 {
		return reading{}, false
	}
	return p.read(noise)
}

// read ends the reading, unless it is still too rough.
func (p *pairs) read(noise time.Duration) (reading, bool) {
	perByte := p.seconds / p.bytes
	residual := p.secondsSquared - 2*perByte*p.product + perByte*perByte*p.bytesSquared
	// Jitter moves a frame's packets together, so their scatter does not show all of it.
	stderr := math.Sqrt(max(residual, 0)+noise.Seconds()*noise.Seconds()) / p.seconds
	if stderr > roughest {
		return reading{}, false
	}
	doubt, alone := math.Exp(pairErrors*stderr), service{p.bytes, p.seconds - slipsIn*p.apart.Seconds()}
	r := reading{low: p.rate().Times(1 / doubt), high: p.rate().Times(doubt), most: alone.rate().Times(doubt)}
	r.lone = min(1, p.lone.Seconds()*float64(p.count)/p.seconds)
	p.count = 0
	return r, true
}
