package ingest

import (
	"errors"
	"net"
	"os"
	"reflect"
	"sync"
	"time"

	"github.com/datarhei/gosrt/packet"
)

// readSocketOf takes over the reading of a listener's or a caller's own socket, until the library closes that.
// The library's reader drops whatever finds its queue full. It cannot be stopped, but it waits while we hold the socket's lock for reading.
// If we cannot, it goes on, and what it drops is told of as a loss.
func (e *srtEvents) readSocketOf(owner any) {
	queue, theirs := unexported[chan packet.Packet](owner, "rcvQueue"), socketOf(owner)
	between := unexported[sync.RWMutex](owner, "shutdownLock") // which its reader takes between two reads
	if queue == nil || theirs == nil || between == nil {
		return
	}
	lock, err := theirs.SyscallConn()
	if err != nil {
		return
	}
	ours, err := duplicate(theirs)
	if err != nil {
		return
	}
	between.Lock()
	defer between.Unlock()
	locked := make(chan struct{})
	go func() {
		defer ours.Close()
		hold := func(uintptr) bool {
			close(locked)
			go (&sharedSRT{ours, *queue, e}).readPort(e.open)
			<-e.open.Done()
			return true
		}
		for errors.Is(lock.Read(hold), os.ErrDeadlineExceeded) {
			theirs.SetReadDeadline(time.Time{})
		}
		e.markEnded()
	}()
	for {
		theirs.SetReadDeadline(time.Now()) // so that its reader lets go
		select {
		case <-time.After(time.Millisecond):
		case <-locked:
			return
		case <-e.open.Done():
			return
		}
	}
}

func socketOf(owner any) *net.UDPConn {
	if called := unexported[*net.UDPConn](owner, "pc"); called != nil {
		return *called
	}
	field := reflect.ValueOf(owner).Elem().FieldByName("pc")
	if field.Kind() != reflect.Pointer {
		return nil
	}
	conn := unexported[net.PacketConn](reflect.NewAt(field.Type().Elem(), field.UnsafePointer()).Interface(), "PacketConn")
	if conn == nil {
		return nil
	}
	socket, _ := (*conn).(*net.UDPConn)
	return socket
}

func duplicate(socket *net.UDPConn) (*net.UDPConn, error) {
	file, err := socket.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

// isFor reports whether a packet with its socket's id is its peer's, and no handshake.
func (c *srtCall) isFor(p packet.Packet) bool {
	h := p.Header()
	from := h.Addr.(*net.UDPAddr)
	return from.Port == c.peer.Port && from.IP.Equal(c.peer.IP) && (!h.IsControlPacket || h.ControlType != packet.CTRLTYPE_HANDSHAKE)
}
