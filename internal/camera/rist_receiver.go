package camera

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// spoolRIST is decodeSpooled for what an ffmpeg receives that decodes nothing.
func (s Source) spoolRIST(ctx context.Context, url address, t *tap.Tap) (*decoder, error) {
	hungUp, end := context.WithCancel(ctx)
	life, drain := context.WithCancel(hungUp)
	go t.Carry(life)
	r := &ristReceiver{life: life, hungUp: hungUp, url: url, link: t}
	if err := r.start(); err != nil {
		drain()
		end()
		return nil, err
	}
	const onItsWay = 100 * time.Millisecond
	d, err := s.decodeSpooled(ctx, spooled{Reader: r, link: t, listens: s.listens(), holds: t.Heard().Latency + onItsWay, hangUp: func(error) { end() }, drain: drain})
	if failed := r.failed.Load(); err != nil && failed != nil {
		err = s.discreet(*failed)
	}
	return d, err
}

// ristReceiver reads that ffmpeg's output, and replaces it if it dies. It ends with errCrashed if the next cannot go on from the same byte.
type ristReceiver struct {
	life, hungUp context.Context // what it has written is still read between the two
	url          address
	link         *tap.Tap
	failed       atomic.Pointer[error] // by ffmpeg's own account

	ffmpeg *child
	output *bufio.Reader
	close  func() error
	// The last packet to begin a picture, which its timestamp makes unlike any other, and how many have followed it.
	anchor []byte
	since  int
}

// Only a filter graph can both keep a URL out of ffmpeg's arguments and name its format.
// So each packet of MPEG-TS passes through one untouched, as a picture of one row.
func (r *ristReceiver) start() error {
	ffmpeg := newChild(r.life, connectPatience, strings.Fields("-probesize 32 -f lavfi -graph_file pipe:0 -i receiver -c copy -flush_packets 1 -f data -map 0 pipe:1")...)
	ffmpeg.watchdog.Stop()
	ffmpeg.Stdin = strings.NewReader("movie=" + quote("filename="+quote(r.url.String())+":f=rawvideo:dec_threads=1:format_opts='video_size=188x1:pixel_format=gray:probesize=32'"))
	output, err := ffmpeg.StdoutPipe()
	if err = errors.Join(err, ffmpeg.Start()); err != nil {
		return ffmpeg.close(err)
	}
	ended := sync.OnceValue(func() error { return ffmpeg.close(io.EOF) })
	context.AfterFunc(r.hungUp, func() { ended() })
	r.ffmpeg, r.output, r.close = ffmpeg, bufio.NewReaderSize(output, 64<<10), ended
	return nil
}

// Read gives whole packets.
func (r *ristReceiver) Read(p []byte) (n int, err error) {
	const begins = 0x40
	for n+tsLength <= len(p) && (n == 0 || r.output.Buffered() >= tsLength) {
		packet := p[n : n+tsLength]
		if _, err := io.ReadFull(r.output, packet); err != nil {
			if err := r.replace(); err != nil {
				return 0, err
			}
			continue
		}
		if n, r.since = n+tsLength, r.since+1; packet[1]&begins != 0 && bytes.Contains(packet, []byte(videoPES)) {
			r.anchor, r.since = bytes.Clone(packet), 0
		}
	}
	return n, nil
}

// replace follows an ffmpeg that has ended.
func (r *ristReceiver) replace() error {
	crashed := r.ffmpeg.crashed()
	why := r.close()
	if status := r.ffmpeg.ProcessState.ExitCode(); !crashed && status != askedToEnd {
		if status > 0 {
			r.failed.Store(&why)
		}
		return io.EOF
	}
	if r.anchor == nil || r.link.Replay == nil {
		return errCrashed
	}
	if r.link.Replay(); r.start() != nil {
		return errCrashed
	}
	defer r.ffmpeg.watchdog.Stop()
	r.ffmpeg.watchdog.Reset(connectPatience / 2)
	r.output.Peek(1) // if that fails, so does the next
	r.ffmpeg.watchdog.Reset(sourcePatience + r.link.Heard().Latency)
	for packet := make([]byte, tsLength); !bytes.Equal(packet, r.anchor); {
		if _, err := io.ReadFull(r.output, packet); err != nil {
			return errCrashed
		}
	}
	if _, err := r.output.Discard(r.since * tsLength); err != nil {
		return errCrashed
	}
	return nil
}
