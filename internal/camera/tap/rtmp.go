package tap

import (
	"errors"
	"io"
	"net"
	"net/url"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// The parts of RTMP's handshake (§5.2 of its specification). Each end sends a version and two blocks.
const rtmpVersion, rtmpBlock, rtmpHandshake = 1, 1536, 1 + 2*1536

var errRefused = errors.New("the caller was refused")

// admitRTMP answers a caller up to its publish command, which has the stream key. ffmpeg's listener takes any.
// That is later told all that the caller has said, and its answers are dropped.
func (c *caller) admitRTMP(access Access) error {
	timed := &firstTurn{Conn: c.hearing(), took: c.timed}
	server := &gortmplib.ServerConn{RW: timed}
	if err := server.Initialize(); err != nil {
		return err
	}
	if err := server.AcceptConn(); err != nil && !errors.As(err, new(*url.Error)) {
		return err
	} else if err != nil || !server.Publish || !access.opensTo(server.URL) {
		if access.refuse(c.RemoteAddr(), wrongKey); err == nil {
			server.RejectAction()
		}
		return errRefused
	}
	c.said.Next(rtmpHandshake)
	c.answered = true
	c.introduce = func(ffmpeg net.Conn) error {
		if _, _, err := handshake.DoClient(ffmpeg, false, false); err != nil {
			return err
		}
		c.rest = io.TeeReader(c.Conn, &acknowledger{server: server, read: server.BytesReceived()})
		return server.AcceptAction()
	}
	return nil
}

// acknowledger is given what a caller sends, and answers within the window that the caller was told of (§5.4.3).
type acknowledger struct {
	server     *gortmplib.ServerConn
	read, told uint64
}

func (a *acknowledger) Write(b []byte) (int, error) {
	const every = 1 << 20
	if a.read += uint64(len(b)); a.read-a.told < every {
		return len(b), nil
	}
	a.told = a.read
	return len(b), a.server.Write(&message.Acknowledge{Value: uint32(a.read)})
}
