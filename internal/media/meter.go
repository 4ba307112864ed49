package media

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// Rung describes one layer to whoever chooses between them.
type Rung struct {
	Live     bool          `json:"live"`     // the camera is sending it
	Rate     units.Bitrate `json:"rate"`     // mean payload rate; zero until measured
	Doubt    float32       `json:"doubt"`    // the standard error of Rate, as a share of it
	Keyframe units.Bytes   `json:"keyframe"` // the size of a recent keyframe
	Interval time.Duration `json:"interval"` // from one frame to the next
}

// Ladder is a camera's rungs, from the base layer upward.
type Ladder [MaxLayers]Rung

const (
	// stopped is the least silence after which a layer counts as ended.
	stopped = 500 * time.Millisecond
	// The band between "must be on this layer" and "must not" is 5% wide, so
	// the mean needs a long memory. The short one notices when it is stale.
	longMemory  = 60 * time.Second
	shortMemory = 2 * time.Second
	// changed is how many standard errors the two may differ by.
	changed = 4.5
)

// Meter measures a layer's rate. It goes by timestamps, not arrivals, so the
// network's bursts and gaps do not move it. The zero Meter is ready to use.
type Meter struct {
	heard       units.Instant
	stamp       Timestamp   // of the frame being counted
	size        units.Bytes // of that frame so far
	isKeyframe  bool
	keyframe    units.Bytes
	interval    time.Duration
	long, short meanRate
	spread      float64 // variance of a delta frame's size, over the mean's square
}

// Add counts size bytes of the frame stamped t. Frames come in order.
func (m *Meter) Add(now units.Instant, t Timestamp, size units.Bytes, keyframe bool) {
	if m.heard != 0 && t != m.stamp {
		m.endFrame(t.Sub(m.stamp))
		m.size = 0
	}
	m.heard, m.stamp, m.isKeyframe = now, t, keyframe
	m.size += size
}

// Rung returns the measurement so far.
func (m *Meter) Rung(now units.Instant) Rung {
	return Rung{
		Live:     m.heard != 0 && now.Sub(m.heard) < max(stopped, 3*m.interval),
		Rate:     m.long.rate(),
		Doubt:    float32(m.doubt(m.long)),
		Keyframe: m.keyframe,
		Interval: m.interval,
	}
}

func (m *Meter) endFrame(lasted time.Duration) {
	if lasted <= 0 || lasted > 2*time.Second {
		return
	}
	if m.interval == 0 {
		m.interval, m.spread = lasted, 0.25*0.25
	}
	// A long wait for the next frame is frames lost on the way here, unless it
	// keeps happening: then the interval grows to meet it.
	lost := lasted > m.interval*5/2
	m.interval += (min(lasted, 3*m.interval) - m.interval) / 8
	if lost {
		return
	}
	if m.isKeyframe {
		m.keyframe = m.size
	} else if mean := float64(m.long.rate().In(lasted)); mean > 0 {
		off := min(float64(m.size)/mean-1, 1)
		m.spread += (off*off - m.spread) / 256
	}
	m.long.add(m.size, lasted, longMemory)
	m.short.add(m.size, lasted, shortMemory)
	if long := float64(m.long.rate()); math.Abs(float64(m.short.rate())-long) > changed*m.doubt(m.short)*long {
		m.short.halve()
		m.long = m.short
	}
}

// doubt allows for the spread of frame sizes, and for one keyframe that the
// encoder has not yet paid back with smaller frames.
func (m *Meter) doubt(r meanRate) float64 {
	if r.bytes == 0 {
		return 1
	}
	frames := r.seconds / m.interval.Seconds()
	return min(1, math.Sqrt(m.spread/frames)+float64(m.keyframe)/r.bytes/3)
}

// meanRate is a mean over all time at first, and over about its memory later.
type meanRate struct{ bytes, seconds float64 }

func (r *meanRate) add(size units.Bytes, lasted, memory time.Duration) {
	r.bytes += float64(size)
	r.seconds += lasted.Seconds()
	if kept := memory.Seconds() / r.seconds; kept < 1 {
		r.bytes, r.seconds = r.bytes*kept, r.seconds*kept
	}
}

func (r *meanRate) halve() { r.bytes, r.seconds = r.bytes/2, r.seconds/2 }

func (r meanRate) rate() units.Bitrate {
	if r.seconds == 0 {
		return 0
	}
	return units.Bitrate(8 * r.bytes / r.seconds)
}
