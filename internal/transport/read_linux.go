package transport

import (
	"encoding/binary"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/units"
)

const readPackets = 32

// readVectors is the arguments of one recvmmsg.
type readVectors struct {
	messages [readPackets]mmsghdr
	slots    [readPackets]struct {
		control [8]uint64 // aligned for a cmsghdr
		iovec   unix.Iovec
		from    sockaddr
		data    [maxDatagram]byte
	}
}

var readPool = sync.Pool{New: func() any {
	v := new(readVectors)
	for i := range v.messages {
		m, slot := &v.messages[i], &v.slots[i]
		slot.iovec.Base = &slot.data[0]
		slot.iovec.SetLen(len(slot.data))
		m.Name, m.Control, m.Iov = &slot.from[0], (*byte)(unsafe.Pointer(&slot.control)), &slot.iovec
		m.SetIovlen(1)
		v.rearm(i)
	}
	return v
}}

// rearm restores the lengths that the kernel overwrites.
func (v *readVectors) rearm(i int) {
	v.messages[i].Namelen = uint32(len(sockaddr{}))
	v.messages[i].SetControllen(int(unsafe.Sizeof(v.slots[i].control)))
}

// drain hands the loop what arrived before began, and perhaps a little more.
func (s *socket) drain(began units.Instant) {
	e, v := s.endpoint, readPool.Get().(*readVectors)
	defer readPool.Put(v)
	for arrived, n := units.Instant(0), readPackets; n == readPackets && arrived < began && s.fd >= 0; {
		n, _ = s.mmsg(unix.SYS_RECVMMSG, v.messages[:])
		// The kernel stamps by the wall clock, which may be set at any time.
		wall := time.Now()
		read, bytes := InstantOf(wall), 0
		e.tick()
		for i := range n {
			m, slot := &v.messages[i], &v.slots[i]
			arrived = read
			if stamp := s.readControl(unsafe.Slice(m.Control, m.Controllen)); stamp != 0 {
				arrived -= units.Instant(min(max(wall.UnixNano()-stamp, 0), int64(consentTimeout)))
			}
			if m.Flags&unix.MSG_TRUNC != 0 {
				e.count.drop(Garbage, 1)
			} else {
				e.receive(route{s, slot.from.get()}, slot.data[:m.size], arrived)
			}
			bytes += int(m.size)
			v.rearm(i)
		}
		e.count.packetsIn.Add(uint64(n))
		e.count.bytesIn.Add(int64(bytes))
	}
}

// readControl returns a datagram's time of arrival in Unix nanoseconds, or zero,
// and counts the datagrams that the kernel had no room for before it.
func (s *socket) readControl(control []byte) (stamp int64) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		switch header.Type {
		case unix.SO_TIMESTAMPNS:
			stamp = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case unix.SO_RXQ_OVFL:
			total := binary.NativeEndian.Uint32(data)
			s.endpoint.count.drop(Overflow, int(total-s.overflow))
			s.overflow = total
		}
		control = rest
	}
	return stamp
}
