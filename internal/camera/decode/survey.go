package decode

import (
	"context"
	"io/fs"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// A decoder that opens a file by itself loops it best, but its units do not pass through Explicit.
// So each file's units are read once, as fast as they come, to find out whether that matters.

// headStart is how much of a file is read before its first decoder starts, unless that takes longer than the video lasts.
const headStart = 3 * time.Second

// errNeedsRewriting ends a decoder that has opened such a file by itself.
var errNeedsRewriting error = ffmpeg.Verdict("a later part of the file is turned, or has other colours, so it is read another way")

// survey finds out whether a file must be Rewritten.
type survey struct {
	file   fs.FileInfo
	stop   context.CancelFunc
	ahead  chan struct{} // closed once it has its head start, or has ended
	needed chan struct{} // closed before that, if it is known by then
}

func startSurvey(ctx context.Context, s source.Source) *survey {
	ctx, stop := context.WithCancel(ctx)
	v := &survey{file: s.File(), stop: stop, ahead: make(chan struct{}), needed: make(chan struct{})}
	isAhead, isNeeded := sync.OnceFunc(func() { close(v.ahead) }), sync.OnceFunc(func() { close(v.needed) })
	go func() {
		defer time.AfterFunc(headStart, isAhead).Stop()
		defer isAhead()
		defer stop()
		var first *unsaid
		// A file that cannot be read here is left to its decoder, which will say why.
		_ = newPackedFile(s).read(ctx, 0, func(u ingest.FileUnit) {
			if ingest.Colourings[u.Codec] == nil {
				stop()
				return
			}
			differs := false
			if u.Key {
				left := unsaidIn(u.Codec, u.Data)
				if first == nil {
					first = &left
				}
				differs = left != *first
			}
			if differs || u.Codec == ingest.H264 && bitstream.Marked(u.Data) {
				isNeeded()
				stop()
			}
			if u.PTS > headStart {
				isAhead()
			}
		})
	}()
	return v
}

// verdict waits for the head start, and reports whether the file is known to need rewriting.
func (v *survey) verdict() bool {
	<-v.ahead
	select {
	case <-v.needed:
		return true
	default:
		return false
	}
}

// watch ends a decoder that has opened the file by itself, if it should not have.
func (v *survey) watch(d *Decoder) {
	select {
	case <-v.needed:
		d.Kill(errNeedsRewriting)
	case <-d.Life.Done():
	}
}
