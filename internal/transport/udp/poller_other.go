//go:build !linux

package udp

import (
	"errors"
	"net"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// Poller is what the loop sleeps in. Here it watches no sockets: each has a
// goroutine that reads it into the inbox.
type Poller struct {
	to    Receiver
	count *link.Counters
	bell  chan struct{}
	timer *time.Timer
}

// NewPoller returns one with no sockets.
func NewPoller(_ bool, to Receiver, count *link.Counters) (*Poller, error) {
	return &Poller{to, count, make(chan struct{}, 1), time.NewTimer(time.Hour)}, nil
}

// Adopt makes a link of conn, whose datagrams then reach the loop.
func (p *Poller) Adopt(conn net.PacketConn, buffer int) (link.Link, error) {
	return newConnLink(conn, buffer, p.to, p.count), nil
}

// Share has nothing to do here.
func (p *Poller) Share(link.Link) {}

// WakeFor is of no use here.
func (p *Poller) WakeFor(int) error { return errors.ErrUnsupported }

// Wait returns at until, or sooner if there is something to do.
func (p *Poller) Wait(until units.Instant) error {
	p.timer.Reset(until.Sub(link.Now()))
	select {
	case <-p.bell:
	case <-p.timer.C:
	}
	return nil
}

// Rest returns at until, whatever there is to do.
func (p *Poller) Rest(until units.Instant) { time.Sleep(until.Sub(link.Now())) }

// Wake ends a Wait, from any goroutine.
func (p *Poller) Wake() {
	select {
	case p.bell <- struct{}{}:
	default:
	}
}

// Drain has nothing to do here.
func (p *Poller) Drain(units.Instant) {}

// Close leaves the sockets open.
func (p *Poller) Close() { p.timer.Stop() }
