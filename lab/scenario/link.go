package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/lab/netem"
)

// laneKeys are what a link does in one direction.
var laneKeys = []string{"capacity", "steps", "queue", "cross", "loss", "jitter", "jitter_reorders", "batch", "reorder", "duplicate"}

const usualBackboneDelay = time.Millisecond

func (r *resolver) backbone(n node) netem.Spec {
	n.keys(slices.Concat(laneKeys, []string{"delay", "outages"})...)
	spec := specOf(n, r.dice.of("backbone"), usualBackboneDelay)
	spec.Reverse = spec.Lane // video crosses it both ways
	return spec
}

// link draws one copy of a link.
func (r *resolver) link(n node, d dice) Link {
	n.keys(slices.Concat([]string{"shared", "nat", "trace", "delay", "outages", "routes", "reverse"}, laneKeys)...)
	reverse := n.get("reverse")
	reverse.keys(slices.Concat([]string{"delay"}, laneKeys)...)
	n.get("nat").boolean(true)
	link := Link{Name: n.name, Shared: n.get("shared").boolean(false), Seed: d.of(n.name).seed, Spec: specOf(n, d, 0)}
	link.Spec.Reverse = laneOf(reverse, d)
	link.Spec.Asymmetry = d.duration(reverse.get("delay"), span, link.Spec.Delay) - link.Spec.Delay
	link.Spec.Routes = routesOf(n.get("routes"), d)
	if trace := n.get("trace"); trace.present() {
		trace.require(link.Spec.Capacity == 0, "a trace stands in for the capacity; give one or the other")
		link.Trace = trace.word("")
		if link.Spec.Trace = r.trace(trace); link.Spec.Trace != nil {
			milliseconds := link.Spec.Trace.Period().Milliseconds()
			link.Spec.TraceOffset = time.Duration(d.of(trace.key).rand().Int64N(milliseconds)) * time.Millisecond
		}
	}
	return link
}

func specOf(n node, d dice, delay time.Duration) netem.Spec {
	spec := netem.Spec{Lane: laneOf(n, d), Delay: d.duration(n.get("delay"), span, delay)}
	for _, outage := range n.get("outages").items() {
		outage.keys("at", "for")
		spec.Outages = append(spec.Outages, netem.Outage{
			At: d.duration(outage.need("at", "60s"), span, 0), For: d.duration(outage.need("for", "2s"), period, 0),
		})
	}
	slices.SortStableFunc(spec.Outages, func(a, b netem.Outage) int { return cmp.Compare(a.At, b.At) })
	return spec
}

func laneOf(n node, d dice) netem.Lane {
	lane := netem.Lane{
		Capacity:       d.rate(n.get("capacity")),
		Queue:          queueOf(n.get("queue"), d),
		Loss:           lossOf(n.get("loss"), d),
		Jitter:         d.duration(n.get("jitter"), span, 0),
		JitterReorders: n.get("jitter_reorders").boolean(false),
		Batch:          d.duration(n.get("batch"), span, 0),
		Reorder:        d.draw(n.get("reorder"), share, 0),
		Duplicate:      d.draw(n.get("duplicate"), share, 0),
	}
	for _, step := range n.get("steps").items() {
		step.keys("at", "capacity")
		lane.Steps = append(lane.Steps, netem.Step{
			At: d.duration(step.need("at", "60s"), span, 0), Capacity: d.rate(step.need("capacity", "2Mbps")),
		})
	}
	slices.SortStableFunc(lane.Steps, func(a, b netem.Step) int { return cmp.Compare(a.At, b.At) })
	for _, cross := range n.get("cross").items() {
		lane.Cross = append(lane.Cross, crossOf(cross, d))
	}
	return lane
}

func routesOf(n node, d dice) (routes []netem.Route) {
	for _, route := range n.items() {
		route.keys("at", "delay", "reverse_delay")
		r := netem.Route{At: d.duration(route.need("at", "60s"), span, 0), Delay: d.duration(route.need("delay", "80ms"), span, 0)}
		r.ReverseDelay = d.duration(route.get("reverse_delay"), span, r.Delay)
		routes = append(routes, r)
	}
	slices.SortStableFunc(routes, func(a, b netem.Route) int { return cmp.Compare(a.At, b.At) })
	return routes
}

var disciplines = map[string]netem.Discipline{
	"droptail": netem.DropTail, "codel": netem.CoDel, "fq_codel": netem.FQCoDel, "policer": netem.Policer, "shaper": netem.Shaper,
}

func queueOf(n node, d dice) netem.Queue {
	n.keys("kind", "size", "burst")
	kind, burst := disciplines[choice(n.get("kind"), "droptail", "droptail", "codel", "fq_codel", "policer", "shaper")], n.get("burst")
	burst.require(!burst.present() || kind == netem.Shaper, "only a shaper has a burst; write kind: shaper, or for a policer's bucket, size")
	return netem.Queue{
		Kind: kind,
		// Zero asks for the smallest queue, where netem would take it for the default.
		Size:  max(d.duration(n.get("size"), span, netem.DefaultQueueSize), 1),
		Burst: d.duration(burst, span, 0),
	}
}

