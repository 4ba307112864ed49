package camera

import (
	"bytes"
	"hash/crc32"
	"time"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

// mostRepeated is how many pictures back a repeat is known: over an hour of them.
const mostRepeated = 1 << 17

// repeats finds the pictures that ffmpeg gives again, each of which would be recorded as new video. It reads many
// a segment of live DASH twice, and each new ffmpeg begins some way back in a list, or at its start.
type repeats struct {
	seen  map[fingerprint]bool
	order []fingerprint // oldest first
}

type fingerprint struct {
	stamp time.Duration
	sum   uint32
}

// repeatsOf returns nil unless a text is DASH's or HLS's.
func (l *line) repeatsOf(list []byte) *repeats {
	switch {
	case !bytes.Contains(list, []byte("<MPD")) && !hls.IsPlaylist(list):
		return nil
	case l == nil:
		return new(repeats)
	}
	return &l.repeats
}

// isRepeat is false while a spool is seeking the last picture of a decoder that crashed, since that passes over those by itself.
func (d *decoder) isRepeat(p picture) bool {
	s := d.source
	return s.repeats != nil && (s.spool == nil || !s.spool.owed) && s.repeats.has(p)
}

// has takes a picture, and reports whether one with that timestamp and those pixels has been given.
func (r *repeats) has(p picture) bool {
	f := fingerprint{p.stamp, crc32.ChecksumIEEE(p.pixels.i420)}
	if r.seen[f] {
		return true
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
