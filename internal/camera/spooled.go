package camera

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/pipe"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// spoolPipe is decodeSpooled for some bytes, and then what one writer puts in a pipe.
func (s Source) spoolPipe(ctx context.Context, first []byte, p *pipe.Pipe) (*decoder, error) {
	r := p.Reader()
	hangUp := func(why error) {
		if r.Close(); why == errUnreadable && !r.Ended() { // its writer should know
			p.Close()
		}
	}
	return s.decodeSpooled(ctx, spooled{Reader: io.MultiReader(bytes.NewReader(first), r), link: new(tap.Tap), hangUp: hangUp, drain: r.Drain, piped: true})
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
		return s.decode(ctx, new(tap.Tap), func(*ffmpeg.Child) {}) // it may be a pipe that we cannot open again
	}
	return s.decodeSpooled(ctx, spooled{Reader: conn, link: new(tap.Tap), hangUp: func(error) { conn.Close() }, drain: func() { tap.Drain(conn) }, piped: s.standardInput()})
}

// spoolWeb is decodeSpooled for what a server answers the first decoder, which asks by way of the tap. One that is not recorded needs none.
func (s Source) spoolWeb(ctx context.Context, t *tap.Tap, cutCalls func(), first func(Source, func(*ffmpeg.Child)) (*decoder, error)) (*decoder, error) {
	if !s.keeping {
		return first(s, func(*ffmpeg.Child) {})
	}
	body := t.KeepBody()
	return s.decodeSpooled(ctx, spooled{Reader: body, link: t, hangUp: func(error) { body.Close() }, drain: body.Drain, called: time.Now(), first: first, all: body.Last, detach: body.Detach, cutCalls: cutCalls})
}
