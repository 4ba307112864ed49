package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// Fault is one fault, of a relay or of a zone, from its start to its end.
type Fault struct {
	Span
	Relay int
	Do    record.Action
	Side  record.Side // whom it takes the relay from
	Zone  scenario.Place

	reach *reach // set if it stands for the whole Zone
}

func (f Fault) String() string {
	if f.reach != nil {
		return fmt.Sprintf("%s of %s at %s", f.Do, f.Zone, brief(f.From))
	}
	if f.Relay == record.NoRelay {
		return fmt.Sprintf("%s at %s", f.Do, brief(f.From))
	}
	return fmt.Sprintf("%s of relay %d at %s", f.Do, f.Relay, brief(f.From))
}

// faults is a run's faults in order of time, by what they may do to a viewer.
type faults struct {
	all      []Fault // relay by relay
	joined   []Fault // with a zone's as one, as in the lists below
	planned  bool    // there are several zones, so relays may move a viewer when nothing is wrong
	breaking []Fault // kills, pauses, cuts and splits: they may stop a picture
	lagging  []Fault // stalls and slow feedback: they may pass for congestion
	stalls   []Fault
	harmless []Fault // drains, control_down and zones' returns: they may do nothing at all
}

// pairFaults joins each start with its end.
func pairFaults(events []record.Fault, s *scenario.Scenario) *faults {
	slices.SortStableFunc(events, func(a, b record.Fault) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Relay, b.Relay))
	})
	fs := faults{planned: len(s.Zones) > 1}
	open := map[record.Fault][]int{}
	for _, e := range events {
		kind := record.Fault{Relay: e.Relay, Do: e.Do, From: e.From, Direction: e.Direction, Zone: e.Zone}
		if !e.Over {
			open[kind] = append(open[kind], len(fs.all))
			fs.all = append(fs.all, Fault{Span{e.At, forever}, e.Relay, e.Do, cmp.Or(e.From, record.All), e.Zone, nil})
		} else if started := open[kind]; len(started) > 0 {
			fs.all[started[0]].To, open[kind] = e.At, started[1:]
		}
	}
	fs.joined = joinZones(fs.all, s)
	for _, f := range fs.joined {
		switch f.Do {
		case record.Kill, record.Pause, record.Isolate, record.Split, record.Degrade:
			fs.breaking = append(fs.breaking, f)
		case record.Stall:
			fs.stalls, fs.lagging = append(fs.stalls, f), append(fs.lagging, f)
		case record.SlowFeedback:
			fs.lagging = append(fs.lagging, f)
		case record.Drain, record.ControlDown, zoneReturn, zoneAdded:
			fs.harmless = append(fs.harmless, f)
		}
	}
	return &fs
}

// woke returns when a relay last woke from one of some kinds of fault, as of t.
func (fs *faults) woke(relay int, t time.Duration, from ...record.Action) time.Duration {
	woke := -forever
	for _, f := range fs.all {
		if f.Relay == relay && f.To <= t && slices.Contains(from, f.Do) {
			woke = max(woke, f.To)
		}
	}
	return woke
}

// draining reports whether a relay was being drained when it sent what arrived at t.
func (fs *faults) draining(relay int, t time.Duration) bool {
	return slices.ContainsFunc(fs.all, func(f Fault) bool {
		return f.Do == record.Drain && f.Relay == relay && f.From <= t && t < f.To+deadline
	})
}

// crosses reports whether the viewer's video was passing through relay at t.
// It goes by the wire: who last sent to the viewer or gave it a frame, who was
// sending that camera to them, and whom the camera itself was sending to.
func (v *viewer) crosses(relay int, t time.Duration) bool {
	if !v.watching.has(t) {
		return false
	}
	w := v.watchAt(t)
	if w.camera.publishesTo(relay, t) {
		return true
	}
	if r := v.runAt(t); r != nil && r.first.delivered >= w.From && w.camera.feeds(relay, r.source.relay, t) {
		return true
	}
	var latest *stint
	for i := range v.wire.stints {
		s := &v.wire.stints[i]
		if s.first >= w.From && s.first <= t && (latest == nil || min(s.last, t) >= min(latest.last, t)) {
			latest = s
		}
	}
	return latest != nil && w.camera.feeds(relay, latest.relay, t)
}
