package main

import (
	"cmp"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// tally is the frames of one second.
type tally struct {
	mu        sync.Mutex
	frames    int
	size      units.Bytes
	oldest    time.Duration
	basis     client.Basis // Capture only if that of them all is
	publisher string       // of the last
	delayed   bool         // any of them
}

const tallyFormat = "%-8s  %-7s %3v  %9v  %6v  %6v  %-24s  %-9s  %-10s  %s\n"

var tallyHeading = fmt.Sprintf(tallyFormat, "TIME", "LAYER", "FPS", "RATE", "OLDEST", "RTT", "RELAY", "PICTURE", "PUBLISHER", "WHY")

func (t *tally) add(f client.Frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.frames == 0 || f.Basis != client.Capture {
		t.basis = f.Basis
	}
	t.frames++
	t.delayed = t.delayed || f.Delayed
	t.size += units.Bytes(len(f.Data))
	t.oldest, t.publisher = max(t.oldest, time.Since(f.Reached)), f.Publisher
}

// line returns the second's figures, and starts the next.
func (t *tally) line(now time.Time, s client.ViewerStats) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	layer, picture, publisher, why := "STOPPED", "-", "-", s.Why
	if t.frames > 0 {
		layer, picture = fmt.Sprint(s.Layer), t.picture()
	}
	if t.publisher != "" {
		publisher = strconv.Quote(t.publisher) // it may hold anything, and this may be a terminal
	}
	if s.Notice != "" {
		why += ". " + s.Notice
	}
	line := fmt.Sprintf(tallyFormat, now.Format(time.TimeOnly), layer, t.frames, fmt.Sprintf("%.0fkbps", float64(t.size.Over(time.Second))/float64(units.Kbps)),
		t.oldest.Round(time.Millisecond), s.RTT.Round(time.Millisecond), cmp.Or(s.Relay, "-"), picture, publisher, why)
	t.frames, t.size, t.oldest, t.publisher, t.delayed = 0, 0, 0, "", false
	return line
}

// picture says what the ages are measured from, as the page's badge does, but in one word.
func (t *tally) picture() string {
	switch {
	case t.delayed:
		return "DELAYED"
	case t.basis == client.Recorded:
		return "RECORDING"
	case t.basis != client.Capture:
		return "STREAMING"
	case t.oldest > media.Deadline:
		return "NEAR-LIVE"
	}
	return "LIVE"
}
