package transport

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
)

const readMessages = 32

// readVectors is the arguments of one recvmmsg.
type readVectors struct {
	messages [readMessages]mmsghdr
	slots    [readMessages]struct {
		control [12]uint64 // aligned for a cmsghdr
		iovec   unix.Iovec
		from    sockaddr
		data    []byte
	}
}

func newReadVectors(size int) *readVectors {
	v, arena := new(readVectors), make([]byte, readMessages*size)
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

var readPool = sync.Pool{New: func() any { return newReadVectors(maxDatagram) }}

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

// drain hands the loop what arrived before began, and perhaps a little more.
func (s *socket) drain(began units.Instant) {
	e, v := s.endpoint, s.vectors
	if v == nil {
		v = readPool.Get().(*readVectors)
		defer readPool.Put(v)
	}
	for arrived, n := units.Instant(0), readMessages; n == readMessages && arrived < began && s.fd >= 0; {
		n, _ = s.mmsg(unix.SYS_RECVMMSG, v.messages[:])
		wall := time.Now()
		read, datagrams, bytes := InstantOf(wall), 0, 0
		e.tick()
		if n > 1 {
			s.prefetch(v, n)
		}
		for i := range n {
			m, slot := &v.messages[i], &v.slots[i]
			stamp, segment := s.readControl(unsafe.Slice(m.Control, m.Controllen))
			arrived = s.stamps.arrival(stamp, wall.UnixNano(), read)
			train := slot.data[:m.size]
			if m.Flags&unix.MSG_TRUNC != 0 || len(train) == 0 {
				e.count.drop(Garbage, 1)
				train = nil
			}
			for data := range slices.Chunk(train, cmp.Or(segment, len(slot.data))) {
				e.receive(route{s, slot.from.get()}, data, arrived)
				datagrams++
			}
			bytes += len(train)
			v.rearm(i)
		}
		e.count.received(datagrams, bytes)
		if n < readMessages {
			s.stamps.emptied(wall.UnixNano(), read)
		}
	}
}

// prefetch fetches the sessions that n messages are for. Each step needs what
// the one before fetched, so it is taken for all of them before the next.
func (s *socket) prefetch(v *readVectors, n int) {
	var room [readMessages]*path
	paths := room[:0]
	for i := range n {
		if path := s.endpoint.routes[route{s, v.slots[i].from.get()}]; path != nil {
			prefetch.Of(path)
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		prefetch.Of(path.peer)
	}
	for _, path := range paths {
		prefetch.Slice(path.peer.keys.opener.sources)
		prefetch.Of(path.peer.keys.opener.context)
	}
}

// readControl returns a message's time of arrival in Unix nanoseconds, and the
// size of its datagrams; either may be zero. It counts those that the kernel had
// no room for.
func (s *socket) readControl(control []byte) (stamp int64, segment int) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		switch header.Type {
		case unix.SO_TIMESTAMPNS:
			stamp = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case unix.UDP_GRO:
			segment = int(binary.NativeEndian.Uint32(data))
		case unix.SO_RXQ_OVFL:
			total := binary.NativeEndian.Uint32(data)
			why := Overflow
			if s.sifting {
				why = Flood
			}
			s.endpoint.count.drop(why, int(total-s.overflow))
			s.overflow = total
		}
		control = rest
	}
	return stamp, segment
}
