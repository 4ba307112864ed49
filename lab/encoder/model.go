package encoder

import (
	"cmp"
	"embed"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Name is an encoder and its settings.
type Name string

// Names lists what has been recorded. The agent's settings are those of
// steadycast camera, and the others those of a stock publisher. Those for detail are the
// agent's with its default layers. The rest have small pictures, and keep every one.
var Names = []Name{"x264", "libvpx", "chromium", "agent-x264", "agent-libvpx", "detail-x264", "detail-libvpx"}

//go:embed recordings
var recordings embed.FS

var models = sync.OnceValue(func() map[Name][]*Model {
	all := map[Name][]*Model{}
	for _, name := range Names {
		text, _ := recordings.ReadFile("recordings/" + string(name) + ".txt")
		recording, err := Parse(string(text))
		if err != nil || len(recording) == 0 {
			panic(fmt.Sprintf("encoder: record %s again: %v", name, err))
		}
		for _, track := range recording {
			all[name] = append(all[name], newModel(track))
		}
	}
	return all
})

// Model returns the recorded layer whose rate is nearest to the one given. The name must be one of Names.
func (n Name) Model(rate units.Bitrate) *Model {
	apart := func(m *Model) float64 { return math.Abs(math.Log(float64(m.track.Rate) / float64(rate))) }
	return slices.MinFunc(models()[n], func(a, b *Model) int { return cmp.Compare(apart(a), apart(b)) })
}

// Model is a track made ready for replay. It is never written to, so cameras share it.
type Model struct {
	track Track
	// mean is the size of a frame, keyframes included, while the scene moves and nobody asks for one.
	mean    float64
	entries map[kind][]entry
	delays  []time.Duration
	deaf    time.Duration // the longest after a heeded request that another was ignored
}

func newModel(t Track) *Model {
	m := &Model{track: t, mean: 1, entries: map[kind][]entry{}}
	past := m.settled(t.Frames[0].Still)
	for i, f := range t.Frames {
		k := past.kind(f.Still, f.Keyframe)
		m.entries[k] = append(m.entries[k], entry{i, past.state(f.Still)})
		past.add(f)
	}
	for _, q := range t.Requests {
		if q.Ignored {
			m.deaf = max(m.deaf, q.After)
		} else {
			m.delays = append(m.delays, q.Delay)
		}
	}
	// Encoders miss the rate that they are set to, Chromium's by a quarter, and
	// a scenario's rates are what is really sent. So the mean is measured.
	period, frames := 10*t.FPS(), 600*t.FPS()
	replay, sum := m.Replay(rand.New(rand.NewPCG(0, 0))), 0.0
	for i := range frames {
		sum += replay.Next(false, i%period == 0)
	}
	m.mean = sum / float64(frames)
	return m
}

// Stride returns how many pictures go to each of its frames.
func (m *Model) Stride() float64 { return float64(m.track.Leaves + 1) }

// KeyframeRatio returns the median keyframe of a scene, in the mean frames of a layer that has every picture.
func (m *Model) KeyframeRatio(still bool) float64 {
	var sizes []units.Bytes
	for _, e := range m.entries[kind{still: still, keyframe: true}] {
		sizes = append(sizes, m.track.Frames[e.frame].Size)
	}
	slices.Sort(sizes)
	return float64(sizes[len(sizes)/2]) / m.mean * m.Stride()
}

// Answer returns how long a keyframe takes to come, if a request that long
// after the last heeded one is heeded at all.
func (m *Model) Answer(after time.Duration, random *rand.Rand) (delay time.Duration, heeded bool) {
	if after < m.deaf {
		return 0, false
	}
	return m.delays[random.IntN(len(m.delays))], true
}
