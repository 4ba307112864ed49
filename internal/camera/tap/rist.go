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
// of udp:// is. It calls the source if it is told where. The caller must go on to Carry.
//
// ffmpeg calls the tap whichever way the source does, since any user of the machine can share a port on which librist listens.
// Only a listener checks a caller's password, though, so for that ffmpeg must listen.
func OpenRIST(b Binding, called *net.UDPAddr, ffmpegListens bool, buffer time.Duration) (*Tap, error) {
	outer, err := b.listen()
	if err != nil {
		return nil, err
	}
	loopback := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
	inner, innerErr := net.ListenUDP("udp", loopback)
	lent, lentErr := net.ListenUDP("udp", loopback)
	if lentErr == nil {
		lentErr = lendPort(lent)
	}
	closeAll := func() {
		outer.Close()
		for _, socket := range []*net.UDPConn{inner, lent} {
			if socket != nil {
				socket.Close()
			}
		}
	}
	if err := errors.Join(innerErr, lentErr); err != nil {
		closeAll()
		return nil, err
	}
	t := &Tap{Inner: url.URL{Scheme: "rist", Host: inner.LocalAddr().String()}, heard: Heard{Latency: buffer}}
	var source, ffmpeg atomic.Pointer[net.UDPAddr]
	replay := &ristReplay{buffer: buffer}
	if source.Store(called); ffmpegListens {
		t.Inner.Host = lent.LocalAddr().String()
	}
	lentAgain := make(chan struct{}, 1)
	t.Replay = func() {
		replay.owe()
		if ffmpeg.Store(nil); ffmpegListens && len(lentAgain) == 0 {
			lendPort(lent) // if that fails, so does ffmpeg
			lentAgain <- struct{}{}
		}
	}
	send := func(datagram []byte) {
		if to := ffmpeg.Load(); to != nil {
			inner.WriteTo(datagram, to)
		}
	}
	t.carry = func(life context.Context) {
		context.AfterFunc(life, closeAll)
		go func() {
			for ffmpegListens && awaitBorrower(life, lent) {
				ffmpeg.Store(lent.LocalAddr().(*net.UDPAddr))
				replay.repay(send)
				select {
				case <-lentAgain:
				case <-life.Done():
				}
			}
		}()
		go func() {
			var callers ownCallers
			for datagram := make([]byte, 1<<16); life.Err() == nil; {
				n, from, err := inner.ReadFromUDP(datagram)
				if err != nil {
					continue
				}
				if !ffmpegListens && ffmpeg.Load() == nil && callers.has(from) {
					ffmpeg.Store(from)
					replay.repay(send)
				}
				if to, own := source.Load(), ffmpeg.Load(); to != nil && own != nil && from.Port == own.Port && from.IP.Equal(own.IP) {
					outer.WriteTo(datagram[:n], to) // one that fails is a loss like any other
				}
			}
		}()
		t.passUDP(life, outer.(*net.UDPConn), b, echo, func(datagram []byte, sender netip.AddrPort) {
			source.Store(net.UDPAddrFromAddrPort(sender))
			replay.pass(datagram, send)
		})
	}
	return t, nil
}
