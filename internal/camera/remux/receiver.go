package remux

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// receiving is one ffmpeg that passes on a URL's bytes untouched.
type receiving struct {
	*ffmpeg.Child
	output *bufio.Reader
	// ended follows the end of its output, and returns io.EOF, ffmpeg.ErrCrashed or its last words.
	ended func() error
}

// movie returns a graph whose filter reads a URL as a format with some options.
// Only a graph can both keep a URL out of ffmpeg's arguments and name its format.
func movie(filter string, url address.URL, format, options string) string {
	return filter + "=" + ffmpeg.Quote("filename="+ffmpeg.Quote(url.String())+":f="+format+":dec_threads=1:format_opts="+ffmpeg.Quote(options+":probesize=32"))
}

func receive(ctx context.Context, graph string) (*receiving, error) {
	child := ffmpeg.New(ctx, time.Hour, strings.Fields("-probesize 32 -f lavfi -graph_file pipe:0 -i receiver -c copy -flush_packets 1 -f data -map 0 pipe:1")...)
	child.Watchdog.Stop()
	child.Stdin = strings.NewReader(graph)
	output, err := child.StdoutPipe()
	if err = errors.Join(err, child.Start()); err != nil {
		return nil, child.Close(err)
	}
	r := &receiving{Child: child, output: bufio.NewReaderSize(output, 64<<10)}
	r.ended = sync.OnceValue(func() error {
		crashed := child.Crashed()
		switch why := child.Close(io.EOF); {
		case crashed:
			return ffmpeg.ErrCrashed
		case child.ProcessState.ExitCode() > 0:
			return why
		}
		return io.EOF
	})
	context.AfterFunc(ctx, func() { _ = r.ended() })
	return r, nil
}

// Receiver gives the bytes at a URL whose protocol only ffmpeg speaks. They pass as sound, 188 or 256 at a time.
type Receiver struct {
	present           *receiving
	hangUp            context.CancelFunc
	draining, drained atomic.Bool
}

// Receive returns once the first bytes have come. ffmpeg takes a source that is silent for so long to have ended, and then gives its last bytes too.
func Receive(ctx context.Context, url address.URL, silence time.Duration) (*Receiver, error) {
	ctx, hangUp := context.WithCancel(ctx)
	present, err := receive(ctx, movie("amovie", url, "u8", fmt.Sprint("sample_rate=4700:rw_timeout=", silence.Microseconds())))
	if err == nil {
		present.Watchdog.Reset(silence + time.Second)
		defer present.Watchdog.Stop()
		if _, err = present.output.Peek(1); err != nil {
			err = ffmpeg.InWords(present.ended())
		}
	}
	if err != nil {
		hangUp()
		return nil, err
	}
	return &Receiver{present: present, hangUp: hangUp}, nil
}

// MayNeedSeeks reports whether the stream is MP4, whose index may come last, or the text of a list of other URLs.
func (r *Receiver) MayNeedSeeks() bool {
	start, _ := r.present.output.Peek(r.present.output.Buffered())
	return container.IsMP4(start) || strings.HasPrefix(http.DetectContentType(start), "text/")
}

func (r *Receiver) Read(p []byte) (int, error) {
	if r.drained.Load() {
		return 0, io.EOF
	}
	n, err := r.present.output.Read(p)
	if err != nil {
		return n, r.present.ended()
	}
	if r.draining.Swap(false) { // so the source is not silent, and has pushed out what ffmpeg held
		time.AfterFunc(time.Second, func() { r.drained.Store(true) })
	}
	return n, nil
}

// Drain ends the stream once ffmpeg has passed on all that had reached it. For a silent source that takes until ffmpeg gives up on it.
func (r *Receiver) Drain() { r.draining.Store(true) }

// Close hangs up.
func (r *Receiver) Close() error {
	r.hangUp()
	return nil
}
