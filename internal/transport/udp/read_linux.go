package udp

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// readVectors is the arguments of one recvmmsg.
type readVectors struct {
	messages [MaxRead]mmsghdr
	slots    [MaxRead]struct {
		control [16]uint64 // aligned for a cmsghdr
		iovec   unix.Iovec
		from    sockaddr
		data    []byte
		told
	}
	senders [MaxRead]link.Route // each slot's addresses, decoded
}

// told is what the kernel says of a message. Any of it may be zero.
type told struct {
	stamp   int64 // of its arrival, in Unix nanoseconds
	segment int   // the size of its datagrams
	local   link.Local
}

func newReadVectors(size int) *readVectors {
	v, arena := new(readVectors), make([]byte, MaxRead*size)
	for i := range v.messages {
		m, slot := &v.messages[i], &v.slots[i]
		slot.data = arena[i*size:][:size]
		slot.iovec.Base = &slot.data[0]
		slot.iovec.SetLen(size)
		m.Name, m.Control, m.Iov = &slot.from[0], (*byte)(unsafe.Pointer(&slot.control)), &slot.iovec
		m.SetIovlen(1)
		v.rearm(i)
	}
	return v
}

var readPool = sync.Pool{New: func() any { return newReadVectors(link.MaxDatagram) }}

// coalesce lets the kernel hand over a train as one message (UDP_GRO). That
// takes far larger buffers, so it is for the port alone.
func (s *socket) coalesce() {
	if unix.SetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_GRO, 1) == nil {
		s.vectors = newReadVectors(1<<16 + 1<<10) // not a power of two, lest all share their cache sets
	}
}

// rearm restores the lengths that the kernel overwrites.
func (v *readVectors) rearm(i int) {
	v.messages[i].Namelen = uint32(len(sockaddr{}))
	v.messages[i].SetControllen(int(unsafe.Sizeof(v.slots[i].control)))
}

// Another implements Shared.
func (s *socket) Another() Shared {
	other := &socket{poller: s.poller, fd: s.fd, first: s}
	other.coalesce()
	return other
}

// DrainTo implements Shared.
func (s *socket) DrainTo(began units.Instant, to Receiver) {
	count, v, own := s.poller.count, s.vectors, cmp.Or(s.first, s)
	if v == nil {
		v = readPool.Get().(*readVectors)
		defer readPool.Put(v)
	}
	for arrived, n := units.Instant(0), MaxRead; n == MaxRead && arrived < began && s.fd >= 0; {
		n, _ = s.mmsg(unix.SYS_RECVMMSG, v.messages[:])
		wall := time.Now()
		read, datagrams, bytes := link.InstantOf(wall), 0, 0
		for i := range n {
			m, slot := &v.messages[i], &v.slots[i]
			slot.told = s.readControl(unsafe.Slice(m.Control, m.Controllen))
			v.senders[i] = link.Route{Link: own, Local: slot.local, Addr: slot.from.get()}
		}
		to.Prepare(v.senders[:n])
		for i := range n {
			m, slot := &v.messages[i], &v.slots[i]
			arrived = s.stamps.arrival(slot.stamp, wall.UnixNano(), read)
			train := slot.data[:m.size]
			if m.Flags&unix.MSG_TRUNC != 0 || len(train) == 0 {
				count.Drop(link.Garbage, 1)
				train = nil
			}
			for data := range slices.Chunk(train, cmp.Or(slot.segment, len(slot.data))) {
				to.Receive(v.senders[i], data, arrived)
				datagrams++
			}
			bytes += len(train)
			v.rearm(i)
		}
		count.Received(datagrams, bytes)
		if n < MaxRead {
			s.stamps.emptied(wall.UnixNano(), read)
		}
	}
}

// readControl reads a message's control messages. It counts the datagrams that the kernel had no room for.
func (s *socket) readControl(control []byte) (t told) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		if control = rest; s.first != nil && header.Level == unix.SOL_SOCKET {
			continue
		}
		switch header.Type { // those that are asked for differ, whatever their level
		case unix.IP_PKTINFO:
			t.local = s.locals.of4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])))
		case unix.IPV6_PKTINFO:
			t.local = s.locals.of6((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])))
		case unix.SO_TIMESTAMPNS:
			t.stamp = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case unix.UDP_GRO:
			t.segment = int(binary.NativeEndian.Uint32(data))
		case unix.SO_RXQ_OVFL:
			total := binary.NativeEndian.Uint32(data)
			why := link.Overflow
			if s.sifting {
				why = link.Flood
			}
			s.poller.count.Drop(why, int(total-s.overflow))
			s.overflow = total
		}
	}
	return t
}
