package encoder

import (
	"math"
	"math/rand/v2"
)

// Replay plays a track's frames in order for as long as they are of the kind
// that is called for. When the next is not, it goes on from the frame of that
// kind before which the encoder's state was most like its own. This is a
// nearest-neighbour bootstrap (Lall and Sharma, 1996): what follows a keyframe
// or the start of a movement is what really followed one.
type Replay struct {
	model  *Model
	random *rand.Rand
	next   int // in the track
	past   history
}

// Replay starts a replay, whose first frame should be a keyframe.
func (m *Model) Replay(random *rand.Rand) *Replay {
	return &Replay{model: m, random: random, next: len(m.track.Frames), past: m.settled(false)}
}

// Next returns the size of the next frame in mean frames, or zero if the encoder skips it.
func (r *Replay) Next(still, keyframe bool) float64 {
	frames := r.model.track.Frames
	if !r.past.begun {
		r.past.still = still
	}
	if r.next == len(frames) || frames[r.next].Still != still || frames[r.next].Keyframe != keyframe {
		r.next = r.nearest(r.past.kind(still, keyframe), r.past.state(still))
	}
	f := frames[r.next]
	r.next++
	r.past.add(f)
	return float64(f.Size) / r.model.mean
}

// latitude is the most that chance adds to a distance, so that the same
// state does not always lead to the same frames.
const latitude = 0.5

func (r *Replay) nearest(k kind, to state) (frame int) {
	least := math.Inf(1)
	for _, e := range r.model.entries[k] {
		if d := e.state.distance(to); d < least {
			if d += latitude * r.random.Float64(); d < least {
				least, frame = d, e.frame
			}
		}
	}
	return frame
}

// kind is what a frame must match exactly.
type kind struct {
	still, keyframe bool
	onset           bool // the first since the scene changed, unless it is a keyframe
}

// entry is a place in a track, and the encoder's state just before it.
type entry struct {
	frame int
	state state
}

// state is what can be seen of a rate control's state: the logarithms of its
// frames since a keyframe and since the scene changed, its recent rate and its backlog.
type state [4]float64

func (s state) distance(to state) (sum float64) {
	for i := range s {
		sum += math.Abs(s[i] - to[i])
	}
	return sum
}

// memory is the frames after which a keyframe or a change of scene has no more effect.
const memory = 5 * FPS

// history follows a run of frames, recorded or replayed.
type history struct {
	begun, still               bool
	sinceKeyframe, sinceChange int
	nominal                    float64 // bytes a frame
	recent                     float64 // the rate over about a second, as a share of the nominal
	backlog                    float64 // the frames' worth that would wait at a link of the nominal rate
}

func (m *Model) settled(still bool) history {
	return history{still: still, sinceKeyframe: memory, sinceChange: memory, nominal: float64(m.track.Rate) / 8 / float64(m.track.FPS()), recent: 1}
}

func (h *history) kind(still, keyframe bool) kind {
	return kind{still, keyframe, still != h.still && !keyframe}
}

func (h *history) state(still bool) state {
	// A quarter more rate, or four frames more backlog, count as much as a time that is e times as long.
	const rateWeight, backlogWeight = 4, 0.25
	sinceChange := h.sinceChange
	if still != h.still {
		sinceChange = 0
	}
	return state{math.Log1p(float64(h.sinceKeyframe)), math.Log1p(float64(sinceChange)), rateWeight * h.recent, backlogWeight * h.backlog}
}

func (h *history) add(f Frame) {
	if f.Keyframe {
		h.sinceKeyframe = 0
	}
	if f.Still != h.still {
		h.sinceChange = 0
	}
	h.begun, h.still = true, f.Still
	h.sinceKeyframe, h.sinceChange = min(h.sinceKeyframe+1, memory), min(h.sinceChange+1, memory)
	h.recent += (float64(f.Size)/h.nominal - h.recent) / FPS
	h.backlog = max(h.backlog+float64(f.Size)/h.nominal-1, 0)
}
