package drill

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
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
	if f.Do == scenario.Split {
		d.say("%s: %s", f.Do, f.Zone)
		d.during(ctx, f, record.NoRelay, f.At, f.For, func() { d.splits.set(f, true) }, func() { d.splits.set(f, false) })
		return
	}
	if f.Do == scenario.ControlDown && f.Relay.Rule == "" {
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
		if n := d.relays[i]; n.zone.From <= f.At {
			<-n.arrived
			p := n.process.Load()
			states[i] = scenario.RelayState{Live: len(d.Relays) > 0 || p != nil && !p.doomed.Load(), Zone: n.zone.Name, Viewers: audience}
		}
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
		lasting(func() { n.cuts.set(f, true) }, func() { n.cuts.set(f, false) })
	case scenario.ControlDown:
		lasting(func() { n.natsDoor.shut(+1) }, func() { n.natsDoor.shut(-1) })
	}
}

// during records and inflicts a fault from now until from+length, or with no
// length for good. Relays that are not the drill's own are only recorded.
func (d *drill) during(ctx context.Context, f *scenario.Fault, relay int, from, length time.Duration, begin, end func()) {
	step := func(over bool, do func()) {
		d.faulting.Lock()
		d.sink.Fault(record.Fault{
			At: d.now(), Relay: relay, Do: record.Action(f.Do), Over: over, From: record.Side(f.From), Direction: record.Direction(f.Direction), Zone: f.Zone,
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

// inForce is a set of faults that every packet may read without a lock.
type inForce struct {
	mu     sync.Mutex
	faults atomic.Pointer[[]*scenario.Fault] // replaced, never changed
}

func (s *inForce) set(f *scenario.Fault, holds bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var faults []*scenario.Fault
	if old := s.faults.Load(); old != nil {
		faults = slices.DeleteFunc(slices.Clone(*old), func(other *scenario.Fault) bool { return other == f })
	}
	if holds {
		faults = append(faults, f)
	}
	s.faults.Store(&faults)
}

func (s *inForce) any(test func(*scenario.Fault) bool) bool {
	faults := s.faults.Load()
	return faults != nil && slices.ContainsFunc(*faults, test)
}

// must ends the run if there is an error.
func (d *drill) must(err error) {
	if err != nil {
		d.fail(err)
	}
}
