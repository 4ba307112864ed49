package tap

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

const dialPatience = 10 * time.Second

// TimeCaller times one that is asked nothing, over bare TCP.
func (t *Tap) TimeCaller(life context.Context, conn *net.TCPConn) {
	if took := handshakeTime(conn); took > 0 {
		t.NoteRoundTrip(took)
	} else {
		t.timeSender(life, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), echo, false)
	}
}

// keepAlive lets a link be out for ten minutes. The usual nine probes would end it after 150 s, with what its source has queued.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 15 * time.Second, Count: 40}

// refused reports whether a host has answered that nothing listens there.
func refused(err error) bool {
	const onWindows = syscall.Errno(10061) // WSAECONNREFUSED
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, onWindows)
}

// connect returns how long TCP's handshake took too, without the time to look the name up or to try its other addresses.
func connect(ctx context.Context, address string) (net.Conn, time.Duration, error) {
	var began sync.Map // by address, since two may be tried at once
	dialer, start := net.Dialer{Timeout: dialPatience, KeepAliveConfig: keepAlive}, time.Now()
	dialer.Control = func(_, to string, _ syscall.RawConn) error {
		began.Store(to, time.Now())
		return nil
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, 0, err
	}
	if at, ok := began.Load(conn.RemoteAddr().String()); ok {
		start = at.(time.Time)
	}
	return conn, time.Since(start), nil
}
