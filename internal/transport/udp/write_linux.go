package udp

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// writeVectors is the arguments of one sendmmsg, with room for a whole batch.
type writeVectors struct {
	messages [link.MaxWrite]mmsghdr
	iovecs   [link.MaxWrite]unix.Iovec
	slots    [link.MaxWrite]struct {
		controls controls
		to       sockaddr
		train    link.Train
	}
	nMessages, nIovecs int
}

var writePool = sync.Pool{New: func() any { return new(writeVectors) }}

// add makes one message of a train.
func (v *writeVectors) add(t link.Train, ipv6 bool) {
	m, slot, first := &v.messages[v.nMessages], &v.slots[v.nMessages], v.nIovecs
	v.nMessages++
	for _, data := range t.Datagrams {
		if last := &v.iovecs[max(v.nIovecs-1, 0)]; v.nIovecs > first && adjoins(last, data) {
			last.SetLen(int(last.Len) + len(data))
			continue
		}
		v.iovecs[v.nIovecs].Base = &data[0]
		v.iovecs[v.nIovecs].SetLen(len(data))
		v.nIovecs++
	}
	slot.train = t
	m.Msghdr = unix.Msghdr{Name: &slot.to[0], Namelen: slot.to.set(t.To, ipv6), Iov: &v.iovecs[first]}
	m.SetIovlen(v.nIovecs - first)
	c := &slot.controls
	c.size = 0
	if len(t.Datagrams) > 1 {
		*(*uint16)(c.add(unix.SOL_UDP, unix.UDP_SEGMENT, 2)) = uint16(len(t.Datagrams[0]))
	}
	if t.From != (link.Local{}) {
		c.leaveFrom(t.From)
	}
	m.Control = (*byte)(unsafe.Pointer(&c.room))
	m.SetControllen(c.size)
}

// adjoins reports whether data lies just after a piece, so that the kernel can copy both at one go.
func adjoins(piece *unix.Iovec, data []byte) bool {
	return uintptr(unsafe.Pointer(piece.Base))+uintptr(piece.Len) == uintptr(unsafe.Pointer(&data[0]))
}

func (s *socket) Write(trains []link.Train, expires units.Instant) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.send(trains, s.offload.Load(), expires)
}

func (s *socket) send(trains []link.Train, offload bool, expires units.Instant) {
	v := writePool.Get().(*writeVectors)
	defer writePool.Put(v)
	v.nMessages, v.nIovecs = 0, 0
	for _, t := range trains {
		if offload {
			v.add(t, s.ipv6)
			continue
		}
		for i := range t.Datagrams {
			v.add(link.Train{From: t.From, To: t.To, Datagrams: t.Datagrams[i : i+1]}, s.ipv6)
		}
	}
	count := s.poller.count
	for next := 0; next < v.nMessages; {
		t := v.slots[next].train
		if link.Now() > expires {
			count.Drop(link.Stale, len(t.Datagrams))
			next++
			continue
		}
		n, errno := s.mmsg(unix.SYS_SENDMMSG, v.messages[next:v.nMessages])
		datagrams, bytes := 0, 0
		for range n {
			datagrams, bytes = datagrams+len(v.slots[next].train.Datagrams), bytes+int(v.messages[next].size)
			next++
		}
		count.Sent(datagrams, bytes)
		if errno != 0 {
			s.failed(t, errno, expires)
			next++
		}
	}
}

// failed deals with a train that the kernel would not take.
func (s *socket) failed(t link.Train, errno unix.Errno, expires units.Instant) {
	switch {
	case errno == unix.EAGAIN || errno == unix.ENOBUFS:
		s.poller.count.Drop(link.Overflow, len(t.Datagrams))
	case len(t.Datagrams) == 1:
		s.poller.count.Drop(link.Unsendable, 1)
	default:
		if errno == unix.EIO { // the interface cannot compute checksums, which offload needs
			s.offload.Store(false)
		}
		s.send([]link.Train{t}, false, expires) // singly, they may yet be fragmented to fit a narrow route
	}
}
