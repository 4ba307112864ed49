package overview

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/relay"
)

// A view of the n most watched cameras does not need every camera of every relay, and decoding them all would keep the video
// waiting for a core. Each relay is asked for its Share, and again for all n only if it has left out one that may be among them.

// Share returns how many cameras each of some relays is first asked for.
func Share(n, relays int) int { return min(n, 2*(n/max(relays, 2))+2) }

// Trim keeps the n most watched of the cameras that this relay alone carries. It also keeps
// all that other relays' reports add to, and all that are delayed or have stopped.
func (r *Report) Trim(n int) {
	byViewers := slices.SortedStableFunc(slices.Values(r.Sources), func(a, b relay.CameraState) int { return cmp.Compare(total(b.Viewers), total(a.Viewers)) })
	r.Sources = slices.DeleteFunc(byViewers, func(source relay.CameraState) bool {
		if c := (Camera{}).with(r.Relay.Address, source); c.Relay == "" || c.Cause != "" || source.Pulls > 0 {
			return false
		}
		if n--; n < 0 {
			r.Omitted, r.MostOmitted = r.Omitted.plus(Omitted{1, source.Viewers}), max(r.MostOmitted, total(source.Viewers))
		}
		return n < 0
	})
}

// Lacking returns the indices of the reports that have left out a camera which may be among the n most watched of all.
func Lacking(reports []Report, n int) (lacking []int) {
	viewers := map[string]int{}
	for _, r := range reports {
		for _, source := range r.Sources {
			viewers[source.Name] += total(source.Viewers)
		}
	}
	for i, r := range reports {
		if r.Omitted.Cameras == 0 {
			continue
		}
		ahead := 0
		for _, watching := range viewers {
			if watching >= r.MostOmitted {
				if ahead++; ahead == n {
					break
				}
			}
		}
		if ahead < n {
			lacking = append(lacking, i)
		}
	}
	return lacking
}
