package ingest

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/internal/camera/remux"
)

// Opened is a source that ffmpeg must open by itself, such as a device, or a file in which it seeks.
type Opened struct {
	remux.Source
	// Flushes says that ffmpeg finds the source's end once the stream is closed, and then gives what it holds.
	Flushes bool
	// Repeats is set for a list of segments. It outlasts the stream.
	Repeats *Repeats
}

// OpenByFFmpeg does not wait for the source.
func OpenByFFmpeg(ctx context.Context, c Config, o Opened) (*Stream, error) {
	return open(ctx, c, func(s *Stream) (func() error, error) {
		s.formatted.Store(true)
		s.remuxing = true
		life, v := s.life, packetVideo{stream: s}
		if o.Flushes {
			life = s.afterlife
		}
		return func() error {
			return o.Read(life, func(p remux.Packet) {
				if !o.Repeats.has(p) {
					v.takeRemuxed(p)
				}
			})
		}, nil
	})
}

// mostRepeated is how many pictures back a repeat is known: over an hour of them.
const mostRepeated = 1 << 17

// Repeats finds the pictures that ffmpeg gives again, each of which would be recorded as new video. It may read
// a segment twice, and each new ffmpeg begins some way back in a list, or at its start. The zero Repeats is ready to use.
type Repeats struct {
	seen  map[fingerprint]bool
	order []fingerprint // oldest first
}

type fingerprint struct {
	stamp time.Duration
	sum   uint32
}

// has takes a picture, and reports whether one with that timestamp and those bytes has been given.
func (r *Repeats) has(p remux.Packet) bool {
	f := fingerprint{p.DTS, p.Sum}
	if r == nil || r.seen[f] {
		return r != nil
	}
	if r.seen == nil {
		r.seen = map[fingerprint]bool{}
	}
	if len(r.order) == mostRepeated {
		delete(r.seen, r.order[0])
		r.order = r.order[1:]
	}
	r.seen[f], r.order = true, append(r.order, f)
	return false
}
