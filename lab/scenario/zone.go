package scenario

import (
	"regexp"
	"slices"
)

const maxRelays, maxZones = 1000, 100

var zoneName = regexp.MustCompile(`^[\pL\pN_.-]+/[\pL\pN_.-]+$`)

func (r *resolver) zones(root node) {
	s, zones := r.Scenario, root.get("zones")
	if !zones.present() {
		return
	}
	root.get("relays").require(!root.get("relays").present(), "zones stands in for it; give each zone its own relays")
	zones.require(len(zones.items()) <= maxZones, "there may be at most %d", maxZones)
	s.Relays = 0
	for _, n := range zones.items() {
		if root.doc.mistake != nil {
			return
		}
		z := r.zone(n)
		s.Zones, s.Relays = append(s.Zones, z), s.Relays+z.Relays
		n.get("relays").require(s.Relays <= maxRelays, "that makes over %d relays", maxRelays)
	}
	zones.require(slices.ContainsFunc(s.Zones, func(z Zone) bool { return z.Relays > 0 && z.From == 0 && z.Behind == nil }),
		"some zone that is behind no link must have a relay from the start")
}

func (r *resolver) zone(n node) Zone {
	n.keys("name", "relays", "relay_capacity", "from", "behind", "inbound")
	s, name, behind := r.Scenario, n.need("name", "eu/a"), n.get("behind")
	z := Zone{
		Name: Place(name.word("")), Relays: n.get("relays").integer(0, maxRelays, 1),
		RelayCapacity: n.get("relay_capacity").integer(1, maxClients, s.RelayCapacity),
		From:          n.get("from").duration(span, 0), Inbound: n.get("inbound").boolean(!behind.present()),
	}
	name.require(zoneName.MatchString(name.text), "%q is not REGION/ZONE; write, for example, eu/a", name.text)
	name.require(!slices.Contains(s.Places(), z.Name), "%q already names a zone", name.text)
	n.get("inbound").require(z.Inbound || behind.present(), "only an edge can refuse to be dialled; add behind, with a link's name")
	if behind.present() {
		described := r.links.get(behind.word(""))
		behind.require(slices.ContainsFunc(r.links.fields(), func(link node) bool { return link.name == behind.text }),
			"there is no link %q; %s", behind.text, r.linkNames())
		link := r.link(described, r.dice.of("zone").of(name.text))
		r.keepForEdge(behind)
		z.Behind, s.Links = new(len(s.Links)), append(s.Links, link)
	}
	return z
}

// keepForEdge refuses a further use of a link of which there is only one, if an edge is behind it.
func (r *resolver) keepForEdge(name node) {
	for _, z := range r.Scenario.Zones {
		if z.Behind != nil {
			link := &r.Scenario.Links[*z.Behind]
			name.require(!link.Shared || link.Name != name.text, "the shared link %q is that of %s; write in: %s for whoever is behind it", name.text, z.Name, z.Name)
		}
	}
}

func (r *resolver) distance(n node) Distance {
	n.keys(slices.Concat([]string{"between", "delay", "outages"}, laneKeys)...)
	between := n.need("between", "[eu, us]")
	var d Distance
	if len(between.items()) != len(d.Between) {
		between.fail("must name two regions, as in [eu, us]")
		return d
	}
	for i, end := range between.items() {
		d.Between[i] = r.place(end)
		end.require(d.Between[i] == d.Between[i].Region(), "%q is a zone; distances are between regions, such as %s", end.text, d.Between[i].Region())
	}
	a, b := min(d.Between[0], d.Between[1]), max(d.Between[0], d.Between[1])
	between.require(a != b, "must name two different regions; within one, relays are joined by the backbone")
	between.require(r.Scenario.distance(a, b) == nil, "the distance between %s and %s is given twice", a, b)
	d.Spec = specOf(n, r.dice.of("distance").of(string(a)).of(string(b)), usualBackboneDelay)
	d.Spec.Reverse = d.Spec.Lane
	return d
}

func (r *resolver) place(n node) Place {
	n.require(len(r.Scenario.Zones) > 0, "there are no places; describe them under zones")
	n.require(n.present(), "must be a zone or a region")
	return choice(n, "", r.Scenario.Places()...)
}

// home returns where a group of clients is. It need not say if, edges aside, there is one region.
func (r *resolver) home(group node) Place {
	zones, in := slices.Clone(r.Scenario.Zones), group.get("in")
	// Where all zones are of one region and none is an edge, another region is no further away, so it needs no zone.
	oneArea := len(zones) > 0 && !slices.ContainsFunc(zones, func(z Zone) bool { return r.Scenario.Area(z.Name) != zones[0].Name.Region() })
	if named := Place(in.word("")); oneArea && named != "" && named == named.Region() && !zones[0].Name.Within(named) {
		return named
	}
	if in.present() {
		home := r.place(in)
		if zones = slices.DeleteFunc(zones, func(z Zone) bool { return !z.Name.Within(home) }); len(zones) == 1 {
			return zones[0].Name // a region of one zone is that zone
		}
		return home
	}
	var region Place
	for _, z := range zones {
		if z.Behind == nil {
			in.require(region == "" || z.Name.Within(region), "is missing, and there are several regions; write, for example, in: %s", region)
			region = z.Name.Region()
		}
	}
	return region
}
