package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/encoder"
)

const (
	// warmUp is left out: rate control settles, and a browser finds its uplink's capacity.
	warmUp = 15 * time.Second
	// poll is how often a publisher looks for requests that are due.
	poll = 2 * time.Millisecond
)

// patterns are runs of milliseconds between requests, played in random order:
// calm, a storm, and either side of the 300 ms in which Chromium hears none.
var patterns = [][]time.Duration{
	{9500}, {9500}, {5000}, {3000, 270}, {2000, 290}, {1500, 310}, {1000, 1000, 200}, {700, 340, 500, 500, 500, 500, 500},
}

// take is a recording in the making. It is safe for concurrent use.
type take struct {
	mu     sync.Mutex
	start  time.Time
	fourCC string
	random *rand.Rand
	layers [media.MaxLayers]struct {
		leaves   int // as in a track
		frames   []frame
		requests []time.Time
		due      time.Time
		gaps     []time.Duration // between the requests to come
	}
}

// frame is one frame as it left the encoder.
type frame struct {
	captured time.Duration // on the layer's own clock
	left     time.Time
	keyframe bool
	data     []byte
}

func newTake(start time.Time, seed uint64) *take {
	t := &take{start: start, fourCC: "VP80", random: rand.New(rand.NewPCG(seed, 0))}
	for l := range t.layers {
		t.layers[l].due = start.Add(time.Duration(t.random.Int64N(int64(time.Second))))
	}
	return t
}

func (t *take) add(layer int, f frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := &t.layers[layer]; f.left.After(t.start) && (f.keyframe || len(l.frames) > 0) {
		l.frames = append(l.frames, f)
	}
}

// ask makes the requests that are due.
func (t *take) ask(request func(layer int)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.layers {
		l, now := &t.layers[i], time.Now()
		if now.Before(l.due) {
			continue
		}
		request(i)
		if len(l.gaps) == 0 {
			for _, p := range t.random.Perm(len(patterns)) {
				l.gaps = append(l.gaps, patterns[p]...)
			}
		}
		l.requests, l.due, l.gaps = append(l.requests, now), now.Add(l.gaps[0]*time.Millisecond), l.gaps[1:]
	}
}

// recording returns what the take has seen, once the publisher has ended.
func (t *take) recording(ctx context.Context) (recording encoder.Recording, err error) {
	for i, l := range t.layers {
		if len(l.frames) == 0 {
			return nil, fmt.Errorf("layer %d never came; is this machine busy?", i)
		}
		still, err := stillness(ctx, t.fourCC, l.frames)
		if err != nil {
			return nil, fmt.Errorf("layer %d: %w", i, err)
		}
		track := encoder.Track{Rate: units.Bitrate(encode.Bitrates()[i]), Leaves: l.leaves, Requests: answers(l.requests, l.frames)}
		for n, f := range l.frames {
			if n > 0 {
				for range int(math.Round((f.captured-l.frames[n-1].captured).Seconds()*float64(track.FPS()))) - 1 {
					track.Frames = append(track.Frames, encoder.Frame{Still: still[n-1]})
				}
			}
			track.Frames = append(track.Frames, encoder.Frame{Size: units.Bytes(len(f.data)), Keyframe: f.keyframe, Still: still[n]})
		}
		recording = append(recording, track)
	}
	return recording, nil
}

// answers pairs each request with the keyframe that left before the next request, if one did.
func answers(requests []time.Time, frames []frame) (all []encoder.Request) {
	var heeded time.Time
	for i, at := range requests[:len(requests)-1] {
		request := encoder.Request{After: at.Sub(heeded), Ignored: true}
		first := slices.IndexFunc(frames, func(f frame) bool { return f.keyframe && f.left.After(at) })
		if first >= 0 && frames[first].left.Before(requests[i+1]) {
			request.Ignored, request.Delay, heeded = false, frames[first].left.Sub(at), at
		}
		if i > 0 {
			all = append(all, request)
		}
	}
	return all
}
