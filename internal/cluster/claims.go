package cluster

import (
	"cmp"
	"slices"
)

// claims are sorted by camera. They are replaced and never changed, so a Catalogue can share them.
type claims []Claim

func byCamera(a, b Claim) int { return cmp.Compare(a.Camera, b.Camera) }

func (cs claims) search(camera string) (int, bool) {
	return slices.BinarySearchFunc(cs, camera, func(c Claim, camera string) int { return cmp.Compare(c.Camera, camera) })
}

func (cs claims) has(camera string) bool {
	_, found := cs.search(camera)
	return found
}

// with returns the claims with more. Of those on one camera, the last holds.
func (cs claims) with(more []Claim) claims {
	if len(more) == 0 {
		return cs
	}
	all := slices.Concat(cs, more)
	slices.SortStableFunc(all, byCamera)
	kept := all[:0]
	for i, claim := range all {
		if i+1 == len(all) || all[i+1].Camera != claim.Camera {
			kept = append(kept, claim)
		}
	}
	return kept
}
