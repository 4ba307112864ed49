package camera

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Our decoder holds two pictures of MPEG-TS, which is longer by night.
func TestACameraWhoseRateFollowsTheLightIsDatedTruly(t *testing.T) {
	src, start := &decoder{tap: new(tap.Tap), source: input{Feed: source.Feed{Source: source.Source{Name: "udp://:1234"}}}}, time.Unix(1e9, 0)
	d, pace := dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}, frameRate{rate: 8, least: 8}
	d.connect(src, time.Second/8, []picture{{arrived: start.Add(time.Second / 4)}})
	var taken time.Duration
	for phase, rate := range []time.Duration{8, 30, 8, 30, 8} {
		var p picture
		var ok bool
		for range 50 * rate {
			taken += time.Second / rate
			p = picture{stamp: taken, arrived: start.Add(taken + 2*time.Second/rate)}
			if ok = d.date(&p); pace.changed(p.stamp) {
				d.followRate(pace.rate)
			}
		}
		if over := start.Add(taken).Sub(p.captured); !ok || over < -10*time.Millisecond || over > 30*time.Millisecond {
			t.Errorf("in phase %d, dated: %v; its age is overstated by %v", phase, ok, over)
		}
	}
}

func TestAFileInSharedMemoryIsNoDevice(t *testing.T) {
	file, err := os.CreateTemp("/dev/shm", "flight")
	if err != nil {
		t.Skip("there is no /dev/shm")
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if args := (input{Feed: source.Feed{Source: source.Source{Name: file.Name()}}}).args(); !slices.Contains(args, "-stream_loop") {
		t.Errorf("it is read with %v", args)
	}
}

func TestACameraThatHasSlowedIsDatedTrulyAfterAnOutage(t *testing.T) {
	src, start := &decoder{tap: new(tap.Tap), source: input{Feed: source.Feed{Source: source.Source{Name: "udp://:1234"}}}}, time.Unix(1e9, 0)
	d := dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	var taken time.Duration
	film := func(rate, pictures time.Duration) (all []picture) {
		for range pictures {
			taken += time.Second / rate
			all = append(all, picture{stamp: taken, arrived: start.Add(taken + 2*time.Second/rate)})
		}
		return all
	}
	d.connect(src, time.Second/24, slices.Concat(film(24, 240), film(8, 120)))
	taken += 4 * time.Second
	d.connect(src, time.Second/8, film(8, leastSteps))
	var p picture
	var ok bool
	for _, p = range film(8, 80) {
		ok = d.date(&p)
	}
	if over := start.Add(taken).Sub(p.captured); !ok || over < -10*time.Millisecond || over > 30*time.Millisecond {
		t.Errorf("dated: %v; its age is overstated by %v", ok, over)
	}
}

func TestACameraThatHasSlowedIsDatedTrulyAfterItsSenderRestarts(t *testing.T) {
	src, start := &decoder{tap: new(tap.Tap), source: input{Feed: source.Feed{Source: source.Source{Name: "udp://:1234"}}}}, time.Unix(1e9, 0)
	d := dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.connect(src, time.Second/24, []picture{{arrived: start.Add(time.Second / 12)}})
	var taken, stamp time.Duration
	var p picture
	var ok bool
	for phase, rate := range []time.Duration{24, 8, 8} {
		if phase == 2 {
			stamp = 0
		}
		for range 15 * rate {
			taken, stamp = taken+time.Second/rate, stamp+time.Second/rate
			p = picture{stamp: stamp, arrived: start.Add(taken + 2*time.Second/rate)}
			ok = d.date(&p)
		}
	}
	if over := start.Add(taken).Sub(p.captured); !ok || over < -10*time.Millisecond || over > 30*time.Millisecond {
		t.Errorf("dated: %v; its age is overstated by %v", ok, over)
	}
}
