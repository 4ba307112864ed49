package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const udpHeaders = 20 + 8

func measureShapers() ([]shaping, error) {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) == 0 || interfaces[0].Flags&net.FlagUp != 0 {
		return nil, errors.Join(err, errors.New("this is not a new network namespace; run scripts/netem-check"))
	}
	if err := run("ip link set lo up"); err != nil {
		return nil, err
	}
	all := shapings()
	for _, s := range all {
		// The rate is of IP bytes, as in scenarios, so the link layer's header is taken off.
		err := run("tc qdisc add dev lo root stab overhead -14 tbf rate %dbit burst %d limit %d", s.Capacity, s.lane().Bucket(), s.lane().QueueLimit())
		if err != nil {
			return nil, err
		}
		if err := errors.Join(s.kernel(), run("tc qdisc del dev lo root")); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// kernel sends the packets across loopback, and fills in when each really entered
// and left. The kernel stamps a packet as it leaves the qdisc, so reading can wait.
func (s shaping) kernel() error {
	c, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer c.Close()
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var stamping error
	err = raw.Control(func(fd uintptr) { stamping = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	if err = errors.Join(err, stamping, c.SetReadBuffer(1<<20), c.SetWriteBuffer(1<<20)); err != nil {
		return err
	}
	start, buffer, control := time.Now().Add(100*time.Millisecond), make([]byte, 1500), make([]byte, 64)
	for i := range s.Packets {
		p := &s.Packets[i]
		sleepUntil(start.Add(time.Duration(p[1]) * time.Microsecond))
		binary.BigEndian.PutUint16(buffer, uint16(i))
		p[1] = time.Since(start).Microseconds()
		if _, err := c.WriteTo(buffer[:p[0]-udpHeaders], c.LocalAddr()); err != nil {
			return err
		}
	}
	err = c.SetReadDeadline(time.Now().Add(2 * s.Size))
	for err == nil {
		var stamp unix.Timeval
		if _, _, _, _, err = c.ReadMsgUDP(buffer, control); err == nil {
			_, err = binary.Decode(control[unix.CmsgLen(0):], binary.NativeEndian, &stamp)
			s.Packets[binary.BigEndian.Uint16(buffer)][2] = time.Unix(stamp.Unix()).Sub(start).Microseconds()
		}
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("%s: %w", s.Load, err)
	}
	return nil
}
