package encoder

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

// figures describe one scene of a track. Sizes are in frames of the rate that the encoder was set to.
type figures struct {
	rate        float64
	spread      float64 // of frames that are not keyframes, over their mean
	correlation float64 // of such a frame with the one before
	keyframe    float64 // the median
	following   float64 // the four frames after a keyframe, together
	burst       float64 // the most in any 400 ms
	skipped     float64 // a percentage
}

func (f figures) String() string {
	return fmt.Sprintf("%.2f | %.2f | %5.2f | %4.1f | %4.1f | %4.1f | %.1f%%", f.rate, f.spread, f.correlation, f.keyframe, f.following, f.burst, f.skipped)
}

func measure(t Track, still bool) figures {
	size := func(from, to int) (sum float64) {
		for _, f := range t.Frames[from:min(to, len(t.Frames))] {
			sum += float64(f.Size) * 8 * FPS / float64(t.Rate)
		}
		return sum
	}
	var all, keyframes, following, bursts, others, these, previous, skipped []float64
	for i, f := range t.Frames {
		if f.Still != still {
			continue
		}
		s := size(i, i+1)
		all, bursts = append(all, s), append(bursts, size(i, i+12))
		switch {
		case f.Keyframe:
			keyframes, following = append(keyframes, s), append(following, size(i+1, i+5))
		case s == 0:
			skipped = append(skipped, 0)
		case !t.Frames[i-1].Keyframe:
			these, previous = append(these, s), append(previous, size(i-1, i))
			fallthrough
		default:
			others = append(others, s)
		}
	}
	return figures{
		rate: mean(all), spread: math.Sqrt(covariance(others, others)) / mean(others),
		correlation: covariance(these, previous) / math.Sqrt(covariance(these, these)*covariance(previous, previous)),
		keyframe:    quantile(keyframes, 0.5), following: mean(following), burst: slices.Max(bursts),
		skipped: 100 * float64(len(skipped)) / float64(len(all)),
	}
}

func covariance(a, b []float64) (sum float64) {
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum/float64(len(a)) - mean(a)*mean(b)
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

func quantile[T float64 | time.Duration](values []T, q float64) T {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)))]
}

// imitate replays a model ten times through another track's scenes and keyframes.
func imitate(m *Model, other Track) Track {
	made := Track{Rate: other.Rate}
	for seed := range uint64(10) {
		replay := m.Replay(rand.New(rand.NewPCG(seed, 1)))
		for _, f := range other.Frames {
			f.Size = units.Bytes(math.Round(replay.Next(f.Still, f.Keyframe) * m.mean))
			made.Frames = append(made.Frames, f)
		}
	}
	return made
}

var heldOut = flag.String("recordings", "testdata", "a directory of other recordings, each named for its encoder")

// With -v, this prints the figures of journal/decisions/lab/real-encoders.md.
func TestAReplayIsLikeARecordingThatItWasNotMadeFrom(t *testing.T) {
	files := testkit.Must(filepath.Glob(filepath.Join(*heldOut, "*.txt")))
	if len(files) == 0 {
		t.Fatal("there are no recordings in", *heldOut)
	}
	for _, file := range files {
		name := Name(strings.TrimSuffix(filepath.Base(file), ".txt"))
		for layer, track := range testkit.Must(Parse(string(testkit.Must(os.ReadFile(file))))) {
			model, other := name.Model(track.Rate), newModel(track)
			report := func(alike bool, what string, want, got any) {
				if t.Logf("%s, layer %d, %s: recorded %v, replayed %v", name, layer, what, want, got); !alike {
					t.Error("those are too far apart")
				}
			}
			replayed := imitate(model, track)
			for scene, still := range []bool{false, true} {
				want, got := measure(track, still), measure(replayed, still)
				report(got.resemble(want), []string{"moving", "still"}[scene], want, got)
			}
			answers := func(m *Model) []time.Duration {
				return []time.Duration{quantile(m.delays, 0.5), quantile(m.delays, 0.95), m.deaf}
			}
			withinHalfAFrame := func(a, b time.Duration) bool { return (a - b).Abs() < time.Second/FPS/2 }
			report(slices.EqualFunc(answers(other), answers(model), withinHalfAFrame), "delay p50, p95 and deafness", answers(other), answers(model))
		}
	}
}

func (f figures) resemble(want figures) bool {
	within := func(share, got, want float64) bool { return math.Abs(got-want) <= share*want }
	return within(0.03, f.rate, want.rate) && within(0.2, f.spread, want.spread) && math.Abs(f.correlation-want.correlation) <= 0.15 &&
		within(0.2, f.keyframe, want.keyframe) && within(0.25, f.following, want.following) && within(0.2, f.burst, want.burst) &&
		math.Abs(f.skipped-want.skipped) <= 1
}

// A replay that keeps jumping to large keyframes, and never to the frames that
// pay for them, would run ahead of its rate as no rate control allows.
func TestAReplayKeepsToItsEncodersBufferHoweverOftenItMakesKeyframes(t *testing.T) {
	for name, layers := range models() {
		for layer, m := range layers {
			recorded, past := 0.0, m.settled(false)
			for _, f := range m.track.Frames {
				past.add(f)
				recorded = max(recorded, past.backlog)
			}
			allowed, leak := 1.5*recorded, 0.0
			if name == "detail-libvpx" && m.track.Leaves > 0 { // these layers never refill their buffers, and only the agent holds them, by a bucket of a second
				allowed, leak = float64(m.track.FPS()), 0.02
			}
			for _, still := range []bool{false, true} {
				for _, period := range []int{FPS / 2, FPS, 2 * FPS, 10 * FPS} {
					replay, ahead, most := m.Replay(rand.New(rand.NewPCG(5, 5))), 0.0, 0.0
					for i := range 300 * FPS {
						before := replay.past.backlog
						replay.Next(still, i%period == 0)
						ahead = max(ahead+replay.past.backlog-before-leak, 0)
						most = max(most, ahead)
					}
					if most > allowed {
						t.Errorf("%s, layer %d, still %v, a keyframe in %d: %.0f frames ahead, and the recording at most %.0f", name, layer, still, period, most, recorded)
					}
				}
			}
		}
	}
}

func TestEveryRecordingHasEveryKindOfFrame(t *testing.T) {
	for name, layers := range models() {
		for layer, m := range layers {
			if len(m.entries) != 6 || len(m.delays) == 0 {
				t.Errorf("%s, layer %d: %d heeded requests and %d kinds of frame; want keyframes, onsets and others in both scenes", name, layer, len(m.delays), len(m.entries))
			}
		}
	}
}

func TestARecordingSurvivesItsText(t *testing.T) {
	const text = "layer 300000\nleaves 1\nheeded 500 41\nignored 270\nmoving k4810 912 0\nstill 88 97\n"
	if r, err := Parse("# a comment\n" + text); err != nil || r.String() != text {
		t.Errorf("got %q, %v", r, err)
	}
	for _, bad := range []string{"moving k1 2", text + "moving big", text + "heeded 1", text + "resting 1"} {
		if _, err := Parse(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
