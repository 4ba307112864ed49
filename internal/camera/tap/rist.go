package tap

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"sync/atomic"
	"time"
)

// OpenRIST passes datagrams both ways on the one port of RIST's main profile, and times their sender as that
// of udp:// is. It calls the source if it is told where, and ffmpeg then calls it. The caller must go on to Carry.
func OpenRIST(b Binding, called *net.UDPAddr, buffer time.Duration) (*Tap, error) {
	outer, err := b.listen()
	if err != nil {
		return nil, err
	}
	loopback := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
	inner, innerErr := net.ListenUDP("udp", loopback)
	free, freeErr := net.ListenUDP("udp", loopback)
	if free != nil {
		defer free.Close()
	}
	if err := errors.Join(innerErr, freeErr); err != nil {
		if outer.Close(); inner != nil {
			inner.Close()
		}
		return nil, err
	}
	t := &Tap{Inner: url.URL{Scheme: "rist", Host: inner.LocalAddr().String()}, heard: Heard{Latency: buffer}}
	var source, ffmpeg atomic.Pointer[net.UDPAddr]
	if source.Store(called); called == nil {
		ffmpeg.Store(free.LocalAddr().(*net.UDPAddr))
		t.Inner.Host = free.LocalAddr().String()
	}
	t.carry = func(life context.Context) {
		context.AfterFunc(life, func() { outer.Close(); inner.Close() })
		go func() {
			for datagram := make([]byte, 1<<16); life.Err() == nil; {
				n, from, err := inner.ReadFromUDP(datagram)
				if err != nil {
					continue
				}
				ffmpeg.CompareAndSwap(nil, from)
				if to := source.Load(); to != nil && from.Port == ffmpeg.Load().Port {
					outer.WriteTo(datagram[:n], to) // one that fails is a loss like any other
				}
			}
		}()
		t.passUDP(life, outer.(*net.UDPConn), b, echo, func(datagram []byte, sender netip.AddrPort) {
			if source.Store(net.UDPAddrFromAddrPort(sender)); ffmpeg.Load() != nil {
				inner.WriteTo(datagram, ffmpeg.Load())
			}
		})
	}
	return t, nil
}
