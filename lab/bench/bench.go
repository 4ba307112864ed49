// Package bench measures what a relay costs. It loads a relay in another
// process with real WebRTC clients, and reads that
// process's CPU time and memory from the kernel.
//
// A relay that drops its work is cheap, so a run counts only if the checker
// finds every promise held and the viewers had the layers that they asked for throughout.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// Options says what load to apply, and to what.
type Options struct {
	Viewers, Cameras int
	Zipf             float64 // zero spreads viewers evenly
	// Rush is how many more viewers arrive within one second, halfway through
	// the settling. They are measured with the rest.
	Rush int
	// Storm is how many standbys then join as fast as they can, followed by as many offers of each kind that is refused.
	Storm int
	// AtOnce is how many of a storm's offers are open at a time, if not the usual.
	AtOnce int
	Mix    Mix
	// Apart gives each viewer an address of its own, as Field does. Otherwise all are one crowd, which probes its link together.
	Apart bool
	// WebSocket has viewers use that carrier. Secure has the relay use TLS and check tokens.
	WebSocket, Secure bool
	// Native has viewers connect as the Go client does, with plain RTP and RTCP. Otherwise
	// they connect as the page does, which costs a relay a data channel each.
	Native bool
	// Ramp is how long the viewers take to join, Settle how long they then have
	// to reach the top layer, and Measure how long they are measured.
	Ramp, Settle, Measure time.Duration

	// Command starts our own relay, when given `relay` and its flags.
	Command []string
	// Address is where it listens, if not on loopback.
	Address net.IP
	// Relays is how many to start, as one cluster. Their usage is added up.
	Relays int
	// Cores, if set, is how many they have to themselves. Capacity and Loops are their flags of those names.
	Cores, Capacity, Loops int
	// Profile, if set, is where to write the first one's CPU profile, and Metrics
	// its metrics as they stand at the end.
	Profile, Metrics string
	// AllLayers has cameras send layers that nobody watches.
	AllLayers bool
	// Detail halves the frame rate of the two lower layers, as the agent and the gateway do by default.
	Detail bool
	// Foreign, if set, is a server to load in place of our own.
	Foreign *Foreign

	Progress io.Writer
}

// Foreign is any WHIP and WHEP server that is already running on this machine.
type Foreign struct {
	WHIP, WHEP string // URLs, in which {camera} stands for a camera's name
	Token      string
	PID        int
}

// camerasFirst is how long the cameras have before the first viewer comes.
const camerasFirst = 2 * time.Second

// Check returns what is wrong with the options.
func (o Options) Check() error {
	switch f := o.Foreign; {
	case o.Viewers < 1 || o.Cameras < 1 || o.Relays < 1 || o.Rush < 0 || o.Storm < 0 || o.AtOnce < 0 || o.Loops < 0 || o.Zipf < 0:
		return errors.New("a bench needs a viewer, a camera and a relay at least, and no number below zero")
	case o.Ramp < 0 || o.Settle < 0 || o.Measure < time.Second:
		return errors.New("a bench must measure for a second at least")
	case o.Apart && o.WebSocket:
		return errors.New("--apart is only for UDP")
	case o.Mix == Field && o.WebSocket:
		return errors.New("--mix field emulates its links above the socket, which is right only for UDP")
	case o.Address != nil && o.Address.To4() == nil:
		return errors.New("--address must be of IPv4")
	case o.Secure && o.Relays > 1:
		return errors.New("--secure is for one relay")
	case f != nil && (o.Secure || o.WebSocket || o.Storm > 0 || cmp.Or(o.Mix, Top) != Top):
		return errors.New("--secure, --websocket, --storm and --mix are for our own relay")
	case f != nil && (f.PID == 0 || !strings.Contains(f.WHIP, cameraMark) || !strings.Contains(f.WHEP, cameraMark)):
		return errors.New("another server needs its --pid, and --whip and --whep URLs with {camera} in them, such as http://127.0.0.1:8889/{camera}/whep")
	}
	return nil
}

