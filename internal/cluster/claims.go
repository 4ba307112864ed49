package cluster

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// claims are sorted by camera. They are replaced and never changed, so a Catalogue can share them.
type claims []Claim

func byCamera(a, b Claim) int { return cmp.Compare(a.Camera, b.Camera) }

func (cs claims) search(camera string) (int, bool) {
	return sort.Find(len(cs), func(i int) int { return cmp.Compare(camera, cs[i].Camera) }) // by index, so that no Claim is copied
}

func (cs claims) has(camera string) bool {
	_, found := cs.search(camera)
	return found
}

// without yields the cameras on which others has no claim.
func (cs claims) without(others claims) iter.Seq[string] {
	return func(yield func(string) bool) {
		rest := others
		for i := range cs {
			camera := cs[i].Camera
			for len(rest) > 0 && rest[0].Camera < camera {
				rest = rest[1:]
			}
			if (len(rest) == 0 || rest[0].Camera != camera) && !yield(camera) {
				return
			}
		}
	}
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
