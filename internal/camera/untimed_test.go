package camera

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestASourceWithNoTimestampsIsShownAtItsOwnRate(t *testing.T) {
	t.Parallel()
	var link longLink
	near := freeAddress()
	i := inspect(t, source.Source{Name: "http://" + link.tcp(t, near)}, newDrone(), "-c:v mjpeg -pix_fmt yuvj420p -threads 1 -listen 1 -f mpjpeg http://"+near)
	defer i.judge()
	i.awaitPicture()
	link.set(time.Second)
	eventually(t, "a backlog still shows", func() bool { return i.delay().Backlog >= media.Deadline })
	link.set(0)
	i.awaitPicture()
}

// arrivals returns 4 s of pictures, each late by up to jitter.
func arrivals(rate float64, jitter time.Duration, luck *rand.Rand) (pictures []picture) {
	for n := 0.0; n < 4*rate; n++ {
		late := time.Duration(luck.Float64() * luck.Float64() * float64(jitter))
		pictures = append(pictures, picture{arrived: time.Unix(0, int64(n/rate*1e9)).Add(late)})
	}
	return pictures
}

func TestOnlyAUsualRateIsTakenForACameras(t *testing.T) {
	for seed := range uint64(20) {
		for rate, want := range map[float64]float64{30: 30, 29.97: 30, 25: 25, 24: 24, 15: 15, 10: 10, 13.3: 0, 29.5: 0, 14.8: 0} {
			if got, ok := usualRate(arrivals(rate, 20*time.Millisecond, rand.New(rand.NewPCG(seed, 0)))); ok != (want > 0) || ok && got != want {
				t.Errorf("seed %d: %v a second is taken for %v (%v)", seed, rate, got, ok)
			}
		}
	}
}

var takeOff = time.Unix(1e9, 0)

// virtualAgent dates pictures in virtual time.
type virtualAgent struct{ dater }

// countedSource returns one whose source has no timestamps, and is counted at a rate.
func countedSource(src source.Source, rate float64) *virtualAgent {
	a, decoder := &virtualAgent{dater{Config: Config{Source: src, Log: slog.New(slog.DiscardHandler)}}}, &decoder{tap: new(tap.Tap), source: input{Feed: source.Feed{Source: src}}}
	decoder.Untimed.Store(true)
	decoder.counter.countAt(rate)
	a.source, a.interval = decoder, decoder.counter.interval
	a.reconnect(takeOff)
	return a
}

func (a *virtualAgent) take(p picture) (sent bool, err error) {
	a.source.counter.restamp(&p)
	sent = a.date(&p) && !a.delay().Late() && p.arrived.Sub(p.captured) < media.Deadline
	return sent, errors.Join(a.review(p.arrived, 0), a.reviewCount(p.arrived))
}

func TestASourceWithNoTimestampsNeedNotKeepAUsualRate(t *testing.T) {
	t.Run("at a rate of its own", func(t *testing.T) {
		t.Parallel()
		near := freeAddress()
		i := inspect(t, source.Source{Name: "http://" + near}, newDrone(), // 13.3 a second, and unevenly
			`-vf select=lt(mod(n\,9)\,4) -fps_mode passthrough -c:v mjpeg -pix_fmt yuvj420p -threads 1 -listen 1 -f mpjpeg http://`+near)
		defer i.judge()
		i.awaitPicture()
	})
	for rule, tc := range map[string]struct {
		step    func(n int) time.Duration // after 10 s at 30 a second
		mayLose time.Duration
	}{
		"it leaves a picture out every 3 s": {func(n int) time.Duration { return frameTime * time.Duration(1+n%90/89) }, 0},
		"it slows down":                     {func(int) time.Duration { return time.Second / 7 }, 3 * time.Second},
		"it speeds up":                      {func(int) time.Duration { return time.Second / 47 }, 8 * time.Second},
	} {
		agent := countedSource(source.Source{Name: "udp://:1234"}, 30)
		var lost time.Duration
		for n, at, step := 0, time.Duration(0), frameTime; at < 5*time.Minute; n, at = n+1, at+step {
			if sent, _ := agent.take(picture{arrived: takeOff.Add(at)}); at > 10*time.Second {
				if step = tc.step(n); !sent {
					lost += step
				}
			}
		}
		if lost > tc.mayLose {
			t.Errorf("%s: it is dark for %v", rule, lost)
		}
	}
}

func TestAStallOfASourceWithNoTimestampsIsNotShown(t *testing.T) {
	for rule, drains := range map[string]time.Duration{"one that drains is waited out": frameTime / 5, "one that stands is hung up on": 0} {
		agent := countedSource(source.Source{Name: "http://camera.example"}, 30)
		var err error
		var sent bool
		var queue time.Duration
		for n := time.Duration(0); n < 1500 && err == nil; n++ {
			if queue = max(0, queue-drains); n == 300 {
				queue = 3 * time.Second
			}
			if sent, err = agent.take(picture{arrived: takeOff.Add(n*frameTime + queue)}); sent && queue > media.Deadline {
				t.Fatalf("%s: a picture was sent that was %v old", rule, queue)
			}
		}
		if sent != (drains > 0) || errors.Is(err, source.ErrRecount) != (drains == 0) {
			t.Errorf("%s: in the end a picture was sent: %v, and %v", rule, sent, err)
		}
	}
}

// The link's delay wanders by 150 ms for 8 s, and is then calm.
func TestARateThatARoughLinkHidIsFoundOnceItIsCalm(t *testing.T) {
	for rate, want := range map[float64]bool{30: true, 15: true, assumedRate: false, 13.3: false} {
		var r recount
		var found time.Duration
		for n := 0.0; n < 30*rate && found == 0; n++ {
			at := n / rate
			at += 0.075 * (1 - math.Cos(min(at, 8)*math.Pi/2))
			if r.found(time.Unix(1, int64(at*1e9))) {
				found = time.Duration(at * 1e9)
			}
		}
		if (found > 0) != want || want && found < 18*time.Second {
			t.Errorf("%v a second is found after %v", rate, found)
		}
	}
}
