package camera

import (
	"bytes"
	"time"

	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// mostEarly bounds the bytes of an early. That is three seconds of 720p.
const mostEarly = 128 << 20

// early keeps the pictures from which a source's frame rate is learnt, for a recorded layer. No encoder can be started before that.
type early struct {
	wanted   bool
	pictures []picture
	size     [2]int
}

// add takes each picture from the first. It stops for good at one that it cannot keep.
func (e *early) add(p picture, width, height int) {
	if len(e.pictures) == 0 {
		e.size = [2]int{width, height}
	}
	if e.wanted = e.wanted && e.size == [2]int{width, height} && (len(e.pictures)+1)*len(p.pixels.i420) <= mostEarly; e.wanted {
		p.pixels = &pixels{i420: bytes.Clone(p.pixels.i420)}
		e.pictures = append(e.pictures, p)
	}
}

// date takes all of a connection's first pictures as they were settled, and when the last of those was captured.
func (e *early) date(first []picture, captured time.Time, log *telemetry.Log) {
	e.wanted = false
	for n := range e.pictures {
		p := &e.pictures[n]
		p.stamp = first[n].stamp
		p.captured = p.arrived.Add(min(0, captured.Sub(p.arrived)+p.stamp-first[len(first)-1].stamp))
		p.telemetry = log.At(p.stamp, p.captured)
	}
}

// offer gives them up.
func (e *early) offer(l *layers) {
	for _, p := range e.pictures {
		if l.suits(e.size[0], e.size[1]) {
			l.offer(p, e.size[0], e.size[1], false)
		}
	}
	e.pictures = nil
}
