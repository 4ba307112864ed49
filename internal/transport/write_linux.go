package transport

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
)

// writeVectors is the arguments of one sendmmsg, with room for a whole batch.
type writeVectors struct {
	messages [batchPackets]mmsghdr
	iovecs   [batchPackets]unix.Iovec
	slots    [batchPackets]struct {
		header  unix.Cmsghdr
		segment uint16 // its data
		to      sockaddr
		train   train
	}
	nMessages, nIovecs int
}

var writePool = sync.Pool{New: func() any { return new(writeVectors) }}

// add makes one message of a train.
func (v *writeVectors) add(t train, ipv6 bool) {
	m, slot, first := &v.messages[v.nMessages], &v.slots[v.nMessages], v.nIovecs
	v.nMessages++
	for _, data := range t.datagrams {
		v.iovecs[v.nIovecs].Base = &data[0]
		v.iovecs[v.nIovecs].SetLen(len(data))
		v.nIovecs++
	}
	slot.train = t
	m.Msghdr = unix.Msghdr{Name: &slot.to[0], Namelen: slot.to.set(t.to, ipv6), Iov: &v.iovecs[first]}
	m.SetIovlen(len(t.datagrams))
	if len(t.datagrams) > 1 {
		slot.header.Level, slot.header.Type, slot.segment = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(len(t.datagrams[0]))
		slot.header.SetLen(unix.CmsgLen(2))
		m.Control = (*byte)(unsafe.Pointer(&slot.header))
		m.SetControllen(unix.CmsgSpace(2))
	}
}

func (s *socket) write(trains []train, expires units.Instant) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.send(trains, s.offload.Load(), expires)
}

func (s *socket) send(trains []train, offload bool, expires units.Instant) {
	v := writePool.Get().(*writeVectors)
	defer writePool.Put(v)
	v.nMessages, v.nIovecs = 0, 0
	for _, t := range trains {
		if offload {
			v.add(t, s.ipv6)
			continue
		}
		for i := range t.datagrams {
			v.add(train{t.to, t.datagrams[i : i+1]}, s.ipv6)
		}
	}
	count := &s.endpoint.count
	for next := 0; next < v.nMessages; {
		t := v.slots[next].train
		if Now() > expires {
			count.drop(Stale, len(t.datagrams))
			next++
			continue
		}
		n, errno := s.mmsg(unix.SYS_SENDMMSG, v.messages[next:v.nMessages])
		datagrams, bytes := 0, 0
		for range n {
			datagrams, bytes = datagrams+len(v.slots[next].train.datagrams), bytes+int(v.messages[next].size)
			next++
		}
		count.sent(datagrams, bytes)
		if errno != 0 {
			s.failed(t, errno, expires)
			next++
		}
	}
}

// failed deals with a train that the kernel would not take.
func (s *socket) failed(t train, errno unix.Errno, expires units.Instant) {
	switch {
	case errno == unix.EAGAIN || errno == unix.ENOBUFS:
		s.endpoint.count.drop(Overflow, len(t.datagrams))
	case len(t.datagrams) == 1:
		s.endpoint.count.drop(Unsendable, 1)
	default:
		if errno == unix.EIO { // the interface cannot compute checksums, which offload needs
			s.offload.Store(false)
		}
		s.send([]train{t}, false, expires) // singly, they may yet be fragmented to fit a narrow route
	}
}
