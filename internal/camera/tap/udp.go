package tap

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

// Nothing goes back over udp://, so its sender is timed as traceroute's last hop is: by an empty
// datagram to a port that is set aside for being closed. That takes no privilege, as a ping may.
// A ping stands in only while no probe is answered, since a box on the way may answer that for the sender.

const (
	// TraceroutePort is where the probes go.
	TraceroutePort = 33434
	// Hosts refuse no more than one datagram a second.
	probes, probeEvery, probePatience = 3, time.Second, 5 * time.Second
	// Silence may be a way back that is down for now, so the asking goes on, ever less often, up to seldom.
	seldom = 4 * time.Second
	// A firewall never answers, so pictures wait no longer than it takes anyway to open a stream and see it keep pace.
	probeAwaited = 1500 * time.Millisecond
	// Another host is taken for the sender once others have sent so many times as much, or mostLead datagrams
	// in a row. That happens no oftener than leastReign, so that forged addresses draw few probes.
	outnumbered, mostLead, leastReign = 4, 64, time.Second
)

// OpenUDP takes the port of a udp:// source. The caller must go on to Carry, which gives pass each datagram, to be read at once.
func OpenUDP(b Binding, pass func([]byte)) (*Tap, error) { return openUDP(b, echo, pass) }

// Reached returns when the datagram that is being passed came to this machine. It is only for pass to call.
func (t *Tap) Reached() time.Time { return t.reached }

// stopwatch is a way to time a host.
type stopwatch func(context.Context, netip.Addr) (took time.Duration, answered bool)

func openUDP(b Binding, ping stopwatch, pass func([]byte)) (*Tap, error) {
	source, err := b.listen()
	if err != nil {
		return nil, err
	}
	t := new(Tap)
	t.carry = func(life context.Context) {
		context.AfterFunc(life, func() { source.Close() })
		t.passUDP(life, source.(*net.UDPConn), b, ping, func(datagram []byte, _ netip.AddrPort) { pass(datagram) })
	}
	return t, nil
}

// passUDP hands on each datagram, with the socket of the host that is taken for the video's sender.
func (t *Tap) passUDP(life context.Context, source *net.UDPConn, b Binding, ping stopwatch, pass func([]byte, netip.AddrPort)) {
	source.SetReadBuffer(KeyframeRoom)
	var heard atomic.Bool
	go b.keepJoined(life, source, &heard)
	var chief chief
	var socket socket
	forget, reader := func() {}, newStampedReader(source)
	for buffer := make([]byte, 1<<16); ; {
		n, from, reached, err := reader.read(buffer)
		if err != nil {
			return
		}
		if heard.Store(true); !b.admits(from) {
			continue
		}
		now, host := time.Now(), from.Addr().Unmap()
		if another := chief.becomes(now, host); another || t.doubted.Load() {
			forget()
			forget = t.timeSender(life, chief.host, ping, !another)
			t.doubted.Store(false)
		}
		if host == chief.host && socket.changes(now, from) {
			t.Note(func(h *Heard) { h.NewSender = now })
		}
		t.reached = reached
		pass(buffer[:n], socket.address)
	}
}

// chief is the host that is taken for the video's sender. What a stray one sends beside it is skipped as noise.
type chief struct {
	host  netip.Addr
	since time.Time
	lead  int // over all others
}

// becomes takes a datagram, and reports whether its host has just become the chief.
func (c *chief) becomes(now time.Time, host netip.Addr) bool {
	if host == c.host {
		c.lead = min(c.lead+outnumbered, mostLead)
		return false
	}
	if c.lead = max(c.lead-1, 0); c.lead > 0 || now.Sub(c.since) < leastReign {
		return false
	}
	*c = chief{host, now, outnumbered}
	return true
}

// socket is the one from which the chief sends.
type socket struct {
	address netip.AddrPort
	since   time.Time
}

// changes takes a datagram, and reports whether it ends another socket's long run. Some senders use several at once.
func (s *socket) changes(now time.Time, from netip.AddrPort) bool {
	last := *s
	if from == last.address {
		return false
	}
	*s = socket{from, now}
	return last.address.IsValid() && now.Sub(last.since) >= leastReign
}

// timeSender starts to find the round trip to a host, and returns what stops that.
// One that has answered before has no firewall, so its pictures wait for as long as an answer can take.
func (t *Tap) timeSender(life context.Context, host netip.Addr, ping stopwatch, answers bool) context.CancelFunc {
	life, stop := context.WithCancel(life)
	var probed, pinged Heard
	var awaited bool
	note := func(f func()) {
		t.Note(func(h *Heard) {
			if f(); life.Err() != nil { // it is of the sender before
				return
			}
			if h.RoundTrip = probed.RoundTrip; awaited {
				h.RoundTrip = cmp.Or(probed.RoundTrip, pinged.RoundTrip)
			}
			h.Pending = h.RoundTrip == 0 && (!awaited || answers)
		})
	}
	note(func() {})
	time.AfterFunc(probeAwaited, func() { note(func() { awaited = true }) })
	time.AfterFunc((probes-1)*probeEvery+probePatience, func() { note(func() { answers = false }) })
	measure := func(life context.Context, ask stopwatch, found *Heard) {
		keepAsking(life, func() bool {
			took, answered := ask(life, host)
			if answered {
				note(func() { found.addRoundTrip(took) })
			}
			return answered
		})
	}
	standIn, relieve := context.WithCancel(life)
	go measure(standIn, ping, &pinged)
	go func() {
		defer relieve()
		measure(life, probe, &probed)
	}()
	return stop
}

// keepAsking goes on until enough answers have come for one of them to have met no queue. It waits for none.
func keepAsking(life context.Context, ask func() (answered bool)) {
	var answers atomic.Int32
	for n := 1; answers.Load() < probes; n++ {
		go func() {
			if ask() {
				answers.Add(1)
			}
		}()
		select {
		case <-time.After(min(time.Duration(1+n/(2*probes))*probeEvery, seldom)):
		case <-life.Done():
			return
		}
	}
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
