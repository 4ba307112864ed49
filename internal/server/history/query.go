package history

import (
	"net/netip"
	"slices"

	"github.com/steadycast/steadycast/internal/base/lookup"
)

// Query picks the viewings of a time whose name and camera contain its own, as a lookup.Term. A viewer with no name goes by its address.
type Query struct {
	Interval
	Name, Camera string
	Players      []string // if any, only the Parts with one of these as their Viewing. They are sorted
}

// Picks returns the test of whether a Part is of the Query's name, camera and players.
func (q Query) Picks() func(*Part) bool {
	name, camera := lookup.For(q.Name), lookup.For(q.Camera)
	address := name
	if pasted, err := netip.ParseAddrPort(q.Name); err == nil { // as the list of viewers shows it
		address = lookup.For(pasted.Addr().String())
	}
	named := func(p *Part) bool {
		if p.Name == "" && q.Name != "" {
			return address.In(p.Address.String())
		}
		return name.In(p.Name)
	}
	return func(p *Part) bool {
		_, listed := slices.BinarySearch(q.Players, p.Viewing)
		return (listed || len(q.Players) == 0) && camera.In(p.Camera) && named(p)
	}
}

// Nameless returns, in order, at most so many of the players that have no name. They may have been at other addresses too.
func Nameless(parts []Part, most int) (players []string) {
	for _, p := range parts {
		if p.Name == "" && p.Viewing != "" {
			players = append(players, p.Viewing)
		}
	}
	slices.Sort(players)
	players = slices.Compact(players)
	return players[:min(most, len(players))]
}
