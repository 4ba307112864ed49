package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/check"
)

// JoinsResult is what joins, idle standbys and refusals cost, as joins.json has it.
type JoinsResult struct {
	Offers   int             `json:"offers"` // of each kind
	AtOnce   int             `json:"at_once"`
	Joins    Cost            `json:"joins"`
	Refusals map[string]Cost `json:"refusals"`
	// IdleCPU and IdleMemory are for each standby.
	IdleCPU    float64 `json:"idle_standby_us_per_second"`
	IdleMemory float64 `json:"idle_standby_kib"`
}

// Cost is that of one kind of offer.
type Cost struct {
	PerCore float64 `json:"per_second_per_core"`
	P99     float64 `json:"p99_ms"` // until the session is open, or refused
}

// RunJoins opens n standbys on a relay and leaves them idle for o.Measure. It then makes n offers of each
// kind that the relay must refuse. It fails if any offer gets another answer, or a standby is cut off.
func RunJoins(ctx context.Context, o Options, n int) (*JoinsResult, error) {
	if err := o.CheckJoins(n); err != nil {
		return nil, err
	}
	o.Viewers, o.Cameras, o.Capacity, o.Rush, o.Ramp, o.Settle, o.Mix = 1, 1, n, 0, 0, time.Hour, Base
	r := &JoinsResult{Offers: n, AtOnce: stormLoops * o.eachAtOnce(), Refusals: map[string]Cost{}}
	err := o.withRelay(ctx, r.measureStandbys)
	// The one viewer takes the only seat, so that the relay is full.
	if o.Capacity, o.Profile = 1, ""; err == nil {
		err = o.withRelay(ctx, r.measureRefusals)
	}
	return r, err
}

// CheckJoins returns what is wrong with the options for RunJoins.
func (o Options) CheckJoins(n int) error {
	if n < 1 || o.Relays != 1 || o.Foreign != nil {
		return errors.New("--joins needs a number above zero, and one relay of our own")
	}
	return o.Check()
}

// withRelay calls measure with a new relay, and then ends it and its clients.
func (o Options) withRelay(ctx context.Context, measure func(context.Context, *bench, *sync.WaitGroup) error) error {
	s, err := o.scenario()
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	b := &bench{Options: o, scenario: s, sink: check.New(s), fail: fail}
	if err := b.findServer(ctx); err != nil {
		return err
	}
	defer b.server.stop()
	var clients sync.WaitGroup
	defer clients.Wait()
	defer fail(nil)
	return measure(ctx, b, &clients)
}

func (r *JoinsResult) measureStandbys(ctx context.Context, b *bench, clients *sync.WaitGroup) error {
	empty, err := b.server.usage()
	if err != nil {
		return err
	}
	if b.Profile != "" {
		clients.Go(func() { b.save(ctx, "/debug/pprof/profile?seconds=3", b.Profile) })
	}
	if r.Joins, err = b.cost(ctx, clients, standby, r.Offers); err != nil {
		return err
	}
	var idle [2]usage
	for i, wait := range []time.Duration{min(b.Measure, 3*time.Second), b.Measure} {
		if !sleepUntil(ctx, transport.Now().Add(wait)) {
			return context.Cause(ctx)
		}
		if idle[i], err = b.server.usage(); err != nil {
			return err
		}
	}
	r.IdleCPU = 1e6 * idle[1].cpuSince(idle[0]).Seconds() / idle[1].at.Sub(idle[0].at).Seconds() / float64(r.Offers)
	r.IdleMemory = float64(idle[1].resident-empty.resident) / 1024 / float64(r.Offers)
	return nil
}

func (r *JoinsResult) measureRefusals(ctx context.Context, b *bench, clients *sync.WaitGroup) (err error) {
	for _, kind := range b.refusable() {
		if r.Refusals[kind.name], err = b.cost(ctx, clients, kind, r.Offers); err != nil {
			return err
		}
	}
	b.begin(ctx, clients)
	if !sleepUntil(ctx, b.start.Add(camerasFirst+time.Second)) {
		return context.Cause(ctx)
	}
	r.Refusals[noSeat.name], err = b.cost(ctx, clients, noSeat, r.Offers)
	return err
}

// refusable returns the offers that a relay refuses though it has seats.
func (o Options) refusable() (kinds []offer) {
	if !o.WebSocket { // whose viewers wait for a camera
		kinds = append(kinds, noCamera)
	}
	if o.Secure {
		kinds = append(kinds, badToken)
	}
	return kinds
}

func (b *bench) cost(ctx context.Context, clients *sync.WaitGroup, kind offer, n int) (Cost, error) {
	before, err := b.server.usage()
	if err != nil {
		return Cost{}, err
	}
	took, err := b.storm(ctx, clients, kind, n)
	if err != nil {
		return Cost{}, err
	}
	after, err := b.server.usage()
	return Cost{PerCore: float64(n) / after.cpuSince(before).Seconds(), P99: 1000 * took[n*99/100].Seconds()}, err
}

// Summary writes the figures for a terminal.
func (r *JoinsResult) Summary(out io.Writer) {
	fmt.Fprintf(out, "%d offers of each kind, %d at once\n\n", r.Offers, r.AtOnce)
	line := func(name string, c Cost) {
		fmt.Fprintf(out, "  %-19s %.0f a second per core; p99 %.1f ms\n", name, c.PerCore, c.P99)
	}
	line("joins", r.Joins)
	fmt.Fprintf(out, "  %-19s %.1f us a second, %.1f KiB\n", "an idle standby", r.IdleCPU, r.IdleMemory)
	for _, name := range slices.Sorted(maps.Keys(r.Refusals)) {
		line("refused: "+strings.ReplaceAll(name, "_", " "), r.Refusals[name])
	}
}
