package sim

import (
	"slices"
	"sort"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

// appointment is something to do while the whole world stands still.
type appointment struct {
	at time.Duration
	do func()
}

func (m *sim) at(when time.Duration, do func()) {
	i := sort.Search(len(m.agenda), func(i int) bool { return m.agenda[i].at > when })
	m.agenda = slices.Insert(m.agenda, i, appointment{when, do})
}

func (m *sim) nextAppointment() time.Duration {
	if len(m.agenda) == 0 {
		return vtime.Never
	}
	return m.agenda[0].at
}

func (m *sim) keepAppointments() {
	for m.nextAppointment() <= m.world.Now() {
		do := m.agenda[0].do
		m.agenda = m.agenda[1:]
		do()
	}
}

// note records the start or the end of a fault on one relay.
func (m *sim) note(f *scenario.Fault, relay int, over bool) {
	m.sink.Fault(record.Fault{
		At: m.world.Now(), Relay: relay, Do: record.Action(f.Do), Over: over,
		From: record.Side(f.From), Direction: record.Direction(f.Direction), Zone: f.Zone,
	})
}

// inflict records a fault that starts now, and undoes it after d, unless d is zero.
func (m *sim) inflict(f *scenario.Fault, relay int, d time.Duration, undo func()) {
	m.note(f, relay, false)
	if d > 0 {
		m.at(m.world.Now()+d, func() {
			m.note(f, relay, true)
			undo()
		})
	}
}

func (m *sim) strike(f *scenario.Fault) {
	if f.Do == scenario.Split {
		m.splitOff(f)
		return
	}
	if f.Do == scenario.ControlDown && f.Relay.Rule == "" {
		m.bus.outages++
		m.inflict(f, record.NoRelay, f.For, func() { m.bus.After(busReconnect, func() { m.bus.outages-- }) })
		return
	}
	states := make([]scenario.RelayState, len(m.relays))
	for i, r := range m.relays {
		if r.process != nil && !r.draining {
			states[i] = scenario.RelayState{
				Live: true, Zone: r.place, Viewers: r.process.Load().Viewers,
				Source: f.Relay.Rule == scenario.OfCamera && r.process.Publishes(m.scenario.Cameras[f.Relay.Index].Name),
			}
		}
	}
	for _, victim := range f.Victims(states) {
		m.relays[victim].suffer(f)
	}
}

func (r *relay) suffer(f *scenario.Fault) {
	m := r.sim
	switch f.Do {
	case scenario.Kill:
		m.inflict(f, r.index, f.For, r.start)
		r.kill()
	case scenario.Drain:
		m.note(f, r.index, false)
		r.drain()
		if f.For > 0 {
			m.at(f.At+f.For, func() { r.restartDrained(f) })
		}
	case scenario.ControlDown:
		r.busOutages++
		m.inflict(f, r.index, f.For, func() { m.at(m.world.Now()+busReconnect, func() { r.busOutages-- }) })
	case scenario.Pause:
		r.pause(f, f.For)
	case scenario.Stall:
		r.stall(f)
	case scenario.Isolate:
		r.cuts = append(r.cuts, f)
		m.inflict(f, r.index, f.For, func() {
			r.cuts = slices.DeleteFunc(r.cuts, func(cut *scenario.Fault) bool { return cut == f })
		})
	case scenario.Degrade:
		r.degrade(f)
	case scenario.SlowFeedback:
		r.lag += f.Lag
		m.inflict(f, r.index, f.For, r.ifSameProcess(func() {
			r.lag -= f.Lag
			r.read()
		}))
	}
}

// ifSameProcess guards the end of a fault that dies with the process it hit.
func (r *relay) ifSameProcess(f func()) func() {
	process := r.process
	return func() {
		if r.process == process {
			f()
		}
	}
}

func (r *relay) pause(f *scenario.Fault, d time.Duration) {
	r.freezes++
	r.sim.inflict(f, r.index, d, r.ifSameProcess(r.thaw))
}

// stall freezes the relay for one turn of a Stall, and books the next.
func (r *relay) stall(f *scenario.Fault) {
	now, left := r.Now(), vtime.Never
	if f.For > 0 {
		left = f.At + f.For - now
	}
	r.pause(f, min(f.Each, left))
	if f.Every < left {
		r.sim.at(now+f.Every, r.ifSameProcess(func() { r.stall(f) }))
	}
}

// restartDrained starts a relay again, as soon as its drain is over.
func (r *relay) restartDrained(f *scenario.Fault) {
	if r.draining {
		r.sim.at(r.Now()+100*time.Millisecond, func() { r.restartDrained(f) })
		return
	}
	r.sim.note(f, r.index, true)
	r.start()
}
