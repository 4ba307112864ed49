package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// A zone that comes back from a fault, or is added, must freeze nobody. So each is listed as a harmless fault.
const zoneReturn, zoneAdded record.Action = "return", "addition"

// reach is whom the fault of a zone hits.
type reach struct {
	relays []int // that suffer it; none, for a split
	// The relays on either side of a split.
	inside, outside []int
}

// joinZones makes one fault of those on each of a zone's relays, and adds the zones' comings.
func joinZones(all []Fault, s *scenario.Scenario) (joined []Fault) {
	const together = time.Second // real relays are struck one after another
	for _, f := range all {
		if f.Zone == "" || f.Do == record.Stall {
			joined = append(joined, f)
			continue
		}
		i := slices.IndexFunc(joined, func(j Fault) bool {
			return j.Zone == f.Zone && j.Do == f.Do && j.Side == f.Side && f.From-j.From < together && f.Do != record.Split && !slices.Contains(j.reach.relays, f.Relay)
		})
		if i < 0 {
			f.reach = reachOf(f, s)
			joined = append(joined, f)
			continue
		}
		j := &joined[i]
		j.To, j.reach.relays = max(j.To, f.To), append(j.reach.relays, f.Relay)
	}
	for _, f := range joined {
		if f.reach != nil && f.To < s.Duration && f.Do != record.ControlDown && f.Do != record.SlowFeedback {
			joined = append(joined, Fault{Span: Span{f.To, f.To}, Relay: record.NoRelay, Do: zoneReturn, Zone: f.Zone, reach: new(reach)})
		}
	}
	for _, z := range s.Zones {
		if z.From > 0 && z.From < s.Duration {
			joined = append(joined, Fault{Span: Span{z.From, z.From}, Relay: record.NoRelay, Do: zoneAdded, Zone: z.Name, reach: new(reach)})
		}
	}
	slices.SortStableFunc(joined, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	return joined
}

func reachOf(f Fault, s *scenario.Scenario) *reach {
	if f.Do != record.Split {
		return &reach{relays: []int{f.Relay}}
	}
	r := new(reach)
	for relay := range s.Relays {
		if s.ZoneOf(relay).Name.Within(f.Zone) {
			r.inside = append(r.inside, relay)
		} else {
			r.outside = append(r.outside, relay)
		}
	}
	return r
}

// hits reports whether any relay that suffers the fault passes test.
func (f Fault) hits(test func(relay int) bool) bool {
	if f.reach == nil {
		return test(f.Relay)
	}
	return slices.ContainsFunc(f.reach.relays, test)
}

// meets reports whether a fault lies on the path that the viewer's video took at t.
// A split does if that path has a part on either side of it.
func (v *viewer) meets(f Fault, t time.Duration) bool {
	crossed := func(relay int) bool { return v.crosses(relay, t) }
	if f.Do != record.Split || !v.watching.has(t) {
		return f.hits(crossed)
	}
	inside, outside := slices.ContainsFunc(f.reach.inside, crossed), slices.ContainsFunc(f.reach.outside, crossed)
	if f.Side == record.All {
		for _, end := range []scenario.Place{v.In, v.watchAt(t).camera.In} {
			inside, outside = inside || end.Within(f.Zone), outside || !end.Within(f.Zone)
		}
	}
	return inside && outside
}

// plannedMove reports whether a change of relay left no gap in the frames, and had no fault on the path.
func (v *viewer) plannedMove(before, after *run, faults *faults) bool {
	w, gap := &v.watches[after.watch], Span{before.last.delivered, after.first.delivered}
	later := (after.first.captured - before.last.captured).Round(w.camera.FrameTime()) > 0
	if !v.seamless(before, after) || !later || w.camera.skipped(before, after) > 0 {
		return false
	}
	_, caused := v.causeOf(gap, w, faults)
	inForce := func(f Fault) bool { return f.From < gap.To && gap.From < f.To+recovered && v.meets(f, gap.From) }
	return !caused && !slices.ContainsFunc(faults.breaking, inForce) && !slices.ContainsFunc(faults.lagging, inForce)
}
