package drill

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
	"github.com/steadycast/steadycast/lab/testcard"
)

// castClients makes this part's cameras and viewers.
func (d *drill) castClients() {
	s := d.scenario
	d.cameras, d.viewers = make([]*camera, len(s.Cameras)), make([]*viewer, len(s.Viewers))
	cameraParts, viewerParts := split(s, max(d.Part.Count, 1))
	for i, part := range cameraParts {
		if part == d.Part.Index {
			d.cameras[i] = &camera{drill: d, index: i, spec: &s.Cameras[i]}
		}
	}
	for i, part := range viewerParts {
		if part == d.Part.Index {
			d.viewers[i] = &viewer{drill: d, index: i, spec: &s.Viewers[i]}
		}
	}
}

// gateway returns a client's way to the relays.
func (d *drill) gateway(c *scenario.Client, side scenario.Peers, index int) *link.Gateway {
	var links []*link.Link
	for _, i := range c.Path {
		links = append(links, d.links[i])
	}
	g := &link.Gateway{Path: d.network.NewPath(links...), Beyond: d.beyond(c), Publishes: side == scenario.Cameras}
	whose := record.Drop{Viewer: index, Camera: record.NoCamera, To: record.NoRelay}
	if g.Publishes {
		whose.Viewer, whose.Camera = record.NoViewer, index
	}
	g.Dropped = func(at units.Instant, why netem.Verdict, _ *http.Request) { d.recordDrop(whose, at, why) }
	if len(d.Relays) == 0 {
		g.Resolve = d.resolve
		g.Cut = func(host string, heading link.Heading) bool {
			n := d.relayAt(host)
			return n.loses(side, heading == link.Up) || d.barred(c.In, n.zone.Name, false)
		}
	}
	g.Rebind(onLoopback(c.Address.Addr()))
	return g
}

// onLoopback maps a scenario's public address into 127/8, all of which is ours.
func onLoopback(public netip.Addr) netip.Addr {
	ip := public.As4()
	ip[0] = 127
	return netip.AddrFrom4(ip)
}

func (d *drill) clientNetwork(g *link.Gateway, clock scenario.Clock) client.Network {
	return client.Network{HTTP: g, PlainHTTP: d.PlainHTTP, ClockOffset: clock.Offset, ClockDriftPPM: clock.DriftPPM}
}

// sighting is the relay that a client last exchanged video with, as seen from outside.
type sighting struct{ relay, at atomic.Int64 }

func (s *sighting) note(relay int, at time.Duration) {
	s.relay.Store(int64(relay))
	s.at.Store(int64(at))
}

func (s *sighting) recent(now time.Duration) (relay int, ok bool) {
	at := time.Duration(s.at.Load())
	return int(s.relay.Load()), at > 0 && now-at < time.Second
}

// camera is a synthetic encoder behind a real publisher.
type camera struct {
	*drill
	index int
	spec  *scenario.Camera
	seen  sighting
}

func (c *camera) run(ctx context.Context) {
	if !c.until(ctx, 0) {
		return
	}
	g := c.gateway(&c.spec.Client, scenario.Cameras, c.index)
	g.Watch = func(request *http.Request, answer string) link.Tap {
		return c.tapUplink(c.relayAt(request.URL.Host).index, answer, 0)
	}
	var mu sync.Mutex
	var requested []media.Layer
	var bitrates []int
	for _, rate := range c.spec.Declared() {
		bitrates = append(bitrates, int(rate))
	}
	unwatched := client.SendBase
	if c.spec.AllLayers {
		unwatched = client.SendAll
	}
	publisher, err := client.Publish(client.PublishConfig{
		Relays: c.nearest(&c.spec.Client, 0), Camera: c.spec.Name, Token: c.Token, Codec: client.VP8, Layers: len(c.spec.Layers),
		Bitrates: bitrates, Unwatched: unwatched, Network: c.clientNetwork(g, c.spec.Clock),
		OnKeyframeRequest: func(layer int) {
			mu.Lock()
			defer mu.Unlock()
			requested = append(requested, media.Layer(layer))
		},
	})
	if err != nil {
		c.fail(fmt.Errorf("camera %s: %w", c.spec.Name, err))
		return
	}
	defer publisher.Close()

	encoder := synthetic.New(c.spec)
	var cards [media.MaxLayers]testcard.Encoder
	decoded := c.decoded()
	publish := func(f synthetic.Frame) {
		captured := c.start.Add(f.At)
		stamp := publisher.Timestamp(captured)
		if decoded {
			f.Data = cards[f.Layer].Encode(testcard.Label{Camera: c.index, Layer: int(f.Layer), Stamp: stamp}, f.Keyframe, len(f.Data))
		}
		capture := f.Capture(c.index)
		capture.Stamp = stamp
		c.sink.Capture(capture)
		if err := publisher.Write(client.Frame{Layer: int(f.Layer), Keyframe: f.Keyframe, Captured: captured, Data: f.Data}); err != nil {
			c.fail(fmt.Errorf("camera %s: %w", c.spec.Name, err))
		}
	}
	for next := time.Duration(0); c.until(ctx, next) && c.running(next); {
		var paused media.LayerSet
		for l := range c.spec.Layers {
			if c.spec.KeyframesOnRequest && !publisher.Wanted(l) {
				paused = paused.With(media.Layer(l))
			}
		}
		encoder.Pause(paused)
		mu.Lock()
		for _, layer := range requested {
			encoder.RequestKeyframe(layer)
		}
		requested = requested[:0]
		mu.Unlock()
		next = encoder.Advance(next, publish)
	}
	<-ctx.Done()
}

// tapUplink records what the camera sends a relay. Each datagram will grow by a tag.
func (c *camera) tapUplink(relay int, answer string, tag units.Bytes) link.Tap {
	return c.tap(link.Up, answer, func(p packet) {
		p.size += tag
		c.seen.note(relay, p.at)
		c.sink.Carry(p.carry(c.index, record.NoRelay, relay))
	})
}

// decoded reports whether a browser will watch the camera, whose frames must then hold a picture.
func (c *camera) decoded() bool {
	return slices.ContainsFunc(c.inspectors, func(i *inspector) bool {
		return slices.ContainsFunc(i.spec.Watches, func(w scenario.Watch) bool { return w.Camera == c.index })
	})
}
