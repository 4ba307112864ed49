package capacity

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// radio serves frames of five packets, each reported by itself.
type radio struct {
	Frames
	gauge     path.Gauge
	now, free units.Instant
	rate      units.Bitrate
	stall     time.Duration // once a second
	jitter    time.Duration // the most
	route     time.Duration
	fair      bool // the first packet of a frame passes at once
}

func newRadio(rate units.Bitrate, stall time.Duration) *radio {
	return &radio{gauge: path.NewGauge(), now: units.Instant(time.Hour), rate: rate, stall: stall}
}

func (r *radio) run(seconds int) {
	random := rand.New(rand.NewPCG(1, 1))
	for frame := range 30 * seconds {
		r.now = r.now.Add(time.Second / 30)
		if r.free = max(r.free, r.now); frame%30 == 29 {
			r.free = r.free.Add(r.stall)
		}
		samples, late := make([]path.Sample, 5), r.route+time.Duration(random.Int64N(int64(r.jitter)+1))
		for i := range samples {
			if i > 0 || !r.fair {
				r.free = r.free.Add(r.rate.TimeFor(1000))
			}
			samples[i] = path.Sample{Sent: path.Sent{At: r.now, Size: 1000}, Arrived: time.Duration(r.free) + late}
		}
		r.gauge.Take(r.free, r.free, samples)
		r.Observe(r.free, samples, &r.gauge, r.rate)
	}
}

func TestFramesShowTheLinksRate(t *testing.T) {
	const rate = 6 * units.Mbps
	for despite, change := range map[string]func(*radio){
		"nothing":                func(*radio) {},
		"jitter":                 func(r *radio) { r.jitter = 15 * time.Millisecond },
		"a longer route":         func(r *radio) { r.route = 50 * time.Millisecond },
		"an outage":              func(r *radio) { r.free = r.free.Add(5 * time.Second) },
		"a new receiver's clock": func(r *radio) { r.gauge, r.route = path.NewGauge(), -time.Minute },
	} {
		r := newRadio(rate/2, 0)
		r.run(5)
		r.rate = rate
		change(r)
		r.run(25)
		if got := r.Estimate().Likely; got < rate.Times(0.85) || got > rate.Times(1.15) {
			t.Errorf("despite %s: %v, want about %v", despite, got, rate)
		}
	}
}

func TestOnlyALinkThatKeepsStallingVaries(t *testing.T) {
	const stall = 150 * time.Millisecond
	for _, tc := range []struct {
		link string
		does func(*radio)
		want bool
	}{
		{"stalls twice", func(r *radio) { r.stall = stall; r.run(2) }, true},
		{"stalls once", func(r *radio) { r.stall = stall; r.run(1) }, false},
		{"has long been calm", func(r *radio) { r.stall = stall; r.run(60); r.stall = 0; r.run(125) }, false},
		{"jitters", func(r *radio) { r.jitter = 25 * time.Millisecond; r.run(60) }, false},
		{"falls", func(r *radio) { r.rate = 100 * units.Kbps; r.run(2) }, false},
		{"is TCP's", func(r *radio) { r.gauge.TCP, r.stall = true, stall; r.run(10) }, false},
	} {
		r := newRadio(6*units.Mbps, 0)
		r.run(2)
		if tc.does(r); r.Varies() != tc.want {
			t.Errorf("a link that %s: varies = %v, want %v", tc.link, r.Varies(), tc.want)
		}
	}
}
