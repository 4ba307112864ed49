package check

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// The worst 1% is at least fewestWorst of the viewers with ranked time counted.
	fewestWorst = 5
	ranked      = 60 * time.Second
)

// Figures is how a set of viewers fared: all of a run's, or one group's.
type Figures struct {
	Viewers          int                `json:"viewers"`
	Promises         map[string]Tally   `json:"promises"`
	GoodPicture      GoodPicture        `json:"good_picture"`
	Frozen           Share              `json:"frozen"`
	LeftOut          map[string]float64 `json:"left_out"` // GoodPicture.Excluded, by Cause
	AllTime          AllTime            `json:"all_time"`
	Smoothness       Share              `json:"smoothness"`
	ChangesPerMinute float64            `json:"changes_per_minute"`
	MeanVideoKbps    float64            `json:"mean_video_kbps"`
	FirstFrame       Spread             `json:"first_frame_ms"`
	ToTarget         Spread             `json:"to_target_ms"`
	Failover         Spread             `json:"failover_ms"`
	Bystanders       Bystanders         `json:"bystanders"`
	Latency          Spread             `json:"latency_ms"`
	Bytes            Bytes              `json:"bytes"`
	Laggards         []Laggard          `json:"worst_viewers"`

	Sheet *Sheet `json:"-"`
}

// Share is a share of counted time, for the mean viewer and the worst 1%.
type Share struct {
	Mean  float64 `json:"mean"`
	Worst float64 `json:"worst_1pct"`
}

// GoodPicture is the share of counted time in which the picture was good.
type GoodPicture struct {
	Share
	// Excluded is the share of all watching that was not counted.
	Excluded float64 `json:"excluded"`
	// Ranked is how many viewers had 60 s counted. If none had, the worst are
	// taken from all who had any, so that a short run still says something.
	Ranked int `json:"ranked_viewers"`
}

// Spread sums up a set of times, in milliseconds.
type Spread struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Bytes is what crossed the wire as RTP, with all headers.
type Bytes struct {
	Video   units.Bytes `json:"video"`
	Padding units.Bytes `json:"padding"`
	Repair  units.Bytes `json:"repair"`
	// Sealed is any of those three, in a carrier that hides which.
	Sealed units.Bytes `json:"sealed,omitempty"`
	// Late is the part of Video and Repair spent on frames that were never delivered.
	Late units.Bytes `json:"late"`
	// Backbone and Uplink are by camera: for a group, those that it watched.
	Backbone units.Bytes `json:"backbone"`
	Uplink   units.Bytes `json:"uplink"`
	// BetweenRegions is the part of all those that went from one region to another.
	BetweenRegions units.Bytes `json:"between_regions"`
}

func (b *Bytes) add(other Bytes) {
	b.Video += other.Video
	b.Padding += other.Padding
	b.Repair += other.Repair
	b.Sealed += other.Sealed
	b.Late += other.Late
	b.Backbone += other.Backbone
	b.Uplink += other.Uplink
	b.BetweenRegions += other.BetweenRegions
}

func mean(xs []float64) float64 {
	var sum float64
	for _, x := range xs {
		sum += x
	}
	return ratio(sum, float64(len(xs)))
}

// rank returns the place, from 1, of the nearest-rank quantile q among n.
func rank(q float64, n int64) int64 { return int64(math.Ceil(q * float64(n))) }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func spreadOf(times []time.Duration) Spread {
	n := int64(len(times))
	if n == 0 {
		return Spread{}
	}
	slices.Sort(times)
	at := func(q float64) float64 { return milliseconds(times[rank(q, n)-1]) }
	return Spread{n, at(0.5), at(0.99), at(1)}
}

// histogram counts frames by age, rounded up to a millisecond.
type histogram struct {
	Counts [512]uint32 // the last is for all that are older
	Max    time.Duration
}

func (h *histogram) add(age time.Duration) {
	h.Counts[min(int(max(0, age+time.Millisecond-1).Milliseconds()), len(h.Counts)-1)]++
	h.Max = max(h.Max, age)
}

func (h *histogram) merge(other *histogram) {
	for i, n := range other.Counts {
		h.Counts[i] += n
	}
	h.Max = max(h.Max, other.Max)
}

func (h *histogram) spread() Spread {
	s := Spread{Max: milliseconds(h.Max)}
	for _, n := range h.Counts {
		s.Count += int64(n)
	}
	at := func(q float64) float64 {
		left := rank(q, s.Count)
		for ms, n := range h.Counts[:len(h.Counts)-1] {
			if left -= int64(n); left <= 0 {
				return min(float64(ms), s.Max)
			}
		}
		return s.Max
	}
	s.P50, s.P99 = at(0.5), at(0.99)
	return s
}
