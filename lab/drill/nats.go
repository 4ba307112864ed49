package drill

import (
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/nats-io/nats-server/v2/server"
)

// nats is the one NATS server that coordinates a drill's relays. It stands
// apart from them, so that it can be cut off or taken away on its own.
type nats struct {
	mu     sync.Mutex
	server *server.Server
	downs  int // faults in force, beyond the first
}

// up starts an empty server, unless another fault keeps it down.
func (n *nats) up() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.downs > 0 {
		n.downs--
		return nil
	}
	s, err := server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, NoLog: true, NoSigs: true})
	if err != nil {
		return fmt.Errorf("starting NATS: %w", err)
	}
	s.Start()
	if n.server = s; !s.ReadyForConnections(startPatience) {
		return errors.New("NATS did not start")
	}
	return nil
}

func (n *nats) down() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.server == nil {
		n.downs++
		return
	}
	n.server.Shutdown()
	n.server = nil
}

// address returns where the server listens, if it does.
func (n *nats) address() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.server == nil {
		return ""
	}
	return n.server.Addr().String()
}

// natsDoor is where one relay connects to NATS. While it is shut, that relay's server seems to have died.
type natsDoor struct {
	net.Listener

	mu     sync.Mutex
	faults int      // in force
	latest net.Conn // a relay has one at a time
}

// Accept implements net.Listener.
func (d *natsDoor) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.latest = conn; err == nil && d.faults > 0 {
		conn.Close()
	}
	return conn, err
}

// shut adds to the faults that keep the door shut, or takes from them.
func (d *natsDoor) shut(change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.faults += change; d.faults > 0 && d.latest != nil {
		d.latest.Close()
	}
}
