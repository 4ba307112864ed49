package scenario

import "slices"

// Redrawn returns the same links, clients and faults with other luck: losses, jitter,
// the sizes of frames, and every choice that a relay or a client makes at random.
// Salt 0 changes nothing.
func (s *Scenario) Redrawn(salt uint64) *Scenario {
	salt *= 0x9e3779b97f4a7c15 // so that small salts flip many bits
	r := *s
	r.Seed ^= salt
	r.Links, r.Cameras, r.Viewers = slices.Clone(s.Links), slices.Clone(s.Cameras), slices.Clone(s.Viewers)
	for i := range r.Links {
		r.Links[i].Seed ^= salt
	}
	for i := range r.Cameras {
		r.Cameras[i].Seed ^= salt
	}
	for i := range r.Viewers {
		r.Viewers[i].Seed ^= salt
	}
	return &r
}
