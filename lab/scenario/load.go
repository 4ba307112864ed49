package scenario

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/lab/netem"
)

// Options changes how a file is resolved.
type Options struct {
	// Seed, if set, stands in for the file's.
	Seed *uint64
	// Traces, if set, is the directory that holds every trace, whatever
	// directory the file names.
	Traces string
	// Only, if set, names the groups of viewers to keep, or gives patterns such
	// as far-*. They keep their names, links and draws, and need only their own traces.
	Only []string
}

// Load reads and resolves a scenario file. A mistake in it is an [*Error].
func Load(file string, o Options) (*Scenario, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	return Parse(file, text, o)
}

// Parse resolves the text of a scenario file. The file's name serves in errors
// and to find traces.
func Parse(file string, text []byte, o Options) (*Scenario, error) {
	root := parse(file, text)
	r := resolver{
		Options: o, Scenario: new(Scenario),
		shared: map[string]int{}, traces: map[string]*netem.Trace{}, groups: map[string]cameraGroup{}, lacking: map[string]func(){},
	}
	r.resolve(root)
	if o.Only != nil && root.doc.mistake == nil {
		if err := r.keepOnly(); err != nil {
			return nil, err
		}
	}
	if root.doc.mistake != nil {
		return nil, root.doc.mistake
	}
	return r.Scenario, nil
}

// resolver builds a Scenario from a file.
type resolver struct {
	Options
	Scenario  *Scenario
	dice      dice
	links     node
	shared    map[string]int // the one copy of each shared link in use
	traces    map[string]*netem.Trace
	lacking   map[string]func() // by a trace that is not there, how to complain of it
	groups    map[string]cameraGroup
	addresses addresses
	moves     int // hops and rebinds so far
}

func (r *resolver) resolve(root node) {
	root.keys("name", "seed", "duration", "relays", "relay_capacity", "relay_loops", "backbone", "links", "cameras", "viewers", "faults",
		"sites", "relay_clock_error", "zones", "distances", "one_name", "relay_cpu")
	s := r.Scenario
	s.Name = root.get("name").word(strings.TrimSuffix(filepath.Base(root.doc.file), filepath.Ext(root.doc.file)))
	seed, err := strconv.ParseUint(root.get("seed").word("1"), 10, 64)
	root.get("seed").require(err == nil, "must be a whole number, 0 or more")
	s.Seed = *cmp.Or(r.Seed, &seed)
	r.dice = dice{s.Seed}
	s.Duration = root.need("duration", "5m").duration(period, 0)
	s.Relays = root.get("relays").integer(1, maxRelays, 1)
	s.RelayCapacity = root.get("relay_capacity").integer(1, maxClients, 600)
	s.RelayLoops = root.get("relay_loops").integer(1, 16, 0)
	s.RelayCPU = coreShare.read(root.get("relay_cpu"), 0)
	root.get("relay_cpu").require(s.RelayCPU == 0 || s.RelayLoops <= 1, "is for relays of one loop; leave out relay_loops, and write 200%% for a core that is twice as fast")
	s.Backbone = r.backbone(root.get("backbone"))

	r.links = root.get("links")
	for _, link := range r.links.fields() {
		r.link(link, r.dice) // so that a mistake shows even in a link that no path names
	}
	r.zones(root)
	s.OneName = root.get("one_name").boolean(false)
	for _, distance := range root.get("distances").items() {
		s.Distances = append(s.Distances, r.distance(distance))
	}
	for _, group := range named(root.need("cameras", "[{name: cam, count: 1}]")) {
		r.cameras(group)
	}
	for _, group := range named(root.get("viewers")) {
		r.viewers(group)
	}
	for _, site := range named(root.get("sites")) {
		s.Sites = append(s.Sites, r.site(site))
	}
	for i := 0; i < s.Relays && root.get("relay_clock_error").present(); i++ {
		s.RelayClocks = append(s.RelayClocks, r.dice.of(RelayURL(i)).duration(root.get("relay_clock_error"), offset, 0))
	}
	for _, fault := range root.get("faults").items() {
		s.Faults = append(s.Faults, r.fault(fault))
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
}

// named returns the groups of a list, and checks that no two have one name.
func named(groups node) []node {
	seen := map[string]int{}
	for _, group := range groups.items() {
		name := group.need("name", "office")
		line, taken := seen[name.word("")]
		name.require(!taken, "%q already names the group on line %d", name.text, line)
		seen[name.text] = name.line
	}
	return groups.items()
}

// keepOnly leaves out the viewers of other groups.
func (r *resolver) keepOnly() error {
	s := r.Scenario
	for _, pattern := range r.Only {
		if !slices.ContainsFunc(s.Viewers, func(v Viewer) bool { return matches(pattern, v.Group) }) {
			return fmt.Errorf("%s has no viewer group %q", s.Name, pattern)
		}
	}
	s.Viewers = slices.DeleteFunc(s.Viewers, func(v Viewer) bool {
		return !slices.ContainsFunc(r.Only, func(pattern string) bool { return matches(pattern, v.Group) })
	})
	used := map[int]bool{}
	for _, c := range s.Clients() {
		for _, i := range slices.Concat(c.Paths()...) {
			used[i] = true
		}
	}
	for i, link := range s.Links {
		complain := r.lacking[link.Trace]
		if complain == nil {
			continue
		}
		if used[i] || slices.ContainsFunc(s.Zones, func(z Zone) bool { return z.Behind != nil && *z.Behind == i }) {
			complain()
		}
		s.Links[i].Trace = ""
	}
	return nil
}

// matches reports whether a group has a name, or one that fits a pattern such as far-*.
func matches(pattern, group string) bool {
	fits, _ := filepath.Match(pattern, group) // a malformed pattern fits nothing
	return fits || pattern == group
}
