package drill

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// strike waits for a fault's time, and sees it through.
func (d *drill) strike(ctx context.Context, f *scenario.Fault) {
	if !d.until(ctx, f.At) || d.Part.Index > 0 {
		return
	}
	if f.Do == scenario.ControlDown {
		d.say("%s", f.Do)
		d.during(ctx, f, record.NoRelay, f.At, f.For, func() { d.nats.down() }, func() { d.must(d.nats.up()) })
		return
	}
	var victims sync.WaitGroup
	for _, n := range d.victims(f) {
		d.say("%s: relay %d, which has %d viewers", f.Do, n.index, d.audiences()[n.index])
		victims.Go(func() { n.suffer(ctx, f) })
	}
	victims.Wait()
}

// victims chooses by what clients are seen to get, not by what relays say.
func (d *drill) victims(f *scenario.Fault) (victims []*node) {
	states := make([]scenario.RelayState, len(d.relays))
	for i, audience := range d.audiences() {
		p := d.relays[i].process.Load()
		states[i] = scenario.RelayState{Live: p == nil || !p.doomed.Load(), Viewers: audience}
	}
	if f.Relay.Rule == scenario.OfCamera {
		if relay, ok := d.cameras[f.Relay.Index].seen.recent(d.now()); ok {
			states[relay].Source = true
		}
	}
	for _, i := range f.Victims(states) {
		victims = append(victims, d.relays[i])
	}
	return victims
}

func (n *node) suffer(ctx context.Context, f *scenario.Fault) {
	p := n.process.Load()
	lasting := func(begin, end func()) { n.during(ctx, f, n.index, f.At, f.For, begin, end) }
	freeze, thaw := func() { p.freeze(+1) }, func() { p.freeze(-1) }
	restart := func() {
		select {
		case <-p.exited: // a drain may outlast its time
			n.must(n.spawn())
		case <-ctx.Done():
		}
	}
	switch f.Do {
	case scenario.Kill:
		lasting(func() { p.end(syscall.SIGKILL) }, restart)
	case scenario.Drain:
		lasting(func() { p.end(syscall.SIGTERM) }, restart)
	case scenario.Pause:
		lasting(freeze, thaw)
	case scenario.Stall:
		end := f.At + cmp.Or(f.For, n.scenario.Duration)
		for at := f.At; at < end && n.until(ctx, at); at += f.Every {
			n.during(ctx, f, n.index, at, min(f.Each, end-at), freeze, thaw)
		}
	case scenario.SlowFeedback:
		lasting(func() { p.order(order{MoreLag: f.Lag}) }, func() { p.order(order{MoreLag: -f.Lag}) })
	case scenario.Isolate:
		lasting(func() { n.setCut(f, true) }, func() { n.setCut(f, false) })
	}
}

// during records and inflicts a fault from now until from+length, or with no
// length for good. Relays that are not the drill's own are only recorded.
func (d *drill) during(ctx context.Context, f *scenario.Fault, relay int, from, length time.Duration, begin, end func()) {
	step := func(over bool, do func()) {
		d.faulting.Lock()
		d.sink.Fault(record.Fault{
			At: d.now(), Relay: relay, Do: record.Action(f.Do), Over: over, From: record.Side(f.From), Direction: record.Direction(f.Direction),
		})
		d.faulting.Unlock()
		if len(d.Relays) == 0 {
			do()
		}
	}
	step(false, begin)
	if length > 0 && d.until(ctx, from+length) {
		step(true, end)
	}
}

func (n *node) setCut(f *scenario.Fault, inForce bool) {
	n.faulting.Lock()
	defer n.faulting.Unlock()
	var cuts []*scenario.Fault
	if old := n.cuts.Load(); old != nil {
		cuts = slices.DeleteFunc(slices.Clone(*old), func(other *scenario.Fault) bool { return other == f })
	}
	if inForce {
		cuts = append(cuts, f)
	}
	n.cuts.Store(&cuts)
}

// must ends the run if there is an error.
func (d *drill) must(err error) {
	if err != nil {
		d.fail(err)
	}
}
