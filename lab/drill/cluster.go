package drill

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	// startPatience is how long relays get to become ready, on however slow a machine.
	startPatience = time.Minute
)

// startRelays returns once every relay is ready.
func (d *drill) startRelays(ctx context.Context) error {
	if len(d.Relays) > 0 {
		for i, text := range d.Relays {
			address, _ := whip.ParseAddress(text) // checked already
			d.addRelay(i, string(address))
		}
		return nil
	}
	for i := range d.scenario.Relays {
		d.addRelay(i, scenario.RelayURL(i))
	}
	d.nats = new(nats)
	if err := d.nats.up(); err != nil {
		return err
	}
	d.layEdges()
	secret := token.NewSecret()
	for i, n := range d.relays {
		n.settings = settings{URL: n.url, Secret: secret, Capacity: n.zone.RelayCapacity, Zone: string(n.zone.Name), Asymmetry: d.Asymmetry, MaxDelay: d.scenario.MaxDelay()}
		n.settings.Loops = d.scenario.RelayLoops
		n.settings.Sites, n.settings.ClockError = d.scenario.SiteList(onLoopback), d.scenario.RelayClock(i)
		if err := n.connect(); err != nil {
			return err
		}
	}
	first := slices.DeleteFunc(slices.Clone(d.relays), func(n *node) bool { return n.zone.From > 0 })
	for _, n := range first {
		if err := n.spawn(); err != nil {
			return err
		}
	}
	for _, n := range first {
		select {
		case <-n.process.Load().ready:
		case <-time.After(startPatience):
			return fmt.Errorf("relay %d was not ready within %v%s", n.index, startPatience, n.seeLog())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (d *drill) stopRelays() {
	for _, n := range d.relays {
		n.kill()
	}
	if d.nats != nil {
		d.nats.down()
	}
}

func (d *drill) addRelay(index int, address string) {
	u, _ := url.Parse(address)
	n := &node{drill: d, index: index, url: address, zone: d.scenario.ZoneOf(index), arrived: make(chan struct{})}
	d.relays = append(d.relays, n)
	for _, name := range []string{address, u.Host, u.Host + ":80"} {
		d.named[name] = n
	}
}

// relayAt finds a relay by its URL or its host. A relay that the scenario does
// not have ends the run, since what it does cannot be recorded.
func (d *drill) relayAt(name string) *node {
	if n := d.named[name]; n != nil {
		return n
	}
	d.fail(fmt.Errorf("a client was sent to %s; name every relay in --relays, spelt as in its own --url", name))
	return d.relays[0]
}

func (d *drill) urls(relays []int) (urls []string) {
	for _, i := range relays {
		urls = append(urls, d.relays[i].url)
	}
	return urls
}

// resolve returns where a relay's process listens, if it has one.
func (d *drill) resolve(host string) string {
	if p := d.relayAt(host).process.Load(); p != nil {
		return p.addresses().HTTP
	}
	return ""
}

// connect gives a relay its two ways to the rest of the cluster.
func (n *node) connect() error {
	proxy, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		return err
	}
	for _, peer := range n.relays {
		n.peers = append(n.peers, n.gatewayTo(peer))
	}
	n.network.ServeProxy(proxy, backbone{n}, nil)
	door, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		return err
	}
	n.settings.Proxy, n.settings.NATS = proxy.Addr().String(), "nats://"+door.Addr().String()
	place := n.natsPlace()
	bus := &link.Gateway{
		Path: n.network.NewPath(), Beyond: n.wayTo(place, n.index),
		Resolve: func(string) string { return n.nats.address() },
		Cut: func(_ string, heading link.Heading) bool {
			return n.loses(scenario.Cluster, heading == link.Down) || n.barred(n.zone.Name, place, true)
		},
	}
	n.natsDoor = &natsDoor{Listener: door}
	go bus.Forward(n.natsDoor, "nats")
	return nil
}

// backbone carries what one relay starts toward the others: a gateway to each.
type backbone struct{ *node }

// RoundTrip implements http.RoundTripper.
func (b backbone) RoundTrip(request *http.Request) (*http.Response, error) {
	return b.peers[b.relayAt(request.URL.Host).index].RoundTrip(request)
}

func (n *node) gatewayTo(peer *node) *link.Gateway {
	return &link.Gateway{
		Path: n.network.NewPath(), Beyond: n.wayTo(peer.zone.Name, peer.index), Resolve: n.resolve,
		Cut: func(_ string, heading link.Heading) bool {
			return n.loses(scenario.Cluster, heading == link.Down) || peer.loses(scenario.Cluster, heading == link.Up) || n.barred(n.zone.Name, peer.zone.Name, true)
		},
		Watch: func(request *http.Request, answer string) link.Tap {
			camera := n.cameraAsked(request)
			if strings.HasPrefix(request.URL.Path, whip.Prefix(session.Publish)) { // an edge forwards it
				return n.tap(link.Up, answer, func(p packet) { n.sink.Carry(p.carry(camera, n.index, peer.index)) })
			}
			return n.tap(link.Down, answer, func(p packet) { n.sink.Carry(p.carry(camera, peer.index, n.index)) })
		},
		Dropped: func(at units.Instant, why netem.Verdict, offer *http.Request) {
			if offer == nil {
				return
			}
			// A session that only watches over a neighbour asks for no camera.
			if camera := n.cameraAsked(offer); camera != record.NoCamera {
				n.recordDrop(record.Drop{Viewer: record.NoViewer, Camera: camera, To: n.index}, at, why)
			}
		},
	}
}

// wayTo returns a gateway's Beyond: what lies between the relay and a peer's place,
// or else a copy of the backbone. The relay's own number stands for NATS.
func (n *node) wayTo(place scenario.Place, peer int) func(string) []*link.Link {
	s := n.scenario
	copyOf := func(spec netem.Spec) *link.Link {
		return n.earlyLink(spec, s.Seed+uint64(n.index*s.Relays+peer)).Reversed()
	} // video comes from the peer
	links := n.linksBetween(n.zone.Name, place, copyOf)
	if links == nil {
		links = append(links, copyOf(s.Backbone))
	}
	return func(string) []*link.Link { return links }
}
