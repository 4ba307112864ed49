package scenario

import (
	"net/netip"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/site"
)

// Site is what the relays' operator says of a shared link, rightly or not.
type Site struct {
	Name      string        `json:"name"`
	Addresses []netip.Addr  `json:"addresses"` // all that viewers behind it ever have
	Capacity  units.Bitrate `json:"capacity,omitempty"`
}

func (r *resolver) site(n node) Site {
	n.keys("name", "capacity")
	name, s := n.get("name"), r.Scenario
	link, shared := r.shared[name.text]
	name.require(shared, "%q is not a shared link that some path crosses; a site is named after one", name.text)
	named := Site{Name: name.text, Capacity: r.dice.rate(n.get("capacity"))}
	for _, v := range s.Viewers {
		if slices.Contains(v.Path, link) {
			named.Addresses = append(named.Addresses, v.Address.Addr())
			for _, rebind := range v.Rebinds {
				named.Addresses = append(named.Addresses, rebind.Address.Addr())
			}
		}
	}
	slices.SortFunc(named.Addresses, netip.Addr.Compare)
	named.Addresses = slices.Compact(named.Addresses)
	name.require(len(named.Addresses) > 0, "no viewer is behind %q", name.text)
	name.require(new(site.Site).UnmarshalText([]byte(name.text+" ::1")) == nil, "a site's name may have only letters, digits and hyphens")
	for _, other := range s.Sites {
		name.require(!slices.ContainsFunc(named.Addresses, func(a netip.Addr) bool { return slices.Contains(other.Addresses, a) }),
			"%q has addresses in common with %q; name only one of them", name.text, other.Name)
	}
	return named
}

// SiteList returns the sites as relays are given them. seen turns a viewer's
// address into the one that relays see.
func (s *Scenario) SiteList(seen func(netip.Addr) netip.Addr) (list site.List) {
	for _, named := range s.Sites {
		given := site.Site{Name: named.Name, Capacity: named.Capacity}
		for _, address := range named.Addresses {
			given.Ranges = append(given.Ranges, netip.PrefixFrom(seen(address), address.BitLen()))
		}
		list = append(list, given)
	}
	return list
}

// RelayClock returns how far a relay's wall clock is out.
func (s *Scenario) RelayClock(relay int) time.Duration {
	if relay >= len(s.RelayClocks) {
		return 0
	}
	return s.RelayClocks[relay]
}
