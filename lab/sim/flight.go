package sim

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	leastTCPTimeout             = 200 * time.Millisecond
	tcpAck          units.Bytes = 64 // with timestamps and a SACK block
)

// signal sends the far host one packet that is not RTP or RTCP.
func (e *end) signal(size units.Bytes, client netip.AddrPort, effect func(client netip.AddrPort)) {
	e.emit(size, client, false, effect)
}

func (e *end) emit(size units.Bytes, client netip.AddrPort, kernel bool, effect func(client netip.AddrPort)) {
	p := e.host.stock().packet(nil, nil)
	p.size, p.kernel, p.flow, p.client, p.effect = size, kernel, e.flow, client, effect
	e.host.transmit(p, e.peer)
}

// segments is a set of a flight's packets, a bit for each.
type segments uint8

// flight is one message on a TCP connection. The kernels see to it, whether or
// not their processes are frozen: every segment is acknowledged, and only those
// that are missing are sent again, at once if a later one has arrived (RFC 6675)
// and otherwise after a timeout that doubles. There is no tail loss probe, so
// the loss of a last segment costs more than it would on Linux.
type flight struct {
	from   *end
	size   units.Bytes
	client netip.AddrPort
	all    segments
	whole  func(client netip.AddrPort)

	acked, hurried segments // the sender's to touch
	got            segments // the receiver's
}

// write sends a message by TCP. The far host's process calls whole, once.
func (e *end) write(size units.Bytes, client netip.AddrPort, roundTrip time.Duration, whole func(client netip.AddrPort)) {
	f := &flight{from: e, size: size, client: client, all: 1<<((size+netem.MTU-1)/netem.MTU) - 1, whole: whole}
	// RFC 6298 §2.2, with the least that Linux allows for the variation.
	f.persist(roundTrip+max(2*roundTrip, leastTCPTimeout), e.host.Now()+connectLimit)
}

func (f *flight) persist(timeout, until time.Duration) {
	if h := f.from.host; f.acked != f.all && h.Now() < until {
		f.send(f.all &^ f.acked)
		h.After(timeout, func() { f.persist(2*timeout, until) })
	}
}

func (f *flight) send(which segments) {
	for left, one := f.size, segments(1); left > 0; left, one = left-netem.MTU, one<<1 {
		if which&one != 0 {
			f.from.emit(min(left, netem.MTU), f.client, true, func(netip.AddrPort) { f.receive(one) })
		}
	}
}

func (f *flight) receive(one segments) {
	far, before := f.from.far, f.got
	got := before | one
	f.got = got
	far.emit(tcpAck, f.client, true, func(netip.AddrPort) {
		f.acked |= got
		passed := (one - 1) &^ f.acked &^ f.hurried
		f.hurried |= passed
		f.send(passed)
	})
	if got == f.all && before != f.all {
		far.host.whenAwake(func() { f.whole(f.client) })
	}
}
