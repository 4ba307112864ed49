package drill

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

// door is the relays' end of a crowded client's links. It does on the crowd's loop what a tunnel does for any other client:
// it makes the cuts, and records what relays send. HTTP still goes through the client's gateway.
type door struct {
	session.Shell
	session.Machine // the client, behind its links
	crowds          *crowds
	name            string
	gateway         *link.Gateway
	dialer          *whip.Dialer
	ways            []crowd.Way // by relay
	calls           map[session.ID]*call
	// watch returns the Tap for a session. The tag is what its datagrams lack of their size on the wire.
	watch func(relay int, camera, answer string, tag units.Bytes) link.Tap
}

// call is one session of a door's.
type call struct {
	door   *door
	relay  *node
	camera string
	// These are set off the loop, before the session opens.
	answer string
	local  netip.AddrPort

	remote netip.AddrPort
	tap    link.Tap // nil until it opens
}

// srtpTag is what a datagram has lost by the time that a machine sees it.
const srtpTag = session.Overhead - ipAndUDP

func (c *crowds) newDoor(m *crowd.Member, client *scenario.Client, g *link.Gateway, given []session.Address) *door {
	guarded := whip.TrustGiven(given, c.PlainHTTP).Guard(g.Undiverted())
	d := &door{
		Shell: m, crowds: c, name: client.Name, gateway: g, ways: c.waysOf(client, g.Publishes), calls: map[session.ID]*call{},
		dialer: whip.NewDialer(guarded, func(session.Request) string { return c.Token }),
	}
	d.dialer.Viewing = rand.Text()
	return d
}

// waysOf returns a client's way to each relay: its own links, and then any distance.
func (d *drill) waysOf(c *scenario.Client, publishes bool) (ways []crowd.Way) {
	var own crowd.Way
	for _, i := range c.Path {
		model := netem.New(d.scenario.Links[i].Spec, d.zero, d.scenario.Links[i].Seed)
		own.Toward, own.Away = append(own.Toward, model.Forward), slices.Insert(own.Away, 0, model.Reverse)
	}
	if publishes {
		own.Toward, own.Away = own.Away, own.Toward
	}
	byArea := map[scenario.Place]crowd.Way{}
	for _, n := range d.relays {
		area := d.scenario.Area(n.zone.Name)
		way, made := byArea[area]
		if !made {
			way = own
			for _, leg := range d.scenario.Legs(c.In, area) {
				model := netem.New(*leg.Spec, d.zero, c.Seed+uint64(n.index))
				way = crowd.Way{Toward: slices.Concat([]*netem.Pipe{model.Reverse}, way.Toward), Away: slices.Concat(way.Away, []*netem.Pipe{model.Forward})}
			}
			byArea[area] = way
		}
		ways = append(ways, way)
	}
	return ways
}

// admit puts the client that begin makes behind the door.
func (d *door) admit(begin func(session.Shell) session.Machine) session.Machine {
	d.Machine = crowd.Links{
		WayTo: func(relay session.Address) crowd.Way { return d.ways[d.crowds.relayAt(string(relay)).index] },
		Dropped: func(at units.Instant, toward bool, why netem.Verdict) {
			if toward != d.gateway.Publishes {
				d.gateway.Dropped(at, why, nil)
			}
		},
		Left: d.crowds.network.Left,
	}.Behind(d, begin)
	return d
}

func (d *door) cuts(c *call, heading link.Heading) bool {
	return d.gateway.Cut != nil && d.gateway.Cut(c.relay.url, heading)
}

// Dial implements session.Shell.
func (d *door) Dial(relay session.Address, request session.Request) session.ID {
	c := &call{door: d, relay: d.crowds.relayAt(string(relay)), camera: request.Camera}
	request.Viewing = rand.Text()
	d.crowds.calls.Store(request.Viewing, c)
	id := d.Shell.Dial(relay, request)
	d.calls[id] = c
	return id
}

// Send implements session.Shell.
func (d *door) Send(id session.ID, head, body []byte) {
	if !d.cuts(d.calls[id], link.Up) {
		d.Shell.Send(id, head, body)
	}
}

// Close implements session.Shell.
func (d *door) Close(id session.ID) {
	d.Shell.Close(id)
	d.forget(id, "left")
}

// forget goes on listening where a session was, so that a relay which sends to a viewer that has gone is seen doing so.
func (d *door) forget(id session.ID, why any) {
	c := d.calls[id]
	if c == nil {
		return
	}
	if c.tap == nil {
		d.crowds.events.write("failed", d.crowds.now(), d.name, c.relay.index, why)
	} else {
		d.crowds.events.write("closed", d.crowds.now(), d.name, c.relay.index, c.local.Port(), why)
	}
	if c.tap != nil && !d.gateway.Publishes {
		d.crowds.network.Overhear(c.local, c.remote, d.watch(c.relay.index, c.camera, c.answer, 0))
	}
	delete(d.calls, id)
}

// Opened implements session.Machine.
func (d *door) Opened(now units.Instant, id session.ID, terms session.Terms) {
	c := d.calls[id]
	c.remote, c.tap = terms.Remote, d.watch(c.relay.index, c.camera, c.answer, srtpTag)
	d.crowds.events.write("open", d.crowds.timeOf(now), d.name, c.relay.index, c.local.Port())
	if terms.FalseStart {
		terms.RoundTrip += d.ways[c.relay.index].RoundTrip()
	}
	d.Machine.Opened(now, id, terms)
}

// Closed implements session.Machine.
func (d *door) Closed(now units.Instant, id session.ID, why session.Refusal) {
	if why.Reason == session.Denied {
		d.crowds.fail(fmt.Errorf("%s was refused: %s", d.name, why.Detail))
	}
	d.forget(id, why.Reason)
	d.Machine.Closed(now, id, why)
}

// Receive implements session.Machine.
func (d *door) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	c := d.calls[id]
	if c.tap(arrived, link.Down, datagram); !d.cuts(c, link.Down) {
		d.Machine.Receive(now, arrived, id, datagram)
	}
}

// signal makes the offer. ICE and DTLS will not cross the links, so the answer waits for as long as they would have taken there.
func (c *call) signal(ctx context.Context, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	request.Viewing = ""
	answer, refusal := c.door.dialer.Signal(ctx, session.Address(c.relay.url), request, offer)
	if refusal != nil {
		return answer, refusal
	}
	c.answer = answer.SDP
	trips := 2
	if request.FalseStart {
		trips = 1
	}
	for range trips {
		transport.Progressed(ctx)
		time.Sleep(c.door.ways[c.relay.index].RoundTrip())
	}
	return answer, nil
}

// openSocket returns one at the client's own address, where the relay is on loopback.
func (c *call) openSocket() (net.PacketConn, error) {
	conn, err := c.door.gateway.ListenFor(c.answer)
	if err != nil {
		return nil, err
	}
	c.local = conn.LocalAddr().(*net.UDPAddr).AddrPort()
	return conn, nil
}
