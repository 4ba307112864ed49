package tap

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"syscall"
	"time"
)

// Nothing goes back over udp://, so its sender is timed as traceroute's last hop is: by an empty
// datagram to a port that is set aside for being closed. That takes no privilege, as a ping may.

const (
	// TraceroutePort is where the probes go.
	TraceroutePort = 33434
	// Hosts refuse no more than one datagram a second.
	probes, probeEvery, probePatience = 3, time.Second, 5 * time.Second
	// A firewall never answers, so pictures wait no longer than it takes anyway to open a stream and see it keep pace.
	probeAwaited = 1500 * time.Millisecond
	// senderGone is the silence after which another address is taken for the sender's.
	senderGone = time.Second
)

// OpenUDP takes the port of a unicast udp:// source, on every address as ffmpeg would. The caller must go on to Carry.
func OpenUDP(port string) (*Tap, error) {
	source, err := net.ListenPacket("udp", ":"+port)
	if err != nil {
		return nil, err
	}
	free, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		source.Close()
		return nil, err
	}
	defer free.Close()
	t := &Tap{Inner: url.URL{Scheme: "udp", Host: free.LocalAddr().String()}}
	t.carry = func(life context.Context) {
		context.AfterFunc(life, func() { source.Close() })
		t.passUDP(life, source.(*net.UDPConn), free.LocalAddr())
	}
	return t, nil
}

func (t *Tap) passUDP(life context.Context, source *net.UDPConn, ffmpeg net.Addr) {
	source.SetReadBuffer(keyframeRoom)
	var sender netip.Addr
	var heard time.Time
	forget := func() {}
	for buffer := make([]byte, 1<<16); ; {
		n, from, err := source.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if host := from.Addr().Unmap(); host == sender {
			heard = time.Now()
		} else if time.Since(heard) > senderGone {
			forget()
			sender, heard, forget = host, time.Now(), t.timeSender(life, host)
		}
		source.WriteTo(buffer[:n], ffmpeg) // one that fails is a loss like any other
	}
}

// timeSender starts to find the round trip to a host, and returns what stops that.
func (t *Tap) timeSender(life context.Context, host netip.Addr) context.CancelFunc {
	life, stop := context.WithCancel(life)
	note := func(f func(*Heard)) {
		t.note(func(h *Heard) {
			if life.Err() == nil { // or it is of the sender before
				f(h)
			}
		})
	}
	note(func(h *Heard) { h.RoundTrip, h.Pending = 0, true })
	time.AfterFunc(probeAwaited, func() { note(func(h *Heard) { h.Pending = false }) })
	for n := range time.Duration(probes) {
		time.AfterFunc(n*probeEvery, func() {
			if took, answered := probe(life, host); answered {
				note(func(h *Heard) { h.addRoundTrip(took) })
			}
		})
	}
	return stop
}

func probe(life context.Context, host netip.Addr) (took time.Duration, answered bool) {
	conn, err := new(net.Dialer).DialContext(life, "udp", netip.AddrPortFrom(host, TraceroutePort).String())
	if err != nil {
		return 0, false
	}
	defer conn.Close()
	asked := time.Now()
	conn.SetDeadline(asked.Add(probePatience))
	if _, err = conn.Write(nil); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return time.Since(asked), err == nil || errors.Is(err, syscall.ECONNREFUSED)
}
