package webhook

import (
	"math/bits"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/overview"
)

const (
	// A camera becomes late when lateSamples of the last windowSamples were, and is on time again when none was.
	windowSamples, lateSamples = 5, 3
	// missedSamples is how many a camera may be missing from and still be the same Sighting.
	missedSamples = 2
	// Nor does a Sighting outlast a pause of its relay, in which the camera may have died.
	longestUnseen = 4 * time.Second
)

// Sighting is a relay's own word for a camera that publishes to it.
type Sighting struct {
	Camera    string          `json:"camera"`
	Relay     session.Address `json:"relay"`
	State     Type            `json:"state"` // Up or Late, or empty for the first seconds
	Since     int64           `json:"since"` // when that began on this relay, in Unix milliseconds
	Publisher string          `json:"publisher,omitempty"`
	Cause     string          `json:"cause,omitempty"`
	Edge      string          `json:"edge,omitempty"` // that forwards it

	late         uint8 // a bit for each sample, the newest lowest
	seen, missed int
	seenAt       time.Time
}

// Sightings is a relay's, by camera.
type Sightings map[string]Sighting

// Next returns them after one more sample, and leaves ss as it was. edges has the one that forwards each camera, or "" if it publishes directly.
func (ss Sightings) Next(now time.Time, cameras []overview.Camera, edges map[string]string) Sightings {
	next := make(Sightings, len(ss))
	for name, s := range ss {
		if s.missed++; s.missed <= missedSamples && s.holds(now) {
			next[name] = s
		}
	}
	for _, c := range cameras {
		if c.Relay != "" { // and not a copy
			s := ss[c.Name].after(now, c)
			if edge, publishes := edges[c.Name]; publishes { // or else its session has ended since the sample
				s.Edge = edge
			}
			next[c.Name] = s
		}
	}
	return next
}

func (s Sighting) holds(now time.Time) bool { return now.Sub(s.seenAt) <= longestUnseen }

func (s Sighting) after(now time.Time, c overview.Camera) Sighting {
	if !s.holds(now) {
		s = Sighting{}
	}
	s.seenAt = now
	s.Camera, s.Relay, s.Publisher, s.seen, s.missed = c.Name, c.Relay, c.Publisher, s.seen+1, 0
	if s.late = s.late << 1 & (1<<windowSamples - 1); c.Late {
		s.late, s.Cause = s.late|1, c.Cause
	}
	state := s.State
	switch late := bits.OnesCount8(s.late); {
	case late >= lateSamples:
		state = Late
	case late == 0 && s.seen >= lateSamples, state == "" && s.seen >= windowSamples:
		state = Up
	}
	if state != s.State {
		s.State, s.Since = state, now.UnixMilli()
	}
	return s
}
