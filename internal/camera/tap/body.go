package tap

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/textproto"
	"strconv"
	"strings"
	"sync/atomic"
)

// Body is that of the first good answer which ffmpeg gets through a proxy. Its connection outlives ffmpeg, until it is closed.
type Body struct {
	*io.PipeReader
	to       *io.PipeWriter
	life     context.Context
	hangUp   context.CancelFunc
	source   atomic.Pointer[net.Conn]
	detached context.Context
	detach   context.CancelFunc
	more     atomic.Bool
}

// KeepBody comes before Carry. ffmpeg gets that answer no faster than its body is read.
func (t *Tap) KeepBody() *Body {
	t.body = new(Body)
	t.body.PipeReader, t.body.to = io.Pipe()
	t.body.life, t.body.hangUp = context.WithCancel(context.Background())
	t.body.detached, t.body.detach = context.WithCancel(t.body.life)
	return t.body
}

// Last reports whether ffmpeg has had no answer since, as it has of a playlist, or of a file in which it seeks.
func (b *Body) Last() bool { return b.source.Load() != nil && !b.more.Load() }

// Detach hangs up on ffmpeg alone.
func (b *Body) Detach() { b.detach() }

// Drain ends the Last answer, for ffmpeg too, after what has reached this machine.
func (b *Body) Drain() { Drain(*b.source.Load()) }

// Drain has a connection's reader find its end as soon as nothing waits in it.
func Drain(conn net.Conn) {
	if half, ok := conn.(interface{ CloseRead() error }); ok {
		half.CloseRead()
	} else {
		conn.Close()
	}
}

// Close hangs up on the server.
func (b *Body) Close() error {
	b.hangUp()
	return b.to.Close()
}

// answer passes on what a server says, until either end hangs up. Unless spare is called, that is done when ffmpeg has gone.
func (w *web) answer(ffmpeg io.WriteCloser, server io.Reader, source net.Conn, spare func() bool) {
	defer source.Close()
	server = &partsWatch{Reader: w.Records.Watch(server), tap: w.Tap}
	b := w.body
	if b != nil && b.source.Load() != nil {
		b.more.Store(true)
	} else if b != nil {
		b.keep(ffmpeg, server, source, spare)
	}
	io.Copy(ffmpeg, server)
}

// keep passes on one answer, and reads it too.
func (b *Body) keep(ffmpeg io.WriteCloser, server io.Reader, source net.Conn, spare func() bool) {
	const longestHead = 256 << 10
	passed := &io.LimitedReader{R: io.TeeReader(server, whileItLives{ffmpeg, b}), N: longestHead}
	answer := textproto.NewReader(bufio.NewReaderSize(passed, 32<<10))
	status, _ := answer.ReadLine() // if that fails, so does the next
	header, err := answer.ReadMIMEHeader()
	_, status, _ = strings.Cut(status, " ")
	if passed.N = math.MaxInt64; err != nil || !strings.HasPrefix(status, "2") || !b.source.CompareAndSwap(nil, &source) {
		return
	}
	spare()
	context.AfterFunc(b.life, func() { source.Close() })
	context.AfterFunc(b.detached, func() { ffmpeg.Close() })
	length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	switch {
	case strings.HasPrefix(strings.ToLower(header.Get("Transfer-Encoding")), "chunked"):
		if errors.Is(unchunk(b.to, answer.R), errNoChunk) { // ffmpeg may make more of it
			b.more.Store(true)
			return
		}
	case err == nil && length > 0:
		io.CopyN(b.to, answer.R, length)
	default:
		io.Copy(b.to, answer.R)
	}
	b.to.Close()
}

var errNoChunk = errors.New("a chunk has no length")

// unchunk takes lines that end in a bare LF too, as ffmpeg does and net/http does not.
func unchunk(to io.Writer, from *bufio.Reader) error {
	for {
		line, err := from.ReadSlice('\n')
		if err != nil {
			return err
		} else if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var size int64
		if _, err := fmt.Sscanf(string(line), "%x", &size); err != nil {
			return errNoChunk
		}
		if _, err := io.CopyN(to, from, size); err != nil || size <= 0 {
			return err
		}
	}
}

// whileItLives writes to ffmpeg, and does not fail while the body is of use without it.
type whileItLives struct {
	ffmpeg io.Writer
	body   *Body
}

func (w whileItLives) Write(p []byte) (int, error) {
	if n, err := w.ffmpeg.Write(p); !w.body.Last() {
		return n, err
	}
	return len(p), nil
}
