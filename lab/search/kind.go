package search

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
)

// Kind is a family of plans that are all hard in one way.
type Kind struct {
	Name  string // POPULATION/KIND, such as links/far
	About string
	// Plan makes up one of them. The same seed always gives the same one.
	Plan func(seed uint64) Plan
}

// Population returns the first part of a kind's name.
func Population(kind string) string {
	population, _, _ := strings.Cut(kind, "/")
	return population
}

// Populations are those that a survey runs unless it is told otherwise. Their
// cases leave a good sender room to keep the promises. One more, "search", has
// the generators of the search, which draw freely and take no such care.
var Populations = []string{"links", "crowds", "faults", "cameras"}

// All lists every kind.
var All = slices.Concat(linkKinds, crowdKinds, faultKinds, cameraKinds, []Kind{
	Scope{}.Kind(), Scope{Shared: true}.Kind(), Scope{Faults: true}.Kind(), Scope{Cluster: true}.Kind(),
	Scope{Crowds: true}.Kind(), Scope{Uplinks: true}.Kind(), Scope{Encoders: true}.Kind(),
}, shipped(linkKinds, crowdKinds, faultKinds, cameraKinds))

// Kinds returns the kinds that are named, alone or by their population, in the order of [All].
func Kinds(names ...string) ([]Kind, error) {
	named := func(k Kind, name string) bool { return name == k.Name || name == Population(k.Name) }
	for _, name := range names {
		if !slices.ContainsFunc(All, func(k Kind) bool { return named(k, name) }) {
			return nil, fmt.Errorf("no population or kind is named %q; steadycast survey --list shows them all", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(All), func(k Kind) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return named(k, name) })
	}), nil
}

// Kind returns the plans of a search as a kind, so that they can be surveyed.
func (s Scope) Kind() Kind {
	name, about := "mixed", "cameras and links with every key drawn freely"
	switch {
	case s.Cluster:
		name, about = "cluster", "a minute of overlapping faults on small relays"
	case s.Crowds:
		name, about = "crowds", "2 to 1,000 viewers behind one link, with one twist"
	case s.Uplinks:
		name, about = "uplinks", "one camera on a hard uplink"
	case s.Encoders:
		name, about = "encoders", "one camera with odd layers, frame rate or keyframes"
	case s.Shared && s.Faults:
		name, about = "shared-faults", about+", shared links and relay faults"
	case s.Shared:
		name, about = "shared", about+", and shared links"
	case s.Faults:
		name, about = "faults", about+", and relay faults"
	}
	return Kind{"search/" + name, about, func(seed uint64) Plan { return Generate(seed, s) }}
}

// kind gives each name a random stream of its own, so that adding or changing
// a kind leaves every other kind's cases as they were.
func kind(name, about string, draw func(*draft)) Kind {
	stream := fnv.New64a()
	stream.Write([]byte(name))
	return Kind{name, about, func(seed uint64) Plan {
		d := newDraft(generator{rand.New(rand.NewPCG(seed, stream.Sum64()))})
		draw(d)
		return d.Plan
	}}
}
