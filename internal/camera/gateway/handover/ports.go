package handover

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// TCP returns the listener that another process has for an address, or else a new one. It accepts only while its gate is open.
func (g *Group[S, N]) TCP(address string, gate *Gate) (*Listener, error) {
	listener, err := port(g, "tcp "+address, net.FileListener, func() (net.Listener, error) { return net.Listen("tcp", address) })
	if err != nil {
		return nil, err
	}
	tcp := listener.(*net.TCPListener)
	return &Listener{Listener: tcp, reader: gate.add(tcp)}, nil
}

// UDP is TCP for datagrams. It calls listen if it needs a new socket.
func (g *Group[S, N]) UDP(address string, gate *Gate, listen func(address string) (net.PacketConn, error)) (*Datagrams, error) {
	conn, err := port(g, "udp "+address, net.FilePacketConn, func() (net.PacketConn, error) { return listen(address) })
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	return &Datagrams{conn: udp, reader: gate.add(udp)}, nil
}

func port[T, S, N any](g *Group[S, N], name string, adopt func(*os.File) (T, error), listen func() (T, error)) (socket T, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if file := g.offered[name]; file != nil && g.ports[name] == nil {
		socket, err = adopt(file)
	} else {
		socket, err = listen()
	}
	for g.ports[name] != nil { // several may have asked for any free port
		name += "'"
	}
	if err == nil {
		g.ports[name] = any(socket).(syscall.Conn)
	}
	return socket, err
}

// Settle says that this process has all the ports that it wants, and lets go of the others' ports.
func (g *Group[S, N]) Settle() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, file := range g.offered {
		file.Close()
	}
	g.offered = nil
}

// ClosePorts closes this process's hold on each. A port stays open while any other process has it.
func (g *Group[S, N]) ClosePorts() {
	g.Settle()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, socket := range g.ports {
		socket.(io.Closer).Close()
	}
	clear(g.ports)
}

// Gate says whether this process reads some ports. While it does not, callers wait in the kernel for one that does. The zero Gate is shut.
type Gate struct {
	mu      sync.Mutex
	open    bool
	readers []*reader
}

// reader is a socket behind a gate, which one goroutine reads.
type reader struct {
	socket interface{ SetDeadline(time.Time) error }
	opened chan struct{}
}

func (g *Gate) add(socket interface{ SetDeadline(time.Time) error }) *reader {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := &reader{socket, make(chan struct{}, 1)}
	g.readers = append(g.readers, r)
	r.set(g.open)
	return r
}

// Set opens or shuts it, and reports whether that is a change.
func (g *Gate) Set(open bool) (changed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == open {
		return false
	}
	g.open = open
	for _, r := range g.readers {
		r.set(open)
	}
	return true
}

// IsOpen reports whether it is.
func (g *Gate) IsOpen() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.open
}

// set shuts a socket by a deadline that has passed, which is this process's alone.
func (r *reader) set(open bool) {
	if open {
		r.socket.SetDeadline(time.Time{})
		signal(r.opened)
	} else {
		r.socket.SetDeadline(time.Unix(1, 0))
	}
}

// wasShut waits a little if an error says so. The next read tells whether the socket has been closed meanwhile.
func (r *reader) wasShut(err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	select {
	case <-r.opened:
	case <-time.After(100 * time.Millisecond):
	}
	return true
}

// Listener is a TCP port behind a gate.
type Listener struct {
	net.Listener
	// Accepted, if set, is called for each connection.
	Accepted func()
	reader   *reader
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err == nil && l.Accepted != nil {
			l.Accepted()
		}
		if !l.reader.wasShut(err) {
			return conn, err
		}
	}
}

// Datagrams is a UDP port behind a gate.
type Datagrams struct {
	conn   *net.UDPConn
	reader *reader
}

// LocalAddr is that of a net.UDPConn.
func (d *Datagrams) LocalAddr() net.Addr { return d.conn.LocalAddr() }

// ReadMsgUDP is that of a net.UDPConn.
func (d *Datagrams) ReadMsgUDP(data, control []byte) (n, controlLength, flags int, from *net.UDPAddr, err error) {
	for {
		n, controlLength, flags, from, err = d.conn.ReadMsgUDP(data, control)
		if !d.reader.wasShut(err) {
			return n, controlLength, flags, from, err
		}
	}
}
