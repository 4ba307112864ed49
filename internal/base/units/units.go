// Package units gives time, size and rate their own types, so that the
// compiler refuses to add bits to bytes.
package units

import (
	"math"
	"strconv"
	"time"
)

// Instant is a reading of one machine's monotonic clock, in nanoseconds.
// Instants from different machines are not comparable. Shells start their
// clocks well above zero, so the zero Instant can stand for "long ago".
type Instant int64

// Never is later than every real Instant: the deadline of an idle machine.
const Never = Instant(math.MaxInt64)

// Add returns the Instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns the time from u to t.
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }

// Bytes is a size.
type Bytes int64

// Over returns the rate of b bytes in d, or zero when d is not positive.
func (b Bytes) Over(d time.Duration) Bitrate {
	if d <= 0 {
		return 0
	}
	return Bitrate(float64(b) * 8 * float64(time.Second) / float64(d))
}

// Bitrate is a rate in bits a second.
type Bitrate int64

// Multiples of a Bitrate.
const (
	Kbps Bitrate = 1000
	Mbps         = 1000 * Kbps
	Gbps         = 1000 * Mbps
)

// Times returns r scaled by factor.
func (r Bitrate) Times(factor float64) Bitrate { return Bitrate(float64(r) * factor) }

// In returns what r carries in d.
func (r Bitrate) In(d time.Duration) Bytes {
	return Bytes(float64(r) * float64(d) / (8 * float64(time.Second)))
}

// TimeFor returns how long b bytes take at r, which must be positive.
func (r Bitrate) TimeFor(b Bytes) time.Duration {
	return time.Duration(float64(b) * 8 * float64(time.Second) / float64(r))
}

func (r Bitrate) String() string {
	unit, name := Kbps, "kbps"
	switch {
	case r >= Gbps:
		unit, name = Gbps, "Gbps"
	case r >= Mbps:
		unit, name = Mbps, "Mbps"
	}
	return strconv.FormatFloat(float64(r)/float64(unit), 'g', 4, 64) + name
}
