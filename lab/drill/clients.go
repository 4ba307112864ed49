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
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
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
	g := &link.Gateway{Path: d.network.NewPath(links...), Publishes: side == scenario.Cameras}
	whose := record.Drop{Viewer: index, Camera: record.NoCamera, To: record.NoRelay}
	if g.Publishes {
		whose.Viewer, whose.Camera = record.NoViewer, index
	}
	g.Dropped = func(at units.Instant, why netem.Verdict, _ *http.Request) { d.recordDrop(whose, at, why) }
	if len(d.Relays) == 0 {
		g.Resolve = d.resolve
		g.Cut = func(host string, heading link.Heading) bool { return d.relayAt(host).loses(side, heading == link.Up) }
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

func clientNetwork(g *link.Gateway, clock scenario.Clock) client.Network {
	return client.Network{HTTP: g, ClockOffset: clock.Offset, ClockDriftPPM: clock.DriftPPM}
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
		to := c.relayAt(request.URL.Host).index
		return c.tap(link.Up, answer, func(p packet) {
			c.seen.note(to, p.at)
			c.sink.Carry(p.carry(c.index, record.NoRelay, to))
		})
	}
	var mu sync.Mutex
	var requested []media.Layer
	var bitrates []int
	for _, rate := range c.spec.Declared() {
		bitrates = append(bitrates, int(rate))
	}
	publisher, err := client.Publish(client.PublishConfig{
		Relays: c.urls(), Camera: c.spec.Name, Token: c.Token, Codec: client.VP8, Layers: len(c.spec.Layers),
		Bitrates: bitrates, Network: clientNetwork(g, c.spec.Clock),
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

// decoded reports whether a browser will watch the camera, whose frames must then hold a picture.
func (c *camera) decoded() bool {
	return slices.ContainsFunc(c.inspectors, func(i *inspector) bool {
		return slices.ContainsFunc(i.spec.Watches, func(w scenario.Watch) bool { return w.Camera == c.index })
	})
}

// viewer is a real viewer that follows its script.
type viewer struct {
	*drill
	index int
	spec  *scenario.Viewer
	seen  sighting

	inspector *inspector    // nil for the Go viewer
	sender    atomic.Int64  // the relay that last sent to it
	asked     atomic.Int64  // the camera that it last asked for
	sessions  atomic.Uint64 // so far

	mu       sync.Mutex // keeps its events in order
	watching bool
}

// player is the Go viewer, or a page in a browser.
type player interface {
	Hop(camera string) error
	Err() error
	Close()
}

func (v *viewer) join(ctx context.Context, g *link.Gateway, camera string) (player, error) {
	if v.inspector != nil {
		return v.inspector.join(ctx, g, camera)
	}
	return client.Watch(client.WatchConfig{
		Relays: v.urls(), Camera: camera, Token: v.Token,
		ReportsPerSecond: v.spec.ReportsPerSecond, OnFrame: v.deliver, Network: clientNetwork(g, v.spec.Clock),
	})
}

func (v *viewer) run(ctx context.Context) {
	watches := v.spec.Watches
	if len(watches) == 0 || !v.until(ctx, watches[0].At) {
		return
	}
	g := v.gateway(&v.spec.Client, scenario.Viewers, v.index)
	g.Bound = func(address netip.AddrPort) { v.public.Store(address, v) }
	g.Watch, g.WatchUpgrade = v.tapSession, v.tapWebSocket
	v.ask(watches[0].Camera)
	player, err := v.join(ctx, g, v.scenario.Cameras[watches[0].Camera].Name)
	if err != nil {
		v.fail(fmt.Errorf("viewer %s: %w", v.spec.Name, err))
		return
	}
	defer player.Close()

	go func() {
		for _, rebind := range v.spec.Rebinds {
			if v.until(ctx, rebind.At) {
				g.Rebind(onLoopback(rebind.Address.Addr()))
			}
		}
	}()
	for _, hop := range watches[1:] {
		if v.until(ctx, hop.At) && player.Hop(v.scenario.Cameras[hop.Camera].Name) == nil {
			v.ask(hop.Camera)
		}
	}
	v.until(ctx, v.spec.Leave)
	v.ask(record.NoCamera)
	if err := player.Err(); err != nil {
		v.fail(fmt.Errorf("viewer %s: %w", v.spec.Name, err))
	}
}

// tapSession is a Gateway's Watch.
func (v *viewer) tapSession(request *http.Request, answer string) link.Tap {
	relay, session, camera := v.relayAt(request.URL.Host).index, v.sessions.Add(1), v.cameraAsked(request)
	plain := v.tap(link.Down, answer, func(p packet) {
		v.sent(record.Send{At: p.at, Relay: relay, Session: session, Camera: camera, Kind: p.kind, Stamp: p.stamp, Size: p.size})
	})
	isSealed, sealed := sealedDatagrams(answer), v.tapSealed(relay, session, camera)
	return func(at units.Instant, heading link.Heading, datagram []byte) {
		if v.inspector != nil && isSealed(datagram) {
			sealed(at, heading, datagram)
		} else {
			plain(at, heading, datagram)
		}
	}
}

func (v *viewer) sent(e record.Send) {
	e.Viewer = v.index
	v.sender.Store(int64(e.Relay))
	v.sink.Send(e)
}

func (v *viewer) ask(camera int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.watching = camera != record.NoCamera; v.watching {
		v.asked.Store(int64(camera))
	}
	if at := v.now(); v.running(at) {
		v.sink.Watch(record.Watch{At: at, Viewer: v.index, Camera: camera})
	}
}

func (v *viewer) deliver(f client.Frame) {
	at := v.now() // before the lock, which would add the drill's own waits to the frame's age
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.watching || !v.running(at) {
		return
	}
	relay := v.relayAt(f.Relay).index
	v.seen.note(relay, at)
	v.sink.Deliver(record.Delivery{
		At: at, Viewer: v.index, Relay: relay, Session: f.Session,
		Stamp: f.Timestamp, Size: units.Bytes(len(f.Data)), Digest: record.Digest(f.Data),
	})
}

// audiences returns how many viewers each relay is giving a picture.
func (d *drill) audiences() []int {
	counts, now := make([]int, len(d.relays)), d.now()
	for _, v := range d.viewers {
		if v == nil {
			continue
		}
		if relay, ok := v.seen.recent(now); ok {
			counts[relay]++
		}
	}
	return counts
}

func (v *viewer) status(s record.Status) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s.At, s.Viewer = v.now(), v.index; v.running(s.At) {
		v.sink.Status(s)
	}
}
