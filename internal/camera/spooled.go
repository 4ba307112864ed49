package camera

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// spoolPipe is decodeSpooled for some bytes, and then what one writer puts in a pipe.
func (s Source) spoolPipe(ctx context.Context, first []byte, pipe *os.File) (*decoder, error) {
	w := &oneWriter{pipe: pipe, name: s.Name}
	return s.decodeSpooled(ctx, spooled{Reader: io.MultiReader(bytes.NewReader(first), w), link: new(tap.Tap), hangUp: w.hangUp, drain: func() { w.draining.Store(true) }, piped: true})
}

// oneWriter reads a pipe until its writer has closed it, or another pipe has its name.
type oneWriter struct {
	pipe            *os.File
	name            string
	ended, draining atomic.Bool
}

func (w *oneWriter) Read(p []byte) (n int, err error) {
	const look = 200 * time.Millisecond
	for waits := true; waits; waits = os.IsTimeout(err) && !w.replaced() {
		if w.pipe.SetReadDeadline(time.Now().Add(look)); w.ended.Load() || w.draining.Load() && w.empty() {
			break
		}
		if n, err = w.pipe.Read(p); err == nil {
			return n, nil
		}
	}
	w.ended.Store(true)
	return 0, io.EOF
}

func (w *oneWriter) empty() bool {
	_, silent := peekAt(w.pipe, 1)
	return silent
}

func (w *oneWriter) replaced() bool {
	held, _ := w.pipe.Stat()
	named, err := os.Stat(w.name)
	return err == nil && !os.SameFile(named, held) && w.empty()
}

// hangUp keeps the pipe open for its next reader, unless that could make nothing of it. Then its writer should know.
func (w *oneWriter) hangUp(why error) {
	if !w.ended.Swap(true) && why == errUnreadable {
		w.pipe.Close()
		return
	}
	w.pipe.SetReadDeadline(time.Now())
	time.AfterFunc(handover, func() { w.pipe.Close() })
}

// spoolSocket is decodeSpooled for a Unix socket, which may be standard input.
func (s Source) spoolSocket(ctx context.Context) (*decoder, error) {
	var conn net.Conn
	var err error
	if s.standardInput() {
		conn, err = net.FileConn(os.Stdin)
	} else {
		conn, err = new(net.Dialer).DialContext(ctx, "unix", s.Name)
	}
	if err != nil {
		return s.decode(ctx, new(tap.Tap), func(*child) {}) // it may be a pipe that we cannot open again
	}
	return s.decodeSpooled(ctx, spooled{Reader: conn, link: new(tap.Tap), hangUp: func(error) { conn.Close() }, drain: func() { tap.Drain(conn) }, piped: s.standardInput()})
}

// spoolWeb is decodeSpooled for what a server answers the first decoder, which asks by way of the tap. One that is not recorded needs none.
func (s Source) spoolWeb(ctx context.Context, t *tap.Tap, cutCalls func(), first func(Source, func(*child)) (*decoder, error)) (*decoder, error) {
	if !s.keeping {
		return first(s, func(*child) {})
	}
	body := t.KeepBody()
	return s.decodeSpooled(ctx, spooled{Reader: body, link: t, hangUp: func(error) { body.Close() }, drain: body.Drain, called: time.Now(), first: first, all: body.Last, detach: body.Detach, cutCalls: cutCalls})
}
