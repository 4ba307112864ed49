// Package verify tells from a stream's own bits and timestamps which of its pictures may be garbled, and how long its encoder held them back.
// It decodes nothing and does no I/O. A Tracker follows units through a decoder, and a Continuity needs none.
package verify

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
)

const startCode = "\x00\x00\x01"

// Tracker follows one stream's units into a decoder, and says of each picture that comes out whether it may be damaged.
// Units and pictures may come from two goroutines. The zero tracker is ready to use.
type Tracker struct {
	// Lossless and Unchecked are the operator's word, as in a Source. Lossy says that the link may leave bytes out unseen.
	Lossless, Unchecked, Lossy bool
	Traits

	seen  vetting
	codec atomic.Value // ffmpeg's name for it

	mu         sync.Mutex
	holding    age.Holding
	damage     age.Damage
	doubt      Doubt     // the last
	keyframeAt time.Time // when the last came
}

// Traits are what the units so far have shown of their stream.
type Traits struct {
	Packets    atomic.Int64 // whose headers have been read
	Large      atomic.Int64 // of those, the ones that ffmpeg read in parts
	Reordering atomic.Int32 // in frames, by the timestamps
	BFrames    atomic.Int32 // the same, by the pictures' own numbers
	BRun       atomic.Int32 // by those, the most B-frames in a row
	Opening    atomic.Pointer[Opening]
	Named      atomic.Bool // its encoder has named its settings, since a reader last cleared this
	Untimed    atomic.Bool // its timestamps may only be a count
	Uncounted  atomic.Bool // its link can lose part of a picture with no sign
	Gradual    atomic.Bool // its last keyframe only began a refresh
	Multipart  atomic.Bool // it is MJPEG whose pictures are known to end before the next begins
	Unmarked   atomic.Bool // see ingest.Unit
}

// Reordered returns by how many pictures B-frames delay the stream.
func (d *Traits) Reordered() int { return int(max(d.Reordering.Load(), d.BFrames.Load())) }

// Judge takes the timestamp of a picture that has come out, and reports whether it may be damaged.
func (d *Tracker) Judge(stamp time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.damage.Picture(stamp) || d.Uncounted.Load()
}

// Tainted reports whether a unit is known, and is known to be damaged, before its picture is judged.
func (d *Tracker) Tainted(stamp time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.damage.Place(stamp) > 0 && d.damage.Known(stamp)
}

// ExpectsMark reports whether a decoder's mark on a picture says nothing new. All that are built on a missing picture have it: in H.264 after
// a join, and in H.265 after any loss. If it counted, the last of them would be held against the keyframe.
func (d *Tracker) ExpectsMark(stamp time.Duration) bool {
	codec := d.codec.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.damage.Known(stamp) && (codec == "hevc" || codec == "h264" && d.doubt == JoinedLate)
}

// Drained reports whether no damaged picture is left in the decoder.
func (d *Tracker) Drained() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.damage.Broken() || d.damage.Inside() == 0
}

// HeldBack takes a picture that came out when so many units had gone in, and returns for how many more the decoder waits than B-frames need.
// A picture whose units may only have queued shows nothing of that.
func (d *Tracker) HeldBack(stamp time.Duration, units int, queued bool) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if queued {
		return d.holding.Pass(stamp)
	}
	return d.holding.Picture(stamp, units)
}

// LastDoubt returns why pictures were last doubted, when the last keyframe came, and whether another is awaited.
func (d *Tracker) LastDoubt() (why Doubt, keyframeAt time.Time, broken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.doubt, d.keyframeAt, d.damage.Broken()
}

// ForgetDamage is for a tracker whose units go into no decoder.
func (d *Tracker) ForgetDamage() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage = age.Damage{}
}