func lossOf(n node, d dice) netem.Loss {
	if n.keys("rate", "burst", "lasts"); !n.present() {
		return netem.Loss{}
	}
	burst, lasts := n.get("burst"), n.get("lasts")
	lasts.require(!lasts.present() || !burst.present(), "is a burst's length in time, and burst is its length in packets; give one or the other")
	return netem.Loss{Rate: d.draw(n.need("rate", "1%"), share, 0), Burst: d.draw(burst, multiplier, 1), Lasts: d.duration(lasts, period, 0)}
}

var flavours = map[string]netem.Flavour{"reno": netem.Reno, "cubic": netem.CUBIC, "bbr": netem.BBR}

func crossOf(n node, d dice) netem.Cross {
	c := netem.Cross{From: d.duration(n.get("from"), span, 0), Until: d.duration(n.get("until"), period, 0)}
	ranged := n.get("from").shape == list || n.get("until").shape == list // some copies may then have none
	n.get("until").require(c.Until == 0 || c.Until > c.From || ranged, "must come after from, which is %v", c.From)
	switch choice(n.need("kind", "cbr"), "", "cbr", "onoff", "tcp") {
	case "cbr":
		n.keys("kind", "from", "until", "rate")
		c.Kind, c.Rate = netem.CBR, d.rate(n.need("rate", "2Mbps"))
	case "onoff":
		n.keys("kind", "from", "until", "rate", "burst", "idle")
		c.Kind, c.Rate = netem.OnOff, d.rate(n.need("rate", "2Mbps"))
		c.Burst, c.Idle = d.duration(n.need("burst", "2s"), period, 0), d.duration(n.need("idle", "8s"), period, 0)
	case "tcp":
		n.keys("kind", "from", "until", "flows", "flavour")
		c.Kind, c.Flows = netem.TCP, n.get("flows").integer(1, 10_000, 1)
		c.Flavour = flavours[choice(n.get("flavour"), "reno", "reno", "cubic", "bbr")]
	}
	return c
}

// trace loads a trace, once however many links name it.
func (r *resolver) trace(n node) *netem.Trace {
	if trace, loaded := r.traces[n.text]; loaded {
		return trace
	}
	path := n.text
	if r.Traces != "" {
		path = filepath.Join(r.Traces, filepath.Base(path))
	} else if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(n.doc.file), path)
	}
	trace, err := netem.LoadTrace(path)
	if errors.Is(err, fs.ErrNotExist) {
		complain := func() {
			n.fail("there is no %s; put the trace there, or name its directory with --traces (docs/reference/scenarios.md says where to get traces)", path)
		}
		if r.Only != nil {
			r.lacking[n.text] = complain // it may be nobody's who is kept
			return nil
		}
		complain()
	}
	n.require(err == nil, "%v", err)
	r.traces[n.text] = trace
	return trace
}

// path gives a client its own copies of the links that n names, and its place
// on the shared ones.
func (r *resolver) path(n node, client dice) []int {
	s := r.Scenario
	path := []int{}
	for i, name := range n.items() {
		at := slices.IndexFunc(r.links.children, func(link node) bool { return link.name == name.word("") })
		if at < 0 {
			name.fail("there is no link %q; %s", name.text, r.linkNames())
			return path
		}
		link, d := r.links.get(name.text), client
		if slices.ContainsFunc(n.children[:i], func(earlier node) bool { return earlier.text == name.text }) {
			d = client.of(fmt.Sprint(i))
		}
		if link.get("shared").boolean(false) {
			if index, made := r.shared[name.text]; made {
				name.require(!slices.Contains(path, index), "a path can cross the shared link %q only once", name.text)
				path = append(path, index)
				continue
			}
			r.keepForEdge(name)
			r.shared[name.text], d = len(s.Links), r.dice.of("shared")
		}
		path = append(path, len(s.Links))
		s.Links = append(s.Links, r.link(link, d))
	}
	return path
}

func (r *resolver) linkNames() string {
	var names []string
	for _, link := range r.links.fields() {
		names = append(names, link.name)
	}
	if names == nil {
		return "describe it under links"
	}
	return "the links are " + strings.Join(names, ", ")
}

// ParseLink resolves one link on its own, written as it would be under links.
// The name serves in errors, and traces are found from the working directory.
func ParseLink(name string, text []byte, seed uint64) (Link, error) {
	root := parse(name, text)
	r := resolver{traces: map[string]*netem.Trace{}}
	link := r.link(root, dice{seed})
	if root.doc.mistake != nil {
		return Link{}, root.doc.mistake
	}
	return link, nil
}
