package transport

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// connectAsPage returns a session through a tunnel, once reports cross its channel.
func connectAsPage(t *testing.T, config Config) pair { return connectPage(t, startRelay(t), config) }

func connectPage(t *testing.T, relay *probe, config Config) pair {
	config.Signal, config.AsPage = relay.signal, true
	page := start(t, config)
	page.dial(session.Request{Role: session.Watch, Steered: true})
	s := pair{relay, page, await(t, relay.opened), await(t, page.opened)}
	eventually(t, "the channel opens", func() bool {
		early := page.Stats().Dropped[Early]
		page.send(s.atViewer.id, receiverReport())
		return page.Stats().Dropped[Early] == early
	})
	await(t, relay.received)
	return s
}

func TestAPageGetsVideoAndItsGoodbyeIsHeard(t *testing.T) {
	s := connectAsPage(t, Config{})
	s.works(t, 1)
	s.viewer.do(func(units.Instant) { s.viewer.Close(s.atViewer.id) })
	if why := await(t, s.relay.closed); why.Detail != "closed by the far end" {
		t.Errorf("the relay was told %+v", why)
	}
}

func TestAPagesRecordsCannotBeForgedOrReplayed(t *testing.T) {
	var last atomic.Pointer[[]byte]
	socket := newNAT(t, func(outward bool, data []byte) bool {
		if outward && isDTLS(data) {
			last.Store(new(slices.Clone(data)))
		}
		return true
	})
	s := connectAsPage(t, socket.config())
	replayed := *last.Load()
	forged := slices.Clone(replayed)
	forged[recordlayer.FixedHeaderSize-3] += 100 // a sequence number that is yet to come
	for _, record := range [][]byte{replayed, forged} {
		socket.current().WriteTo(record, net.UDPAddrFromAddrPort(s.relay.Addr()))
	}
	eventually(t, "both are dropped", func() bool { return s.relay.Stats().Dropped[Forged] >= 2 })
	if len(s.relay.received) > 0 {
		t.Error("the machine was given one")
	}
	s.works(t, 1)
}

func TestAPageIsFollowedToANewAddressByItsReportsAlone(t *testing.T) {
	const bindingRequest = 0x00
	var moved atomic.Bool
	socket := newNAT(t, func(outward bool, data []byte) bool { return !(moved.Load() && outward && data[0] == bindingRequest) })
	s := connectAsPage(t, socket.config())
	moved.Store(true)
	to := socket.rebind()
	s.viewer.send(s.atViewer.id, receiverReport())
	await(t, s.relay.received)
	if got := await(t, s.relay.moved); got != to {
		t.Errorf("it moved to %v, want %v", got, to)
	}
}
