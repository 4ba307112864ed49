package recording

import (
	"bytes"
	"io"
	"sync/atomic"

	"github.com/steadycast/steadycast/client"
)

// So many frames, and so many bytes, may wait for a slow disk: five minutes
// at 30 frames a second, or one at 70 Mbps.
const (
	backlog      = 9000
	backlogBytes = 512 << 20
)

// Recorder is a Writer that never keeps a viewer waiting.
type Recorder struct {
	frames  chan client.Frame
	queued  atomic.Int64 // bytes in frames
	done    chan struct{}
	err     error
	broken  atomic.Bool // a frame was dropped, so the rest are useless until a keyframe
	dropped int
	pipe    *pipe // or nil
}

// Start starts recording to out.
func Start(out io.Writer) *Recorder { return StartInParts(out, nil) }

// StartInParts is Start for a recording that outlives a change of codec or of rotation. A file
// holds only one of each, so next is then called to turn out to a new file. A pipe keeps its first rotation.
func StartInParts(out io.Writer, next func() error) *Recorder {
	r := &Recorder{frames: make(chan client.Frame, backlog), done: make(chan struct{}), pipe: asPipe(out)}
	files, _ := out.(*Files)
	inFiles := next != nil && files != nil && files.made
	if r.pipe != nil {
		out = r.pipe
	}
	go func() {
		defer close(r.done)
		w := NewWriter(out)
		for f := range r.frames {
			r.queued.Add(-int64(len(f.Data)))
			if next != nil && !w.holds(f.Codec) || inFiles && w.turnsAt(f) {
				if r.err = w.Flush(); r.err != nil {
					return
				}
				if r.err = next(); r.err != nil {
					return
				}
				w = NewWriter(out)
			}
			if r.err = w.Write(f); r.err != nil {
				w.Flush() // what came before is still good
				return
			}
			// No frame waits for the next: a player may be reading, and the next may never come.
			if len(r.frames) == 0 {
				if r.err = w.Flush(); r.err != nil {
					return
				}
			}
		}
		r.err = w.Flush()
	}()
	return r
}

// Add is a client.WatchConfig's OnFrame.
func (r *Recorder) Add(f client.Frame) {
	full := len(r.frames) == backlog || r.queued.Load()+int64(len(f.Data)) > backlogBytes
	r.broken.Store(r.broken.Load() && !f.Keyframe || full)
	if r.broken.Load() {
		r.dropped++
		return
	}
	f.Data = bytes.Clone(f.Data)
	r.queued.Add(int64(len(f.Data)))
	r.frames <- f
}

// NeedsKeyframe reports whether the disk has caught up after a drop. A camera may make none unless it is asked.
func (r *Recorder) NeedsKeyframe() bool {
	return r.broken.Load() && len(r.frames) < backlog/2 && r.queued.Load() < backlogBytes/2
}

// Failed returns a channel that is closed if recording stops before Close, which says why.
func (r *Recorder) Failed() <-chan struct{} { return r.done }

// LingerWhile has Close wait a minute for a pipe's stalled reader, and not ten seconds, so long as unhurried says so.
func (r *Recorder) LingerWhile(unhurried func() bool) {
	if r.pipe != nil {
		r.pipe.linger = unhurried
	}
}

// Close finishes the file, after the last Add. It returns how many frames the
// disk was too slow for.
func (r *Recorder) Close() (dropped int, err error) {
	close(r.frames)
	if r.pipe != nil && !r.pipe.await(r.done) {
		return r.dropped, ErrStalled
	}
	<-r.done
	return r.dropped, r.err
}
