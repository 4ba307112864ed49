// Package encoder has recordings of what real encoders made of a scene that
// moves and rests in turn, and replays them with keyframes at any moment.
// The command in recorder makes them, and journal/decisions/lab/real-encoders.md has the
// replay's figures beside the encoders' own.
package encoder

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// FPS is the camera's frame rate in every recording.
const FPS = 30

// Recording is one encoder's layers, from the lowest.
type Recording []Track

// Track is one layer of a recording.
type Track struct {
	Rate     units.Bitrate // that the encoder was set to
	Leaves   int           // how many pictures it leaves out by design, after each that it keeps
	Frames   []Frame       // one for each picture that it keeps; the first is a keyframe
	Requests []Request
}

// FPS returns how many pictures it keeps each second.
func (t Track) FPS() int { return FPS / (t.Leaves + 1) }

// Frame is what became of one picture.
type Frame struct {
	Size     units.Bytes // zero if the encoder skipped it
	Keyframe bool
	Still    bool // the scene was at rest
}

// Request is what became of one request for a keyframe.
type Request struct {
	After   time.Duration // the last request that was heeded
	Ignored bool
	Delay   time.Duration // until the keyframe began to leave
}

// String returns the recording as text, in which times are in milliseconds:
//
//	layer 300000          a track, and its rate
//	leaves 1              it keeps every other picture
//	heeded 500 41         a request's After and Delay
//	ignored 270           a request's After
//	moving k4810 912 0    a keyframe, another frame, and a skipped one
//	still 88 97
func (r Recording) String() string {
	var b strings.Builder
	for _, t := range r {
		fmt.Fprintf(&b, "layer %d", t.Rate)
		if t.Leaves > 0 {
			fmt.Fprintf(&b, "\nleaves %d", t.Leaves)
		}
		for _, q := range t.Requests {
			if q.Ignored {
				fmt.Fprintf(&b, "\nignored %d", q.After.Milliseconds())
			} else {
				fmt.Fprintf(&b, "\nheeded %d %d", q.After.Milliseconds(), q.Delay.Milliseconds())
			}
		}
		for i, f := range t.Frames {
			if f.Keyframe || f.Still != t.Frames[i-1].Still {
				b.WriteString(map[bool]string{false: "\nmoving", true: "\nstill"}[f.Still])
			}
			fmt.Fprintf(&b, map[bool]string{false: " %d", true: " k%d"}[f.Keyframe], f.Size)
		}
		b.WriteString("\n")
	}
	return b.String()
}

// Parse is the inverse of String. A line that starts with # is a comment.
func Parse(text string) (r Recording, err error) {
	for n, line := range strings.Split(text, "\n") {
		if words := strings.Fields(line); len(words) > 0 && line[0] != '#' && !r.add(words[0], words[1:]) {
			return nil, fmt.Errorf("line %d is not as the recorder writes them: %.40q", n+1, line)
		}
	}
	return r, nil
}

// add takes in one line, and reports whether it made sense.
func (r *Recording) add(kind string, words []string) bool {
	numbers := make([]int, len(words))
	for i, word := range words {
		var err error
		if numbers[i], err = strconv.Atoi(strings.TrimPrefix(word, "k")); err != nil {
			return false
		}
	}
	if kind == "layer" && len(numbers) == 1 {
		*r = append(*r, Track{Rate: units.Bitrate(numbers[0])})
		return true
	}
	if len(*r) == 0 {
		return false
	}
	t := &(*r)[len(*r)-1]
	ms := func(i int) time.Duration { return time.Duration(numbers[i]) * time.Millisecond }
	switch {
	case kind == "leaves" && len(numbers) == 1:
		t.Leaves = numbers[0]
	case kind == "heeded" && len(numbers) == 2:
		t.Requests = append(t.Requests, Request{After: ms(0), Delay: ms(1)})
	case kind == "ignored" && len(numbers) == 1:
		t.Requests = append(t.Requests, Request{After: ms(0), Ignored: true})
	case kind == "moving" || kind == "still":
		for i, size := range numbers {
			t.Frames = append(t.Frames, Frame{units.Bytes(size), words[i][0] == 'k', kind == "still"})
		}
	default:
		return false
	}
	return true
}
