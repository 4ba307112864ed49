package drill

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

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
	sockets   sync.Map      // by relay, its newest *socketSession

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
	carrier := client.UDP
	if v.spec.OverTCP() {
		carrier = client.WebSocket
	}
	return client.Watch(client.WatchConfig{
		Relays: v.nearest(&v.spec.Client, v.spec.Watches[0].At), Scatter: v.scenario.ByName(), Camera: camera, Token: v.Token, Carrier: carrier,
		ReportsPerSecond: v.spec.ReportsPerSecond, Delay: v.spec.Deadline, OnFrame: v.deliver, Network: v.clientNetwork(g, v.spec.Clock),
	})
}

func (v *viewer) run(ctx context.Context) {
	watches := v.spec.Watches
	if len(watches) == 0 || !v.until(ctx, watches[0].At) {
		return
	}
	g := v.gatewayOfViewer()
	g.Watch, g.WatchUpgrade = v.tapSession, v.tapWebSocket
	if v.spec.OverTCP() {
		g.BlocksUDP, g.Mirror = true, v.mirror
	}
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

func (v *viewer) gatewayOfViewer() *link.Gateway {
	g := v.gateway(&v.spec.Client, scenario.Viewers, v.index)
	g.Bound = func(address netip.AddrPort) { v.public.Store(address, v) }
	return g
}

// tapVideo records what a relay sends on a session. Each datagram has lost a tag.
func (v *viewer) tapVideo(on record.Send, answer string, tag units.Bytes) link.Tap {
	return v.tap(link.Down, answer, func(p packet) {
		on.At, on.Kind, on.Stamp, on.Size = p.at, p.kind, p.stamp, p.size+tag
		v.sent(on)
	})
}

// tapSession is a Gateway's Watch.
func (v *viewer) tapSession(request *http.Request, answer string) link.Tap {
	relay, session, camera := v.relayAt(request.URL.Host).index, v.sessions.Add(1), v.cameraAsked(request)
	plain := v.tapVideo(record.Send{Relay: relay, Session: session, Camera: camera}, answer, 0)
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

func (v *viewer) deliver(f client.Frame) { v.show(f.Relay, f.Session, f.Timestamp, f.Data) }

func (v *viewer) show(from string, session uint64, stamp uint32, frame []byte) {
	at := v.now() // before the lock, which would add the drill's own waits to the frame's age
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.watching || !v.running(at) {
		return
	}
	relay := v.relayAt(from).index
	v.seen.note(relay, at)
	v.sink.Deliver(record.Delivery{
		At: at, Viewer: v.index, Relay: relay, Session: session,
		Stamp: stamp, Size: units.Bytes(len(frame)), Digest: record.Digest(frame),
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
