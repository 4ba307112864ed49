// Package drill runs a scenario for real. Each relay is a process of its own,
// and cameras and viewers are the Go clients or real browsers, on WebRTC over real
// sockets.
//
// Every packet of a relay's, to a client, a peer or NATS, passes through this
// process: that is where links are emulated, cuts are made and the wire is
// recorded, all without the relay's knowledge and without root.
package drill

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// Options says how to run a scenario.
type Options struct {
	// Command starts a process that calls [ServeRelay].
	Command []string
	// Logs is a directory for the relays' logs. Empty discards them.
	Logs string
	// Progress, if set, gets a line for each fault, and one now and then.
	Progress io.Writer
	// Events, if set, gets a few lines for each viewer: its sessions, its picture, and packets that came late.
	Events io.Writer
	// Asymmetry is the --max-asymmetry of the relays that the drill starts.
	Asymmetry wayback.Asymmetry

	// KernelTCP takes the connections of viewers on a WebSocket across their links on
	// the kernel's TCP, and not the model's. It needs a network namespace of its own.
	KernelTCP bool

	// Crowds runs most clients many to a loop, for a third of the CPU. It is off because those are not the programs of package
	// client, and their ICE and DTLS cross no link. Turn it on for hundreds of clients. See journal/decisions/lab/crowds-in-a-drill.md.
	Crowds bool

	// Relays, if set, are the URLs of relays that are already up, and Token is
	// what clients show them. The drill then starts none and harms none: it
	// records the scenario's faults on the word of whoever inflicts them.
	Relays []string
	Token  string
	// PlainHTTP is client.Network's, which says what it gains and why it is off.
	PlainHTTP bool
	// Part is this machine's share of the clients. Start is when all parts begin.
	Part  Part
	Start time.Time

	page string // for tests: HTML that browsers get in place of the shipped page
}

// drill is one run.
type drill struct {
	Options
	scenario *scenario.Scenario
	sink     record.Sink
	events   *events // nil without Events
	fail     context.CancelCauseFunc

	start      time.Time
	zero       units.Instant // the same
	playing    atomic.Bool   // start is set; relays talk to each other before that
	network    *link.Network
	mirror     *link.Mirror // nil without KernelTCP
	links      []*link.Link
	edges      map[scenario.Place]*link.Link
	atZero     []func() // give the cluster's links their shape
	splits     inForce
	relays     []*node
	named      map[string]*node
	nats       *nats
	cameras    []*camera    // nil where another part runs it
	viewers    []*viewer    // likewise
	inspectors []*inspector // the viewers that are browsers
	public     sync.Map     // *viewer by the netip.AddrPort at which a relay sees it

	faulting sync.Mutex // keeps the record of faults in order
}

// Run runs a scenario, tells sink what happens, and leaves nothing running. The
// Timing says whether the machine kept up.
func Run(ctx context.Context, s *scenario.Scenario, sink record.Sink, o Options) (Timing, error) {
	if err := o.Check(s); err != nil {
		return Timing{}, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	network, err := link.NewNetwork()
	if err != nil {
		return Timing{}, err
	}
	defer network.Close()
	d := &drill{Options: o, scenario: s, sink: sink, fail: fail, network: network, named: map[string]*node{}}
	if d.Progress == nil {
		d.Progress = io.Discard
	}
	if o.Events != nil {
		d.events = newEvents(o.Events, s, sink)
		d.sink = d.events
		defer d.events.finish()
	}
	if o.KernelTCP {
		if d.mirror, err = network.NewMirror(); err != nil {
			return Timing{}, fmt.Errorf("%w; run this with scripts/kernel-drill", err)
		}
	}
	defer d.stopRelays()
	if err := d.startRelays(ctx); err != nil {
		return Timing{}, err
	}
	d.castClients()
	defer d.closeBrowsers()
	if err := d.launchBrowsers(ctx); err != nil {
		return Timing{}, err
	}
	d.setStart()
	d.play(ctx)
	return d.timing(), context.Cause(ctx)
}

func (d *drill) setStart() {
	const leadIn = 200 * time.Millisecond // to make the links before time zero
	d.start = time.Now().Add(leadIn)
	if !d.Start.IsZero() {
		d.start = d.start.Add(d.Start.Sub(d.start)) // the same time, on the monotonic clock
	}
	d.zero = transport.InstantOf(d.start)
	d.playing.Store(true)
}

// play runs the clients and the faults, from time zero to the end.
func (d *drill) play(ctx context.Context) {
	s := d.scenario
	for _, l := range s.Links {
		d.links = append(d.links, link.NewLink(l.Spec, d.start, l.Seed))
	}
	ctx, end := context.WithDeadline(ctx, d.start.Add(s.Duration))
	defer end()
	var actors sync.WaitGroup
	crowds := &crowds{drill: d}
	for _, c := range d.cameras {
		if c != nil && !crowds.takeCamera(c) {
			actors.Go(func() { c.run(ctx) })
		}
	}
	for _, v := range d.viewers {
		if v != nil && !crowds.takeViewer(v) {
			actors.Go(func() { v.run(ctx) })
		}
	}
	actors.Go(func() { crowds.run(ctx) })
	for _, n := range d.relays {
		actors.Go(func() { n.arrive(ctx) })
	}
	for i := range s.Faults {
		actors.Go(func() { d.strike(ctx, &s.Faults[i]) })
	}
	d.until(ctx, 0)
	for _, reshape := range d.atZero {
		reshape()
	}
	const progressEvery = 20 * time.Second
	for at := progressEvery; at < s.Duration && d.until(ctx, at); at += progressEvery {
		d.say("of %v: viewers with a picture, by relay: %v", s.Duration, d.audiences())
	}
	<-ctx.Done()
	actors.Wait()
}

// now returns the scenario's time.
func (d *drill) now() time.Duration { return time.Since(d.start) }

func (d *drill) timeOf(t units.Instant) time.Duration { return t.Sub(d.zero) }

// running reports whether an event belongs in the record.
func (d *drill) running(at time.Duration) bool { return 0 <= at && at < d.scenario.Duration }

// until waits for a time in the scenario, and reports false if ctx ends first.
func (d *drill) until(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - d.now()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (d *drill) say(format string, a ...any) {
	fmt.Fprintf(d.Progress, "%6.1fs %s\n", d.now().Seconds(), fmt.Sprintf(format, a...))
}
