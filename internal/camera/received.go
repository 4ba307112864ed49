package camera

import (
	"cmp"
	"slices"
	"time"
)

// A recording states when each frame reached the agent, and when none did. Where ffmpeg reads the format, a picture comes out
// later than that: after a probe, after the next picture's first bytes, or after a decoder has been replaced. So where its
// bytes are on a tape, that says when they came. Elsewhere ffmpeg is the agent's only way to the source, and its output is the arrival.

// Silence is a time in which no picture reached the agent. A zero From is the arrival of the last connection's last picture.
type Silence struct{ From, To time.Time }

const (
	// mostReads outlast all that a tape holds for a decoder, unless it is written in very small parts. An older byte is taken to have come later.
	mostReads = 1 << 14
	// A wait under briefWait is not worth telling a recorder.
	briefWait = 50 * time.Millisecond
)

// cameAt is when something had come: the bytes of a stream before a place, or the packet with a timestamp.
type cameAt struct {
	mark int64
	at   time.Time
}

// reads is when a tape's bytes came. It is under the tape's lock.
type reads struct {
	origin int64 // where in the tape the first byte that was read would be
	came   []cameAt
	heard  time.Time // until when its silences have been told
}

func (r *reads) add(end int64, now time.Time) {
	r.came = append(r.came[max(0, len(r.came)-mostReads):], cameAt{end - r.origin, now})
}

// by returns when the bytes before a place in the tape had all come, or zero if they have not.
func (r *reads) by(end int64) time.Time {
	n, _ := slices.BinarySearchFunc(r.came, end-r.origin, func(c cameAt, mark int64) int { return cmp.Compare(c.mark, mark) })
	if n == len(r.came) {
		return time.Time{}
	}
	return r.came[n].at
}

// silences returns the waits between the moments at which a picture may have come, as far as a time.
func (r *reads) silences(moments []cameAt, until time.Time) (silences []Silence) {
	first, _ := slices.BinarySearchFunc(moments, r.heard.Add(1), func(c cameAt, at time.Time) int { return c.at.Compare(at) })
	if first == 0 && len(moments) > mostReads { // those before them are forgotten
		r.heard = moments[0].at
	}
	for _, c := range moments[first:] {
		if c.at.After(until) {
			break
		}
		if c.at.Sub(r.heard) > briefWait {
			silences = append(silences, Silence{r.heard, c.at})
		}
		r.heard = c.at
	}
	return silences
}

// arrived takes the timestamp of the packet that it has just been given.
func (t *track) arrived(pts int64) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := t.reads.by(t.next); !t.scattered && !at.IsZero() {
		stamp := float64(pts) * float64(t.seconds*int64(time.Second)) / float64(t.ticks)
		t.came = append(t.came[max(0, len(t.came)-mostReads):], cameAt{int64(stamp), at})
	}
}

// packetOf returns when the packet of a picture came. Of several with its timestamp that is the last, so no picture seems to have come too soon.
func (t *track) packetOf(stamp time.Duration) time.Time {
	const rounding, sought = 200 * time.Microsecond, 1024
	for _, c := range slices.Backward(t.came[max(0, len(t.came)-sought):]) {
		if (time.Duration(c.mark)-stamp).Abs() < rounding && t.skew() < rounding {
			return c.at
		}
	}
	return time.Time{}
}

// receipt returns when a decoder's last picture had come, and the silences until then. It returns false if its tape does not tell.
func (t *track) receipt(d *decoder, p picture) (at time.Time, silences []Silence, ok bool) {
	if t == nil {
		return at, nil, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	fed, located := d.source.feed != nil, !t.scattered && len(t.came) > 0
	if isList(t.format) || !fed && !located {
		t.reads.heard = p.arrived
		return at, nil, false
	}
	// The pictures of most bare streams are only counted, so their timestamps need not be their packets'.
	counted, codec := d.untimed.Load() || d.onlyNumbered.Load(), d.codec.Load()
	oneEach := codec == "mjpeg" || codec == "rawvideo"
	if located && (!counted || oneEach) {
		at = t.packetOf(d.counter.theirs)
	}
	if at.IsZero() && fed {
		at = t.reads.by(t.given)
	}
	if at.IsZero() || at.After(p.arrived) {
		at = p.arrived
	}
	if located {
		return at, t.reads.silences(t.came, at), true
	}
	return at, t.reads.silences(t.reads.came, at), true
}

// receipt returns the same of any source.
func (r *reencoder) receipt(d *decoder, p picture) (time.Time, []Silence) {
	awaited := Silence{To: p.arrived}
	if r.decoded {
		awaited.From = d.askedAt // until then it may have waited for us
	}
	r.decoded = true
	if at, silences, ok := d.source.track.receipt(d, p); ok {
		return at, silences
	}
	return p.arrived, []Silence{awaited}
}
