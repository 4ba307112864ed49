//go:build !linux

package transport

import (
	"net"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// poller is what the loop sleeps in. Here it watches no sockets: each has a
// goroutine that reads it into the inbox.
type poller struct {
	bell  chan struct{}
	timer *time.Timer
}

func newPoller(bool) (*poller, error) {
	return &poller{make(chan struct{}, 1), time.NewTimer(time.Hour)}, nil
}

// adopt makes a link of conn, whose datagrams then reach the loop.
func (e *Endpoint) adopt(conn net.PacketConn, buffer int) (link, error) {
	return e.newConnLink(conn, buffer), nil
}

// wait returns at until, or sooner if there is something to do.
func (p *poller) wait(until units.Instant) error {
	p.timer.Reset(until.Sub(Now()))
	select {
	case <-p.bell:
	case <-p.timer.C:
	}
	return nil
}

// rest returns at until, whatever there is to do.
func (p *poller) rest(until units.Instant) { time.Sleep(until.Sub(Now())) }

func (p *poller) wake() {
	select {
	case p.bell <- struct{}{}:
	default:
	}
}

func (p *poller) drain(units.Instant) {}

func (p *poller) close() { p.timer.Stop() }
