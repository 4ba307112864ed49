package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

const (
	// busOverhead is what IP, TCP, TLS and NATS add to a subject and its message.
	busOverhead units.Bytes = 20 + 32 + 22 + 24
	// busReconnect is how long relays take to find that NATS is back.
	busReconnect = 500 * time.Millisecond
)

// bus stands in for NATS. A message crosses the backbone once to reach each
// subscriber, as between the servers that relays embed. What the backbone
// loses stays lost, which is harsher than TCP.
type bus struct {
	*host
	outages     int
	subscribers map[string][]*relay
}

func newBus(m *sim) *bus {
	b := &bus{m.newHost(m.world.Island(viewerStage), scenario.Cluster, len(m.relays), scenario.Clock{}), 0, map[string][]*relay{}}
	if m.layEdges(); len(m.relays) == 1 {
		return b
	}
	for _, from := range append(hostsOf(m.relays), b.host) {
		for _, to := range m.relays {
			from.backbone = append(from.backbone, m.backbone(from.Island, to.Island, uint64(from.index<<16|to.index)))
		}
	}
	m.layTrunks(b)
	return b
}

func hostsOf(relays []*relay) (hosts []*host) {
	for _, r := range relays {
		hosts = append(hosts, r.host)
	}
	return hosts
}

// busClient is one relay's session.Bus.
type busClient struct {
	bus   *bus
	relay *relay
}

var _ session.Bus = busClient{}

// tell has f run on the bus. Subscriptions get through even to a bus that is
// away, since a real client makes them again when it reconnects.
func (c busClient) tell(f func()) { c.relay.Post(c.bus.Island, c.relay.Now(), vtime.Func(f)) }

// Subscribe implements session.Bus.
func (c busClient) Subscribe(subject string) {
	c.tell(func() {
		if all := c.bus.subscribers[subject]; !slices.Contains(all, c.relay) {
			c.bus.subscribers[subject] = append(all, c.relay)
		}
	})
}

// Unsubscribe implements session.Bus.
func (c busClient) Unsubscribe(subject string) { c.tell(func() { c.leave(subject) }) }

func (c busClient) disconnect() {
	c.tell(func() {
		for subject := range c.bus.subscribers {
			c.leave(subject)
		}
	})
}

func (c busClient) leave(subject string) {
	c.bus.subscribers[subject] = slices.DeleteFunc(c.bus.subscribers[subject], func(r *relay) bool { return r == c.relay })
}

// Publish implements session.Bus.
func (c busClient) Publish(subject string, message []byte) {
	if c.relay.isCut(scenario.Cluster, scenario.Outbound) || c.relay.degraded.loses(scenario.Cluster, scenario.Outbound) {
		return
	}
	message = bytes.Clone(message)
	c.tell(func() {
		for _, to := range c.bus.subscribers[subject] {
			if to != c.relay && c.bus.outages+c.relay.busOutages+to.busOutages == 0 && to.side == c.relay.side && to.busSide == c.relay.busSide && to.edgeName == c.relay.edgeName {
				c.bus.deliver(c.relay, to, subject, message)
			}
		}
	})
}

func (b *bus) deliver(from, to *relay, subject string, message []byte) {
	p := b.stock().packet(nil, nil)
	p.size = busOverhead + units.Bytes(len(subject)+len(message))
	p.effect = func(netip.AddrPort) {
		if to.process != nil {
			to.controlBeside(func(now units.Instant) { to.process.Heard(now, subject, message) })
			to.touch()
		}
	}
	from.busServer.transmit(p, to.host)
}
