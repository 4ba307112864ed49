package camera

import (
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/framing"
)

// What follows a container on a tape may be another writer's, with no header to show that. The container's own framing does.

var errForeign = errors.New("its source's stream broke off, and what followed could not all be read")

// frames is how far a tape's container has been followed. It is under the tape's lock.
type frames struct {
	framing.Follower
	origin int64     // where in the tape the follower's first byte would be
	held   time.Time // when the chain last did
}

// follow takes the tape's next bytes.
func (r *tape) follow(data []byte, burst bool) {
	r.frames.Write(data, burst)
	if _, _, astray := r.frames.Astray(); !astray {
		r.frames.held = time.Now()
	}
	at, proved := r.frames.Another()
	if at += r.frames.origin; proved && at >= r.base && (len(r.headers) == 0 || at < r.headers[0]) {
		r.headers = slices.Insert(r.headers, 0, at)
	}
}

// beginAt makes the stream another writer's, which begins at a place. The lock is held.
func (r *tape) beginAt(at int64) {
	if r.splice(nil, at); !hasHeader(r.head) {
		r.headers = slices.DeleteFunc(r.headers, func(at int64) bool { return !hasHeader(r.from(at)) })
	}
	r.frames, at = frames{Follower: framing.Follower{Lossy: r.frames.Lossy}}, 0
	for _, gap := range append(slices.Clip(r.gaps), int64(r.tail.Len())) {
		r.follow(r.tail.Bytes()[at:gap], true)
		at = gap
	}
}

// hasAnother reports whether another writer's stream is known to follow.
func (r *tape) hasAnother() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.headers) > 0
}

// strayed reports whether what has lately come is not of a container, which may have streams other than its video.
func (r *tape) strayed(accompanied bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.frames.Known() {
		return !accompanied && time.Since(r.grewAt) < sourcePatience
	}
	return r.grewAt.Sub(r.frames.held) > connectPatience*3/4
}

// foreign returns the likeliest start of bytes that follow the container, if the decoder has made nothing of them. The lock is held.
func (t *track) foreign() (at int64, are bool) {
	after, by, astray := t.frames.Astray()
	if after, by = after+t.frames.origin, by+t.frames.origin; !astray || len(t.from(max(by, t.useful, t.base))) <= usualHeader {
		return 0, false
	}
	if n, _ := slices.BinarySearch(t.gaps, after+1); n < len(t.gaps) {
		by = min(by, t.gaps[n])
	}
	return max(by, t.base, 1), true
}
