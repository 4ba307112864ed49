package media

import (
	"cmp"
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Rung describes one layer to whoever chooses between them.
type Rung struct {
	Live bool `json:"live"` // it can be had
	// Resting says of a live layer that the camera is not sending it, since nobody wants it.
	Resting bool `json:"resting,omitempty"`
	// Withheld says of one that is not live that a link between two relays has no room for it.
	Withheld bool `json:"withheld,omitempty"`
	// Earlier says of a withheld one, across an edge's link, that it is an earlier link that has none.
	Earlier bool `json:"earlier,omitempty"`
	// Rate is the mean payload rate while the scene moves, and zero until measured.
	// A still scene leaves some of it Unused, but may take it all with the next frame.
	Rate     units.Bitrate `json:"rate"`
	Unused   units.Bitrate `json:"unused,omitempty"`
	Doubt    float32       `json:"doubt"`    // the standard error of Current, as a share of it
	Keyframe units.Bytes   `json:"keyframe"` // the size of a recent keyframe
	Interval time.Duration `json:"interval"` // from one frame to the next
	// Passed says that it is from an encoder which is not ours, whose keyframes may only just be on time.
	Passed bool `json:"passed,omitempty"`
	// Periodic says that keyframes come every second or two by themselves, and that asking for one costs the layer's viewers sharpness.
	Periodic bool `json:"periodic,omitempty"`
}

// Current returns what the layer takes at present. That is for judging what has
// been delivered; whatever is planned must have room for Rate.
func (r Rung) Current() units.Bitrate { return r.Rate - r.Unused }

// Risen is a growth in a Rate that no pace or proof has room for, so it is acted on at once.
const Risen = 1.25

// Ladder is a camera's rungs, from the base layer upward.
type Ladder [MaxLayers]Rung

// Highest returns the highest live layer up to limit, or else the lowest live one, or NoLayer.
func (ladder *Ladder) Highest(limit Layer) Layer {
	best := NoLayer
	for l := Base; l < MaxLayers; l++ {
		if ladder[l].Live && (l <= limit || best == NoLayer) {
			best = l
		}
	}
	return best
}

// Above returns the next live layer above l whose rate is known, or NoLayer.
func (ladder *Ladder) Above(l Layer) Layer {
	for l++; l < MaxLayers; l++ {
		if ladder[l].Live && ladder[l].Rate > 0 {
			return l
		}
	}
	return NoLayer
}

const (
	// stopped is the least silence after which a layer counts as ended.
	stopped = 500 * time.Millisecond
	// The band between "must be on this layer" and "must not" is 5% wide, so
	// the mean needs a long memory. The short one notices when it is stale.
	longMemory  = 60 * time.Second
	shortMemory = 2 * time.Second
	// changed is how many standard errors the two may differ by.
	changed = 4.5
	// A fall to under this share of a rate is a scene gone still. A smaller one is
	// the encoder's new rate, once it has lasted for settled.
	still, settled = 2.0 / 3, 10 * time.Second
	// A rise cannot wait for that. So many outsize frames in a row are a new rate.
	surgeFrames = 3
	// A rate that the layer has not come back to for busyMemory is taken to be given up.
	busyMemory = 10 * time.Minute
)

// Meter measures a layer's rate. It goes by timestamps, not arrivals, so the
// network's bursts and gaps do not move it. The zero Meter is ready to use.
//
// An encoder's output is a series of spells, each with a rate of its own. The
// meter averages over the present one, and remembers the busiest.
type Meter struct {
	heard units.Instant
	// rung is the last that was worked out, if nothing has come since. Each viewer asks at every report.
	rung  Rung
	known bool

	stamp      Timestamp   // of the frame being counted
	size       units.Bytes // of that frame so far
	isKeyframe bool
	keyframe   units.Bytes
	before     units.Bytes // the keyframe before, since a change may begin with one
	interval   time.Duration
	lasted     time.Duration // the last frame
	spread     float64       // variance of a delta frame's size, over the mean's square

	long, short meanRate // of the present spell
	surge       surge
	overshoot   overshoot
	busiest     spell
	declared    units.Bitrate
	clump       clump
	slowing     slowing
	pause       pause
}

// surge is the outsize frames that have just come. It goes by the smallest, since
// an encoder overshoots with the first frame of a movement.
type surge struct {
	frames   int
	smallest units.Bytes
}

// spell is a stretch of video at one rate.
type spell struct {
	rate     units.Bitrate
	least    units.Bitrate // what it surely reached, so that a brief spike does not outrank a long spell
	keyframe units.Bytes
	ended    units.Instant
}

// Declare says what rate the encoder is set to, which no measurement can tell
// before the scene has moved.
func (m *Meter) Declare(rate units.Bitrate) { m.declared, m.known = rate, false }

// Add counts size bytes of the frame stamped t. Frames come in order.
func (m *Meter) Add(now units.Instant, t Timestamp, size units.Bytes, keyframe bool) {
	if m.heard != 0 && now.Sub(m.heard) >= m.patience()/2 {
		m.pause = pause{m.heard, now}
	}
	if m.heard != 0 && t != m.stamp {
		m.step(t.Sub(m.stamp))
		if m.slowing.note(t.Sub(m.stamp), keyframe); m.slowing.pace >= max(stopped, 3*m.interval) {
			m.interval = m.slowing.pace
		}
		m.size = 0
	}
	m.heard, m.stamp, m.isKeyframe = now, t, keyframe
	m.size, m.known = m.size+size, false
}

// Rung returns the measurement so far.
func (m *Meter) Rung(now units.Instant) Rung {
	if !m.known {
		m.rung, m.known = m.measure(), true
	}
	m.rung.Live = m.heard != 0 && now.Sub(m.heard) < m.patience()
	return m.rung
}

// patience returns the silence after which the layer counts as ended.
func (m *Meter) patience() time.Duration { return max(stopped, 3*m.interval) }

func (m *Meter) measure() Rung {
	current, rate := m.long.rate(), m.busier(m.long).rate
	if current > rate.Times(still) && m.long.seconds >= settled.Seconds() {
		rate = current
	}
	if current > 0 {
		rate = max(rate, m.declared)
	}
	return Rung{
		Rate:     rate,
		Unused:   max(rate-current, 0),
		Doubt:    float32(m.doubt(m.long)),
		Keyframe: m.keyframe,
		Interval: m.interval,
	}
}

func (m *Meter) endFrame(lasted time.Duration) {
	paused := lasted > Slowest || lasted > 2*time.Second && m.lasted < time.Second
	if m.lasted = lasted; lasted <= 0 || paused {
		return
	}
	if m.interval == 0 {
		m.interval, m.spread = lasted, 0.25*0.25
	}
	// A long wait for the next frame is frames lost on the way here, unless it
	// keeps happening: then the interval grows to meet it.
	lost := lasted > m.interval*5/2 && m.overshoot.owed == 0 // or the encoder skips, to pay for that
	m.interval += (min(lasted, 3*m.interval) - m.interval) / 8
	if lost {
		return
	}
	if m.isKeyframe {
		m.keyframe, m.before = m.size, m.keyframe
		m.overshoot.frames, m.surge = sharpenFrames, surge{frames: surgeFrames - sharpenRun - 1}
	} else {
		m.weigh(lasted)
	}
	size := m.size
	if !m.isKeyframe {
		size = m.overshoot.spread(size, m.long.rate().In(lasted), m.keyframe)
	}
	m.long.add(size, lasted, longMemory)
	m.short.add(size, lasted, shortMemory)

	switch long, short := float64(m.long.rate()), float64(m.short.rate()); {
	case m.surge.frames == surgeFrames:
		m.beginSpell(meanRate{surgeFrames * float64(m.surge.smallest), surgeFrames * m.interval.Seconds()})
		m.surge, m.overshoot = surge{}, overshoot{}
	case math.Abs(short-long) > changed*m.doubt(m.short)*long,
		short < still*long: // such frames can be too uneven to pass that test
		m.beginSpell(meanRate{m.short.bytes / 2, m.short.seconds / 2})
	case m.turnedDown():
		m.busiest = spell{}
	}
}

// weigh compares a delta frame with the usual one.
func (m *Meter) weigh(lasted time.Duration) {
	mean := float64(m.long.rate().In(lasted))
	if mean == 0 {
		return
	}
	off := float64(m.size)/mean - 1
	if off > min(max(3*math.Sqrt(m.spread), 1), 2) {
		m.surge = surge{m.surge.frames + 1, min(m.size, cmp.Or(m.surge.smallest, m.size))}
	} else {
		m.surge = surge{}
	}
	off = min(off, 1)
	m.spread += (off*off - m.spread) / 256
}

// turnedDown reports whether keyframes have shrunk along with the rate. The encoder
// has then been given less, whereas a still scene's keyframes are as large as ever.
func (m *Meter) turnedDown() bool {
	if m.busiest.keyframe == 0 || m.long.seconds < 2*shortMemory.Seconds() {
		return false
	}
	keyframe, rate := float64(m.keyframe)/float64(m.busiest.keyframe), float64(m.long.rate())/float64(m.busiest.rate)
	return keyframe < min(1.2*rate, 0.9)
}

// beginSpell ends the present spell, and starts the next from what has been seen of it.
func (m *Meter) beginSpell(first meanRate) {
	past := m.long
	if past.seconds > 2*m.short.seconds { // its last frames belong to the next
		past = meanRate{past.bytes - m.short.bytes, past.seconds - m.short.seconds}
	}
	m.busiest = m.busier(past)
	m.long, m.short = first, first
}

// busier returns the busiest spell that is remembered, or the one that ends with r.
func (m *Meter) busier(r meanRate) spell {
	s := spell{rate: r.rate(), least: r.rate().Times(1 / (1 + 3*m.doubt(r))), keyframe: max(m.keyframe, m.before), ended: m.heard}
	if s.least < m.busiest.least && m.heard.Sub(m.busiest.ended) < busyMemory {
		return m.busiest
	}
	return s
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

func (r meanRate) rate() units.Bitrate {
	if r.seconds == 0 {
		return 0
	}
	return units.Bitrate(8 * r.bytes / r.seconds)
}
