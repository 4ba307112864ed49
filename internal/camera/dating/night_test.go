package dating

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Our decoder holds two pictures of MPEG-TS, which is longer by night.
func TestACameraWhoseRateFollowsTheLightIsDatedTruly(t *testing.T) {
	src, start := &decode.Decoder{Link: new(tap.Tap), Input: decode.Input{Feed: source.Feed{Source: source.Source{Name: "udp://:1234"}}}}, time.Unix(1e9, 0)
	d, pace := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}, encode.FrameRate{Rate: 8, Least: 8}
	d.Connect(src, time.Second/8, []decode.Picture{{Arrived: start.Add(time.Second / 4)}})
	var taken time.Duration
	for phase, rate := range []time.Duration{8, 30, 8, 30, 8} {
		var p decode.Picture
		var ok bool
		for range 50 * rate {
			taken += time.Second / rate
			p = decode.Picture{Stamp: taken, Arrived: start.Add(taken + 2*time.Second/rate)}
			if ok = d.Date(&p); pace.Changed(p.Stamp) {
				d.followRate(pace.Rate)
			}
		}
		if over := start.Add(taken).Sub(p.Captured); !ok || over < -10*time.Millisecond || over > 30*time.Millisecond {
			t.Errorf("in phase %d, dated: %v; its age is overstated by %v", phase, ok, over)
		}
	}
}

func TestACameraThatHasSlowedIsDatedTrulyAfterAnOutage(t *testing.T) {
	src, start := &decode.Decoder{Link: new(tap.Tap), Input: decode.Input{Feed: source.Feed{Source: source.Source{Name: "udp://:1234"}}}}, time.Unix(1e9, 0)
	d := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	var taken time.Duration
	film := func(rate, pictures time.Duration) (all []decode.Picture) {
		for range pictures {
			taken += time.Second / rate
			all = append(all, decode.Picture{Stamp: taken, Arrived: start.Add(taken + 2*time.Second/rate)})
		}
		return all
	}
	d.Connect(src, time.Second/24, slices.Concat(film(24, 240), film(8, 120)))
	taken += 4 * time.Second
	d.Connect(src, time.Second/8, film(8, decode.LeastSteps))
	var p decode.Picture
	var ok bool
	for _, p = range film(8, 80) {
		ok = d.Date(&p)
	}
	if over := start.Add(taken).Sub(p.Captured); !ok || over < -10*time.Millisecond || over > 30*time.Millisecond {
		t.Errorf("dated: %v; its age is overstated by %v", ok, over)
	}
}

func TestACameraThatHasSlowedIsDatedTrulyAfterItsSenderRestarts(t *testing.T) {
	src, start := &decode.Decoder{Link: new(tap.Tap), Input: decode.Input{Feed: source.Feed{Source: source.Source{Name: "udp://:1234"}}}}, time.Unix(1e9, 0)
	d := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(src, time.Second/24, []decode.Picture{{Arrived: start.Add(time.Second / 12)}})
	var taken, stamp time.Duration
	var p decode.Picture
	var ok bool
	for phase, rate := range []time.Duration{24, 8, 8} {
		if phase == 2 {
			stamp = 0
		}
		for range 15 * rate {
			taken, stamp = taken+time.Second/rate, stamp+time.Second/rate
			p = decode.Picture{Stamp: stamp, Arrived: start.Add(taken + 2*time.Second/rate)}
			ok = d.Date(&p)
		}
	}
	if over := start.Add(taken).Sub(p.Captured); !ok || over < -10*time.Millisecond || over > 30*time.Millisecond {
		t.Errorf("dated: %v; its age is overstated by %v", ok, over)
	}
}
