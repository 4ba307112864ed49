package tcp

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"

	"github.com/coder/websocket"
)

// framer marks where each datagram ends in a connection's bytes. One goroutine
// may read while another writes, and closing the connection stops both.
type framer interface {
	// read returns the next datagram, in buffer.
	read(buffer []byte) ([]byte, error)
	write(datagram []byte) error
	// close lets go of what the framer holds, once the connection is closed.
	close()
}

var errGarbage = errors.New("the far end sent something other than a datagram")

// framing is the size of ICE-TCP's length prefix.
const framing = 2

// lengthPrefix is the framing of ICE-TCP (RFC 4571).
type lengthPrefix struct {
	in    *bufio.Reader
	out   net.Conn
	frame []byte // scratch
}

func (f *lengthPrefix) read(buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(f.in, buffer[:framing]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(buffer))
	if size > len(buffer) {
		return nil, errGarbage
	}
	_, err := io.ReadFull(f.in, buffer[:size])
	return buffer[:size], err
}

func (f *lengthPrefix) write(datagram []byte) error {
	f.frame = append(binary.BigEndian.AppendUint16(f.frame[:0], uint16(len(datagram))), datagram...)
	_, err := f.out.Write(f.frame)
	return err
}

func (*lengthPrefix) close() {}

// messages is the framing of a WebSocket: one binary message for each datagram.
// A page is given a message only when all of it has come, so larger ones would
// blur the arrival times by which the link is measured.
// The same goes for a TLS record, so each message has its own.
type messages struct{ socket *websocket.Conn }

func (f messages) read(buffer []byte) ([]byte, error) {
	kind, message, err := f.socket.Reader(context.Background())
	if err != nil {
		return nil, err
	}
	for size := 0; kind == websocket.MessageBinary && size < len(buffer); {
		n, err := message.Read(buffer[size:])
		if size += n; err == io.EOF {
			return buffer[:size], nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, errGarbage
}

func (f messages) write(datagram []byte) error {
	return f.socket.Write(context.Background(), websocket.MessageBinary, datagram)
}

func (f messages) close() { f.socket.CloseNow() }
