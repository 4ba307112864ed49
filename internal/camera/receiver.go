package camera

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// receiver is an ffmpeg that holds a recorded source and decodes none of its video, so that no picture can end the connection.
type receiver struct {
	life, hungUp context.Context       // what it has written is still read between the two
	graph        string                // only a filter graph can both keep a URL out of ffmpeg's arguments and name its format
	args         []string              // in place of that, if it has no URL
	failed       atomic.Pointer[error] // by ffmpeg's own account

	ffmpeg *ffmpeg.Child
	pipe   *os.File
	output *bufio.Reader
	close  func() error
}

// movie returns a graph whose filter reads a URL as a format with some options.
func movie(filter string, url address.URL, format, options string) string {
	return filter + "=" + ffmpeg.Quote("filename="+ffmpeg.Quote(url.String())+":f="+format+":dec_threads=1:format_opts="+ffmpeg.Quote(options+":probesize=32"))
}

func (r *receiver) start() error {
	args := r.args
	if args == nil {
		args = strings.Fields("-probesize 32 -f lavfi -graph_file pipe:0 -i receiver -c copy -flush_packets 1 -f data -map 0 pipe:1")
	}
	child := ffmpeg.New(r.life, connectPatience, args...)
	child.Watchdog.Stop()
	child.Stdin = strings.NewReader(r.graph)
	output, err := child.StdoutPipe()
	if err = errors.Join(err, child.Start()); err != nil {
		return child.Close(err)
	}
	ended := sync.OnceValue(func() error { return child.Close(io.EOF) })
	context.AfterFunc(r.hungUp, func() { ended() })
	r.pipe, _ = output.(*os.File)
	r.ffmpeg, r.output, r.close = child, bufio.NewReaderSize(output, 64<<10), ended
	return nil
}

func (r *receiver) Read(p []byte) (int, error) {
	n, err := r.output.Read(p)
	if err != nil {
		err = r.ended()
	}
	return n, err
}

// idle reports whether it waits for its source, and all that it has written has been read. Only Linux can tell that it does not.
func (r *receiver) idle() bool {
	unread, _ := peekAt(r.pipe, 1)
	return len(unread) == 0 && allAsleep(r.ffmpeg.Process.Pid)
}

// ended follows the end of its output, and returns io.EOF or errCrashed.
func (r *receiver) ended() error {
	crashed := r.ffmpeg.Crashed()
	why := r.close()
	status := r.ffmpeg.ProcessState.ExitCode()
	if crashed || status == askedToEnd {
		return errCrashed
	}
	if status > 0 {
		r.failed.Store(&why)
	}
	return io.EOF
}

// explain returns why a first decoder has failed, which may be that its receiver did.
func (r *receiver) explain(s Source, err error) error {
	if failed := r.failed.Load(); err != nil && failed != nil {
		return s.discreet(*failed)
	}
	return err
}
