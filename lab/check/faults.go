package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// Fault is one fault on one relay, from its start to its end.
type Fault struct {
	Span
	Relay int
	Do    record.Action
	Side  record.Side // whom it takes the relay from
}

func (f Fault) String() string {
	if f.Relay == record.NoRelay {
		return fmt.Sprintf("%s at %s", f.Do, brief(f.From))
	}
	return fmt.Sprintf("%s of relay %d at %s", f.Do, f.Relay, brief(f.From))
}

// faults is a run's faults in order of time, by what they may do to a viewer.
type faults struct {
	all      []Fault
	breaking []Fault // kills, pauses and cuts: they may stop a picture
	lagging  []Fault // stalls and slow feedback: they may pass for congestion
	stalls   []Fault
	harmless []Fault // drains and control_down: they may do nothing at all
}

// pairFaults joins each start with its end.
func pairFaults(events []record.Fault) *faults {
	slices.SortStableFunc(events, func(a, b record.Fault) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Relay, b.Relay))
	})
	var fs faults
	open := map[record.Fault][]int{}
	for _, e := range events {
		kind := record.Fault{Relay: e.Relay, Do: e.Do, From: e.From, Direction: e.Direction}
		if !e.Over {
			open[kind] = append(open[kind], len(fs.all))
			fs.all = append(fs.all, Fault{Span{e.At, forever}, e.Relay, e.Do, cmp.Or(e.From, record.All)})
		} else if started := open[kind]; len(started) > 0 {
			fs.all[started[0]].To, open[kind] = e.At, started[1:]
		}
	}
	for _, f := range fs.all {
		switch f.Do {
		case record.Kill, record.Pause, record.Isolate:
			fs.breaking = append(fs.breaking, f)
		case record.Stall:
			fs.stalls, fs.lagging = append(fs.stalls, f), append(fs.lagging, f)
		case record.SlowFeedback:
			fs.lagging = append(fs.lagging, f)
		case record.Drain, record.ControlDown:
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
	return slices.ContainsFunc(fs.harmless, func(f Fault) bool { return f.Relay == relay && f.From <= t && t < f.To+deadline })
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
