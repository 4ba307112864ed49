package ingest

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

var errAnotherSender = errors.New("another sender has begun, in another format")

// udpPort is an open socket. A stream that ends for another sender leaves it to the next, with all that this sender has sent.
type udpPort struct {
	link      *tap.Tap
	close     context.CancelFunc
	datagrams chan piece
	unread    []piece     // before those
	senders   *succession // nil until the format is known
}

func openUDPPort(ctx context.Context, b tap.Binding) (u *udpPort, err error) {
	const waiting = 256
	life, end := context.WithCancel(ctx)
	u = &udpPort{close: end, datagrams: make(chan piece, waiting)}
	if u.link, err = tap.OpenUDP(b, func(datagram []byte) {
		select {
		case u.datagrams <- piece{data: bytes.Clone(datagram), arrived: time.Now(), unread: time.Since(u.link.Reached())}:
		case <-life.Done():
		}
	}); err != nil {
		end()
		return nil, err
	}
	go u.link.Carry(life)
	return u, nil
}

func (s *Stream) openUDP() (read func() error, err error) {
	port := s.config.Port
	if port == nil {
		port = NewPort(s.life)
	}
	if s.udp = port.left.Swap(nil); s.udp == nil {
		if s.udp, err = openUDPPort(port.life, s.config.Binding); err != nil {
			return nil, err
		}
	}
	s.Link = s.udp.link
	keepOpen := context.AfterFunc(s.life, s.udp.close)
	next := pieces(func() (piece, error) {
		p, err := s.udp.next(s.life)
		if err == nil {
			s.arrived, s.unread = p.arrived, p.unread
		}
		return p, err
	})
	first, err := next()
	return func() error {
		err := s.readPlain(next.after([]piece{first}), true)
		if err == errAnotherSender && keepOpen() {
			port.left.Store(s.udp)
		}
		return err
	}, err
}

// expect says what the present sender's format has proved to be. Only a port has others to tell it from.
func (s *Stream) expect(f format.Format, sniffed []byte) {
	if s.udp != nil {
		s.udp.senders = &succession{format: f, heard: s.arrived, tail: sniffed[max(0, len(sniffed)-(packetsOfProof-1)*tsPacket):]}
	}
}

func (u *udpPort) next(ctx context.Context) (piece, error) {
	for {
		p, err := u.receive(ctx)
		if err != nil || u.senders == nil {
			return p, err
		}
		shown := p.data != nil && u.senders.take(p)
		if u.senders.due(p.arrived) {
			u.unread, u.senders = append(u.senders.unread, u.unread...), nil
			return piece{}, errAnotherSender
		}
		if shown {
			return p, nil
		}
	}
}

// receive returns the next datagram, or only the time if none comes while another sender waits for its turn.
func (u *udpPort) receive(ctx context.Context) (p piece, err error) {
	if len(u.unread) > 0 {
		p, u.unread[0], u.unread = u.unread[0], piece{}, u.unread[1:]
		return p, nil
	}
	var turn <-chan time.Time
	if u.senders != nil && u.senders.contested() {
		turn = time.After(secondLook)
	}
	select {
	case p = <-u.datagrams:
	case p.arrived = <-turn:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	return p, err
}
