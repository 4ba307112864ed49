package history

import (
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
	person, camera := lookup.ForPerson(q.Name), lookup.For(q.Camera)
	return func(p *Part) bool {
		_, listed := slices.BinarySearch(q.Players, p.Viewing)
		return (listed || len(q.Players) == 0) && camera.In(p.Camera) && person.Is(p.Name, p.Address)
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
