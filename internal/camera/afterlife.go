package camera

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// ErrReplaced ends a call whose camera has another. One that is recorded is then still read, for what it may have queued.
var ErrReplaced = errors.New("a newer connection has its camera")

// mostDrained bounds a camera's calls that are read only for what they may have queued.
const mostDrained = 4

// drained is those, oldest first.
type drained struct {
	mu      sync.Mutex
	streams []*ingest.Stream
}

// add hangs up on the oldest if there are too many. It returns what forgets the new one.
func (d *drained) add(stream *ingest.Stream) (forget func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.streams = append(d.streams, stream); len(d.streams) > mostDrained {
		d.streams[0].Close(ErrReplaced)
		d.streams = slices.Delete(d.streams, 0, 1)
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.streams = slices.DeleteFunc(d.streams, func(other *ingest.Stream) bool { return other == stream })
	}
}

// lifeOfCall returns the context of a call's stream, which ends with ctx unless it is to be drained.
func (r *Resting) lifeOfCall(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.Recorder == nil || r.Afterlife == nil {
		return context.WithCancel(ctx)
	}
	life, hangUp := context.WithCancelCause(r.Afterlife)
	context.AfterFunc(ctx, func() {
		if why := context.Cause(ctx); !errors.Is(why, ErrReplaced) {
			hangUp(why)
		}
	})
	return life, func() { hangUp(nil) }
}

// drain reads a call that is no longer shown, until it has brought all that was filmed before then, has stayed silent, or has ended.
// Its observers are given the units as they come.
func (r *Resting) drain(life context.Context, stream *ingest.Stream) {
	if r.Past != nil {
		defer r.Past.drained.add(stream)()
	}
	replaced, silence := time.Now(), time.Duration(0)
	if !r.filming.Last.IsZero() {
		silence = time.Since(r.filming.Last)
	}
	watchdog := ffmpeg.NewWatchdog(max(source.CalledPatience, source.RetransmitsWithin(silence)), func() { stream.Close(ffmpeg.ErrSilent) })
	defer watchdog.Stop()
	for throttle := rate.NewLimiter(mostBytesASecond, 2*ingest.MaxUnit); time.Since(replaced) < source.RecordedPatience; {
		u, err := stream.Read()
		if err != nil || r.filming.Of(u).After(replaced.Add(source.UnseenDelay+stream.Link.Heard().RoundTrip)) {
			return
		}
		watchdog.Reset(source.CalledPatience)
		throttle.WaitN(life, costOf(u)) // if life has ended, so has the stream
	}
}