// scenario says what the bench does in the terms that the checker reads.
func (o Options) scenario() (*scenario.Scenario, error) {
	var text strings.Builder
	settling := camerasFirst + o.Ramp
	fmt.Fprintf(&text, "name: bench\nduration: %v\nrelays: %d\nrelay_capacity: %d\n", settling+o.Settle+o.Measure, o.Relays, o.Viewers+o.Rush)
	links, pathFor := o.Mix.links()
	strides := ""
	if o.Detail {
		strides = ", keep_every: [2, 2, 1]"
	}
	fmt.Fprintf(&text, "%scameras: [{name: camera, count: %d, path: [], all_layers: %t%s}]\nviewers:\n", links, o.Cameras, o.AllLayers, strides)
	group := func(name string, count int, at, over time.Duration) {
		for layer, count := range o.Mix.split(count) {
			if path := pathFor[layer]; count > 0 {
				fmt.Fprintf(&text, "  - {name: %s, count: %d, path: [%s], watch: {cameras: camera, zipf: %g}, join: {at: %v, over: %v}}\n",
					strings.TrimSuffix(name+"-"+path, "-"), count, path, o.Zipf, at, over)
			}
		}
	}
	group("viewer", o.Viewers, camerasFirst, o.Ramp)
	group("rush", o.Rush, settling+o.Settle/2, time.Second)
	return scenario.Parse("bench", []byte(text.String()), scenario.Options{})
}

// layers returns the layer that each of the scenario's viewers asks for.
func (o Options) layers() (layers []media.Layer) {
	for _, group := range []int{o.Viewers, o.Rush} {
		for layer, count := range o.Mix.split(group) {
			layers = append(layers, slices.Repeat([]media.Layer{media.Layer(layer)}, count)...)
		}
	}
	return layers
}

// bench is one run.
type bench struct {
	Options
	scenario *scenario.Scenario
	sink     record.Sink
	fail     context.CancelCauseFunc
	relays   []session.Address
	server   *server

	start           units.Instant // the scenario's time zero
	from, until     units.Instant // the measurement
	cameras         []*camera
	viewers         []*viewer
	delays, unpaced histogram
}

