package tap

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// srtPath passes SRT's datagrams between a source and ffmpeg.
type srtPath struct {
	*Tap
	outer, inner *net.UDPConn
	listening    bool
	keys         srtKeys

	mu             sync.Mutex
	source, ffmpeg netip.AddrPort
	called         []byte // the control message that came with the source's last datagram
	handshake      srtHandshake
	concluded      time.Time // when the source last showed its keys
}

func (t *Tap) openSRT(listen bool) error {
	at, err := net.ResolveUDPAddr("udp", address(t.Inner))
	if err != nil {
		return err
	}
	t.heard.Pending = true
	p := &srtPath{Tap: t, listening: listen}
	p.keys, t.Rest = hideSRT(t.access.Rest)
	if !listen {
		p.source, at = unmapped(at.AddrPort()), nil
		close(t.Called)
	}
	loopback := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
	var outerErr, innerErr error
	p.outer, outerErr = net.ListenUDP("udp", at)
	p.inner, innerErr = net.ListenUDP("udp", loopback)
	free, freeErr := net.ListenUDP("udp", loopback)
	if free != nil {
		defer free.Close()
	}
	if err := errors.Join(outerErr, innerErr, freeErr); err != nil {
		p.close()
		return err
	}
	p.outer.SetReadBuffer(keyframeRoom) // if the system allows less, SRT repairs what overflows
	if listen && (at.IP == nil || at.IP.IsUnspecified()) {
		askWhatIsCalled(p.outer)
	}
	if t.Inner.Host = p.inner.LocalAddr().String(); listen {
		p.ffmpeg = unmapped(free.LocalAddr().(*net.UDPAddr).AddrPort())
		t.Inner.Host = p.ffmpeg.String()
	}
	t.carry = func(life context.Context) {
		context.AfterFunc(life, p.close)
		go p.pass(p.inner, p.outer, p.fromFFmpeg)
		p.pass(p.outer, p.inner, p.fromSource)
	}
	return nil
}

func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

func (p *srtPath) close() {
	for _, socket := range []*net.UDPConn{p.outer, p.inner} {
		if socket != nil {
			socket.Close()
		}
	}
}

// pass sends each datagram where route says, if anywhere, until the sockets are closed.
func (p *srtPath) pass(in, out *net.UDPConn, route func(netip.AddrPort, srtPacket) netip.AddrPort) {
	for buffer, control := make([]byte, 1<<16), make([]byte, controlRoom); ; {
		n, controlled, _, from, err := in.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || n < srtHeader {
			continue
		}
		p.mu.Lock()
		to := route(unmapped(from), buffer[:n])
		var via []byte
		if out == p.outer {
			via = answerFrom(p.called)
		} else if to.IsValid() {
			p.called = append(p.called[:0], control[:controlled]...)
		}
		p.mu.Unlock()
		if !to.IsValid() {
			continue
		}
		datagram := buffer[:n]
		if out == p.outer {
			datagram = p.keys.out(datagram, p.listening)
		}
		if via != nil {
			if _, _, err := out.WriteMsgUDPAddrPort(datagram, via, to); err == nil {
				continue
			}
		}
		out.WriteToUDPAddrPort(datagram, to) // one that fails is a loss like any other
	}
}

// fromSource lets anybody try a handshake until ffmpeg has accepted one, and nobody else after.
func (p *srtPath) fromSource(from netip.AddrPort, packet srtPacket) netip.AddrPort {
	if calls := p.listening && !p.handshake.agreed && packet.kind() == srtKindHandshake; from != p.source && !calls {
		return netip.AddrPort{}
	}
	if refusal := p.keys.in(packet, p.listening); refusal != "" {
		p.access.refuse(net.UDPAddrFromAddrPort(from), refusal)
		return netip.AddrPort{}
	}
	if from != p.source {
		if time.Since(p.concluded) < time.Second { // ffmpeg's answer would be this one's
			return netip.AddrPort{}
		}
		p.source, p.handshake = from, srtHandshake{}
	}
	if packet.concludes() && p.keys != (srtKeys{}) {
		p.concluded = time.Now()
	}
	if bound, ok := p.handshake.heard(time.Now(), packet); ok {
		p.noteRoundTrip(bound)
	}
	p.noteLatency()
	return p.ffmpeg
}

func (p *srtPath) fromFFmpeg(from netip.AddrPort, packet srtPacket) netip.AddrPort {
	if !p.ffmpeg.IsValid() {
		p.ffmpeg = from
	}
	if from != p.ffmpeg {
		return netip.AddrPort{}
	}
	waiting := p.listening && !p.handshake.agreed
	if p.handshake.said(time.Now(), packet); waiting && p.handshake.agreed {
		close(p.Called)
	}
	p.noteLatency()
	return p.source
}

func (p *srtPath) noteLatency() { p.note(func(h *Heard) { h.Latency = p.handshake.latency }) }
