package drill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/scenario"
)

// Part is one machine's share of a scenario's clients: the Index of Count,
// counted from zero. The zero Part is all of them.
type Part struct{ Index, Count int }

// UnmarshalText reads a part as people count: 1/3 is the first of three.
func (p *Part) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d/%d", &p.Index, &p.Count)
	if p.Index--; err != nil || p.Index < 0 || p.Index >= p.Count {
		return fmt.Errorf("%q is not a part; write 2/3 for the second of three machines", text)
	}
	return nil
}

// Check returns an error if the scenario cannot be run with these options.
func (o *Options) Check(s *scenario.Scenario) error {
	if err := o.checkBrowsers(s); err != nil {
		return err
	}
	if len(o.Relays) == 0 {
		if i := slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Degrade }); i >= 0 {
			return fmt.Errorf("a drill cannot degrade its own relays, as at %v; use sim, or make test-peak", s.Faults[i].At)
		}
		if o.Part.Count > 1 || !o.Start.IsZero() {
			return errors.New("--part and --start are for relays that are already up; name them with --relays")
		}
		return nil
	}
	switch {
	case len(o.Relays) != s.Relays:
		return fmt.Errorf("the scenario has %d relays, but --relays names %d", s.Relays, len(o.Relays))
	case o.Start.IsZero() && (o.Part.Count > 1 || len(s.Faults) > 0):
		return errors.New("parts and faults must agree on when the run begins; give --start, a few seconds ahead")
	case !o.Start.IsZero() && o.Start.Before(time.Now()):
		return fmt.Errorf("--start was %v ago; choose a time a few seconds ahead", time.Since(o.Start).Round(time.Millisecond))
	}
	for _, f := range s.Faults {
		if f.Relay.Rule != "" && f.Zone == "" && (f.Relay.Rule != scenario.Numbered || f.Relay.Count > 1) {
			return fmt.Errorf("with --relays it is you who inflicts the %s at %v, so give its one relay by number", f.Do, f.At)
		}
	}
	_, err := whip.ParseAddresses(o.Relays)
	return cmp.Or(err, checkPlaces(s))
}

// Alone returns a scenario of this part's clients and no others, which can be
// judged where it runs. There is none if any viewer of any part is ever to watch
// a camera of another, since only both parts' records show what that viewer got.
func (p Part) Alone(s *scenario.Scenario) (alone *scenario.Scenario, ok bool) {
	cameraParts, viewerParts := split(s, p.Count)
	alone = new(*s)
	alone.Cameras, alone.Viewers = nil, nil
	places := make([]int, len(s.Cameras))
	for i, c := range s.Cameras {
		if cameraParts[i] == p.Index {
			places[i], alone.Cameras = len(alone.Cameras), append(alone.Cameras, c)
		}
	}
	for i, v := range s.Viewers {
		v.Watches = slices.Clone(v.Watches)
		for j, w := range v.Watches {
			if cameraParts[w.Camera] != viewerParts[i] {
				return nil, false
			}
			v.Watches[j].Camera = places[w.Camera]
		}
		if viewerParts[i] == p.Index {
			alone.Viewers = append(alone.Viewers, v)
		}
	}
	return alone, true
}

// split returns the part that runs each camera and each viewer. Clients who
// share a queue must share a machine. Beyond that a viewer goes with its first
// camera, so that a frame's age is read from one clock.
func split(s *scenario.Scenario, parts int) (cameras, viewers []int) {
	// Clients are joined by their links, which need only be told apart from
	// each other: a link that is not shared is on one path alone.
	leader := make([]int, len(s.Links))
	for i := range leader {
		leader[i] = i
	}
	find := func(i int) int {
		for leader[i] != i {
			i = leader[i]
		}
		return i
	}
	join := func(path []int) {
		for _, l := range path {
			leader[find(l)] = find(path[0])
		}
	}
	for _, c := range s.Cameras {
		join(c.Path)
	}
	for _, v := range s.Viewers {
		join(v.Path)
	}
	placed := map[int]int{}
	place := func(path []int, wanted int) int {
		if len(path) == 0 {
			return wanted
		}
		if _, ok := placed[find(path[0])]; !ok {
			placed[find(path[0])] = wanted
		}
		return placed[find(path[0])]
	}
	for i, part := range deal(s, parts) {
		cameras = append(cameras, place(s.Cameras[i].Path, part))
	}
	for _, v := range s.Viewers {
		wanted := 0
		if len(v.Watches) > 0 {
			wanted = cameras[v.Watches[0].Camera]
		}
		viewers = append(viewers, place(v.Path, wanted))
	}
	return cameras, viewers
}

// deal returns a part for each camera. They take turns, except where a camera's viewers would give a part far more than its share of the work.
func deal(s *scenario.Scenario, parts int) []int {
	const slack = 40 // in work: a tenth of a core, which is not worth a move
	work, order, share := make([]float64, len(s.Cameras)), make([]int, len(s.Cameras)), 0.0
	for i := range s.Cameras {
		work[i], order[i] = 1, i
	}
	for _, v := range s.Viewers {
		if len(v.Watches) > 0 {
			work[v.Watches[0].Camera] += workOf(s, &v)
		}
	}
	for _, w := range work {
		share += w / float64(parts)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(work[b], work[a]) })
	dealt, loads := make([]int, len(s.Cameras)), make([]float64, parts)
	for _, i := range order {
		if dealt[i] = i % parts; loads[dealt[i]]+work[i] > share+slack {
			dealt[i] = slices.Index(loads, slices.Min(loads))
		}
		loads[dealt[i]] += work[i]
	}
	return dealt
}

// workOf returns what a viewer costs its machine: one for being there, and one for each Mbps of the best layer that its links carry.
func workOf(s *scenario.Scenario, v *scenario.Viewer) float64 {
	var best units.Bitrate
	for _, rate := range s.Cameras[v.Watches[0].Camera].Layers {
		if !slices.ContainsFunc(v.Path, func(l int) bool { return s.Links[l].Spec.Capacity > 0 && s.Links[l].Spec.Capacity < rate }) {
			best = rate
		}
	}
	return 1 + float64(best)/float64(units.Mbps)
}