// Run runs a bench, and leaves nothing running that it started.
func Run(ctx context.Context, o Options) (*Result, error) {
	s, err := o.scenario()
	if err = errors.Join(o.Check(), err); err != nil {
		return nil, err
	}
	floor, err := measureFloor()
	if err != nil {
		return nil, fmt.Errorf("measuring the floor: %w", err)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	checker := check.New(s)
	b := &bench{Options: o, scenario: s, sink: checker, fail: fail}
	if err := b.findServer(ctx); err != nil {
		return nil, err
	}
	defer b.server.stop()
	samples, err := b.load(ctx)
	if err != nil {
		return nil, err
	}
	b.server.stop()
	again, err := measureFloor()
	if err != nil {
		return nil, fmt.Errorf("measuring the floor: %w", err)
	}
	result := b.result(samples, min(floor, again)) // the harder to beat
	if o.Foreign == nil {
		result.judge(checker.Finish())
	}
	return result, nil
}

// samples is the server's usage before any client, and at each end of the measurement.
type samples struct{ idle, first, last usage }

// load runs every client from start to end, and samples the server meanwhile.
func (b *bench) load(ctx context.Context) (s samples, err error) {
	if s.idle, err = b.server.usage(); err != nil {
		return s, err
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	playing, end := context.WithCancel(ctx)
	defer end()
	b.begin(playing, &clients)

	b.say("%d viewers of %d cameras join, and settle until %v", len(b.viewers), b.Cameras, b.from.Sub(b.start))
	if b.Storm > 0 && sleepUntil(ctx, b.from.Add(-b.Settle/2)) {
		for _, kind := range append([]offer{standby}, b.refusable()...) {
			if _, err := b.storm(playing, &clients, kind, b.Storm); err != nil {
				return s, err
			}
		}
		if transport.Now() > b.from {
			return s, errors.New("the storm lasted into the measurement: give a longer --settle")
		}
	}
	if !sleepUntil(ctx, b.from) {
		return s, context.Cause(ctx)
	}
	b.say("measuring for %v", b.Measure)
	if b.Profile != "" && b.Foreign == nil {
		clients.Go(func() {
			b.save(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%d", b.Measure/time.Second), b.Profile)
		})
	}
	if s.first, err = b.server.usage(); err != nil {
		return s, err
	}
	if !sleepUntil(ctx, b.until) {
		return s, context.Cause(ctx)
	}
	if s.last, err = b.server.usage(); b.Metrics != "" && b.Foreign == nil {
		b.save(ctx, "/metrics", b.Metrics)
	}
	return s, err
}

// begin starts the scenario's clients, which run until ctx ends.
func (b *bench) begin(ctx context.Context, clients *sync.WaitGroup) {
	b.start = transport.Now().Add(100 * time.Millisecond)
	b.until = b.start.Add(b.scenario.Duration)
	b.from = b.until.Add(-b.Measure)
	publishing, watching := b.cast()
	transport.Reserve(len(publishing) + len(watching) + stormLoops)
	dialer := b.server.dialer(b.Foreign, false, b.apartFrom())
	for _, c := range publishing {
		clients.Go(func() { b.play(ctx, c, transport.Config{Signal: dialer.Signal, Crowded: true}) })
	}
	for _, c := range watching {
		clients.Go(func() { b.play(ctx, c, b.viewersWay(dialer)) })
	}
}

// viewersWay returns how viewers connect.
func (b *bench) viewersWay(dialer *whip.Dialer) transport.Config {
	if b.WebSocket {
		return transport.Config{Upgrade: dialer.Upgrade, Crowded: true}
	}
	way := transport.Config{Signal: dialer.Signal, Crowded: true, AsPage: !b.Native && b.Foreign == nil}
	if b.apartFrom() == nil {
		return way
	}
	return way.WithSockets(func() (net.PacketConn, error) {
		return net.ListenUDP("udp4", &net.UDPAddr{IP: crowd.NewAddress(b.address())})
	})
}

// apartFrom returns the relay's address if each client is to have one of its own, and otherwise nil.
func (o Options) apartFrom() net.IP {
	if o.Mix != Field && !o.Apart {
		return nil
	}
	return o.address()
}

func (o Options) address() net.IP {
	if o.Address == nil {
		return net.IPv4(127, 0, 0, 1)
	}
	return o.Address
}

// cast makes the clients, in crowds small enough for one core each.
func (b *bench) cast() (publishing, watching []*crowd.Crowd) {
	const camerasEach, viewersEach = 100, 160
	publishing = make([]*crowd.Crowd, (len(b.scenario.Cameras)-1)/camerasEach+1)
	watching = make([]*crowd.Crowd, (len(b.scenario.Viewers)-1)/viewersEach+1)
	join := func(crowds []*crowd.Crowd, i int, at time.Duration, begin func(*crowd.Member) session.Machine) {
		if i < len(crowds) {
			crowds[i] = new(crowd.Crowd)
		}
		crowds[i%len(crowds)].Add(b.start.Add(at), begin)
	}
	for i := range b.scenario.Cameras {
		c := &camera{bench: b, index: i, spec: &b.scenario.Cameras[i]}
		b.cameras = append(b.cameras, c)
		join(publishing, i, time.Duration(i)*camerasFirst/2/time.Duration(b.Cameras), c.begin)
	}
	for i, layer := range b.layers() {
		first := b.scenario.Viewers[i].Watches[0]
		v := &viewer{bench: b, index: i, layer: layer, camera: b.cameras[first.Camera]}
		b.viewers = append(b.viewers, v)
		join(watching, i, first.At, v.begin)
	}
	return publishing, watching
}

func (b *bench) play(ctx context.Context, c *crowd.Crowd, way transport.Config) {
	if err := c.Run(ctx, way); err != nil {
		b.fail(err)
	}
}

// timeOf returns the scenario's time at t, and whether that is within the run.
func (b *bench) timeOf(t units.Instant) (time.Duration, bool) {
	return t.Sub(b.start), b.start <= t && t < b.until
}

// relayOf returns the number of the relay that a client's session is with.
func (b *bench) relayOf(m *crowd.Member, id session.ID) int {
	return slices.Index(b.relays, m.Dialled(id))
}

func (b *bench) measuring(t units.Instant) bool { return b.from <= t && t < b.until }

func (b *bench) say(format string, a ...any) {
	if b.Progress != nil {
		fmt.Fprintf(b.Progress, format+"\n", a...)
	}
}

func sleepUntil(ctx context.Context, t units.Instant) bool {
	select {
	case <-time.After(t.Sub(transport.Now())):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
