package ingest

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/url"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Sections are those of RTMP's specification. Messages are read raw: the library's own reader spends two seconds on
// finding the tracks, and ends the connection at any sound or message that it does not know.

func (s *Stream) openRTMP() (func() error, error) {
	if !s.config.Listen {
		return s.pullRTMP()
	}
	c, err := tap.AwaitCaller(s.life, s.config.URL, s.admitRTMP)
	if err != nil {
		return nil, err
	}
	return s.answerRTMP(c)
}

func (s *Stream) answerRTMP(c *rtmpCaller) (func() error, error) {
	s.closesWithIt(c.socket)
	s.Link.NoteRoundTrip(c.roundTrip)
	if err := c.server.AcceptAction(); err != nil {
		return nil, err
	}
	// Each chunk's header builds on the last, so all that followed the handshake is read again.
	const handshake = 1 + 2*1536
	c.said.Next(handshake)
	r := newRTMPReader(io.MultiReader(&c.said, c.socket), c.server.Write)
	return func() error { return r.readVideo(s.emit) }, nil
}

// rtmpCaller is one who has asked to publish.
type rtmpCaller struct {
	socket    net.Conn
	server    gortmplib.ServerConn
	said      bytes.Buffer
	roundTrip time.Duration
}

func (s *Stream) admitRTMP(socket net.Conn) (*rtmpCaller, error) {
	c, err := hearRTMP(socket)
	if err == nil && !s.config.OpensTo(c.server.URL) {
		c.server.RejectAction()
		err = errRefused
	}
	if err == errRefused || err == errNoPush {
		s.config.Refuse(socket.RemoteAddr(), wrongKey)
	}
	return c, err
}

var errNoPush = errors.New("it asks to play, or its URL is malformed")

// hearRTMP returns once a caller has asked to publish.
func hearRTMP(socket net.Conn) (*rtmpCaller, error) {
	c := &rtmpCaller{socket: socket}
	timed := tap.TimeFirstTurn(socket, func(took time.Duration) { c.roundTrip = took })
	c.server.RW = struct {
		io.Reader
		io.Writer
	}{io.TeeReader(io.LimitReader(timed, mostUnadmitted), &c.said), timed}
	if err := c.server.Initialize(); err != nil {
		return nil, err
	}
	switch err := c.server.AcceptConn(); {
	case errors.As(err, new(*url.Error)):
		return nil, errNoPush
	case err != nil:
		return nil, err
	case !c.server.Publish:
		c.server.RejectAction()
		return nil, errNoPush
	}
	return c, nil
}

// rtmpReader reads a connection's messages, and answers those that keep it going (§5.4).
type rtmpReader struct {
	*rawmessage.Reader
	write func(message.Message) error
}

// acknowledgeEvery is within any window that a peer is told of. Some encoders send no more than that unanswered.
const acknowledgeEvery = 1 << 19

func newRTMPReader(from io.Reader, write func(message.Message) error) rtmpReader {
	counted := bytecounter.NewReader(bufio.NewReaderSize(from, 64<<10))
	r := rawmessage.NewReader(counted, counted, func(count uint32) error { return write(&message.Acknowledge{Value: count}) })
	r.SetWindowAckSize(acknowledgeEvery)
	return rtmpReader{r, write}
}

func (r rtmpReader) next() (*rawmessage.Message, error) {
	m, err := r.Read()
	if err != nil || len(m.Body) < 4 {
		return m, err
	}
	switch value := binary.BigEndian.Uint32(m.Body); message.Type(m.Type) {
	case message.TypeSetChunkSize:
		if err = r.SetChunkSize(value); value == 0 {
			err = errors.New("its chunks are to be empty")
		}
	case message.TypeAbortMessage:
		r.AbortChunkStream(value)
	case message.TypeSetWindowAckSize:
		r.SetWindowAckSize(min(value/2, acknowledgeEvery))
	case message.TypeUserControl:
		if message.UserControlType(value>>16) == message.UserControlTypePingRequest && len(m.Body) >= 6 {
			err = r.write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(m.Body[2:])})
		}
	}
	return m, err
}

func (r rtmpReader) readVideo(emit func(Unit)) error {
	for video := (flvVideo{assembler: assembler{emit: emit}}); ; {
		m, err := r.next()
		if err == nil {
			_, err = commandOf(m)
		}
		if err == nil {
			err = video.take(m.Type, m.Timestamp.Milliseconds(), m.Body)
		}
		if err != nil {
			return err
		}
	}
}

// rtmpRefusal is a server's own account of an error.
type rtmpRefusal string

func (r rtmpRefusal) Error() string { return "the server says: " + string(r) }

// commandOf returns a message's name, transaction and arguments, if it is a command (§7.2). One that ends the stream is an error.
func commandOf(m *rawmessage.Message) (command amf0.Data, err error) {
	if message.Type(m.Type) != message.TypeCommandAMF0 {
		return nil, nil
	}
	if command, err = amf0.Unmarshal(m.Body); err != nil || len(command) < 2 {
		return nil, nil
	}
	status, _ := command[len(command)-1].(amf0.Object)
	level, _ := status.GetString("level")
	code, _ := status.GetString("code")
	description, _ := status.GetString("description")
	switch name, _ := command[0].(string); {
	case level == "error" && code != "NetConnection.Call.Failed":
		return nil, rtmpRefusal(cmp.Or(description, code))
	case name == "deleteStream", code == "NetStream.Play.Stop", code == "NetStream.Play.UnpublishNotify":
		return nil, io.EOF
	}
	return command, nil
}
