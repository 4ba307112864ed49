package ingest

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// A session's end comes by TCP, and so overtakes the datagrams that wait in its sockets.

// emptiedConn is a UDP socket whose reading ends only once it has given what it holds.
type emptiedConn struct {
	*net.UDPConn
	life   context.Context // after which nothing is wanted
	ending atomic.Bool

	// Since it began to end. Short waits are counted, and not time, so that a pause of ours does not pass for an empty socket.
	waits, bytes int

	// Take, if set, is given each datagram from the sender, once that is known. These are all the reader's.
	take         func([]byte)
	sender, from *net.UDPAddr
	last         []byte
}

// listenEmptied asks for room for a keyframe. The library's own option fails if the system allows less.
func listenEmptied(life context.Context, network, address string) (*emptiedConn, error) {
	conn, err := net.ListenPacket(network, address)
	if err != nil {
		return nil, err
	}
	c := &emptiedConn{UDPConn: conn.(*net.UDPConn), life: life}
	c.SetReadBuffer(tap.KeyframeRoom)
	return c, nil
}

// SetReadDeadline takes any deadline for the session's end, since that is all that the library uses one for.
func (c *emptiedConn) SetReadDeadline(at time.Time) error {
	c.ending.Store(!at.IsZero())
	return c.UDPConn.SetReadDeadline(at)
}

func (c *emptiedConn) ReadFrom(b []byte) (int, net.Addr, error) {
	const wait, mostWaits, mostBytes = 5 * time.Millisecond, 10, 2 * tap.KeyframeRoom // a sender may go on
	for {
		ending := c.ending.Load()
		if ending && (c.waits == mostWaits || c.bytes > mostBytes || c.life.Err() != nil) {
			return 0, nil, os.ErrDeadlineExceeded
		} else if ending {
			c.UDPConn.SetReadDeadline(time.Now().Add(wait))
		}
		n, from, err := c.read(b)
		if ending {
			c.bytes += n
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, from, err
		}
		c.waits++
	}
}

// read gives take a datagram whole, and its caller as much as that accepts. The library drops one that fills its buffer of 1,473 bytes.
func (c *emptiedConn) read(b []byte) (int, net.Addr, error) {
	if c.take == nil {
		return c.UDPConn.ReadFrom(b)
	}
	c.last = slices.Grow(c.last[:0], maxDatagram)[:maxDatagram]
	n, from, err := c.ReadFromUDP(c.last)
	if err != nil {
		return 0, nil, err
	}
	c.last, c.from = c.last[:n], from
	if c.sender != nil && from.Port == c.sender.Port && from.IP.Equal(c.sender.IP) {
		c.take(bytes.Clone(c.last))
	}
	return copy(b[:len(b)-1], c.last), from, nil
}

// trustLast says that the last datagram was from the sender.
func (c *emptiedConn) trustLast() {
	if c.sender == nil {
		c.sender = c.from
		c.take(bytes.Clone(c.last))
	}
}

// readToItsEnd is a connection on which a failed write is no error. The library would stop at one, and drop what has arrived.
// The reader meets the connection's end by itself, after that.
type readToItsEnd struct{ net.Conn }

func (c readToItsEnd) Write(b []byte) (int, error) {
	_, _ = c.Conn.Write(b)
	return len(b), nil
}
