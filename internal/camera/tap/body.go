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
	records := bodyTo(&w.Records)
	defer records.Close()
	server = io.TeeReader(server, records)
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
	body, header, good := readHead(io.TeeReader(server, whileItLives{ffmpeg, b}))
	if !good || !b.source.CompareAndSwap(nil, &source) {
		return
	}
	spare()
	context.AfterFunc(b.life, func() { source.Close() })
	context.AfterFunc(b.detached, func() { ffmpeg.Close() })
	length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	switch {
	case isChunked(header):
		if errors.Is(unchunk(b.to, body), errNoChunk) { // ffmpeg may make more of it
			b.more.Store(true)
			return
		}
	case err == nil && length > 0:
		io.CopyN(b.to, body, length)
	default:
		io.Copy(b.to, body)
	}
	b.to.Close()
}

// readHead returns what follows an answer's head, and whether that tells of success.
func readHead(server io.Reader) (body *bufio.Reader, header textproto.MIMEHeader, good bool) {
	const longestHead = 256 << 10
	limited := &io.LimitedReader{R: server, N: longestHead}
	answer := textproto.NewReader(bufio.NewReaderSize(limited, 32<<10))
	status, _ := answer.ReadLine() // if that fails, so does the next
	header, err := answer.ReadMIMEHeader()
	_, status, _ = strings.Cut(status, " ")
	limited.N = math.MaxInt64
	return answer.R, header, err == nil && strings.HasPrefix(status, "2")
}

func isChunked(header textproto.MIMEHeader) bool {
	return strings.HasPrefix(strings.ToLower(header.Get("Transfer-Encoding")), "chunked")
}

// bodyTo takes an answer, and passes on its body with no chunks.
func bodyTo(to io.Writer) io.WriteCloser {
	answer, written := io.Pipe()
	go func() {
		body, header, _ := readHead(answer)
		if isChunked(header) {
			_ = unchunk(to, body) // what is no chunk goes as it is
		}
		io.Copy(to, body)
	}()
	return settledPipe{written}
}

// settledPipe returns from a write only once its reader has come back for more.
type settledPipe struct{ *io.PipeWriter }

func (s settledPipe) Write(p []byte) (int, error) {
	defer s.PipeWriter.Write(nil)
	return s.PipeWriter.Write(p)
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
