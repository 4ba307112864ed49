package overview

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/relay"
)

// mostLinks keeps a view from growing with the square of the fleet.
const mostLinks = 20

// BusiestLinks returns the first of those that carry video: any that sheds layers, and then the fastest.
func BusiestLinks(links []relay.Link) []relay.Link {
	links = slices.DeleteFunc(slices.Clone(links), func(l relay.Link) bool { return l.Cameras == 0 })
	slices.SortStableFunc(links, func(a, b relay.Link) int { return cmp.Or(b.Shedding-a.Shedding, cmp.Compare(b.Rate, a.Rate)) })
	return links[:min(len(links), mostLinks)]
}
