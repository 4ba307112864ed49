package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A camera that moves is claimed by nobody for an instant, and word of its new claim may be slow or lost.
// But its publisher is connected to some relay all along, and that one can be asked.

const (
	// expectedFor spans a failover, and the wait for a keyframe after it.
	expectedFor = 5 * time.Second
	// witnessedFor lets the offer that asked be made again.
	witnessedFor = time.Second
)

// Testimony is a relay's own word for its cameras.
type Testimony struct {
	Here     []string `json:"here"`     // those that publish to it
	Expected []string `json:"expected"` // those that have just moved to it, or stand by on it
	Idle     []string `json:"idle"`     // those that have started on it and send no video, which their standbys cannot know

	Videos map[string]media.Description `json:"videos,omitempty"` // of those that are Here, unless zero
}

// Testimony returns what this relay can say of cameras at first hand.
func (r *Relay) Testimony(now units.Instant) (t Testimony) {
	t.Videos = map[string]media.Description{}
	for name, c := range r.cameras {
		_, located := r.cluster.Locate(name)
		alive := func(s *source) bool { return now.Sub(s.heard) < standbySilence }
		expected := func(s *source) bool {
			moved := s.epoch > 1 && alive(s) && now.Sub(s.videoAt) < expectedFor
			// As a rule the Bus would have told of video at the other end.
			return moved || s.standsBy(now) && (located || r.unsettled(now) || !r.cluster.Current(now, s.partner))
		}
		switch s := c.publisher(); {
		case (c.claimed || located) && c.origin(now) == r.config.Address && !c.forsaken(now):
			t.Here = append(t.Here, name)
			if video := c.video.Description(now); video != (media.Description{}) {
				t.Videos[name] = video
			}
		case slices.ContainsFunc(c.sources, expected):
			t.Expected = append(t.Expected, name)
		case s != nil && alive(s) && !c.claimed:
			t.Idle = append(t.Idle, name)
		}
	}
	return t
}

// Expected returns the cameras that each relay expects, less those that any has found idle.
func Expected(said map[session.Address]Testimony) map[session.Address][]string {
	idle, expected := map[string]bool{}, map[session.Address][]string{}
	for _, t := range said {
		for _, name := range t.Idle {
			idle[name] = true
		}
	}
	for relay, t := range said {
		expected[relay] = slices.DeleteFunc(slices.Clone(t.Expected), func(name string) bool { return idle[name] })
	}
	return expected
}

// unsettled reports whether a camera may be between two claims, since some relay has just started or is leaving.
func (r *Relay) unsettled(now units.Instant) bool {
	return r.draining() || now.Sub(r.cluster.UnsettledAt()) < expectedFor
}

// Witnesses returns the relays to ask before a camera is said to be missing. One that is
// taken for dead may have just woken or started, which the relay would find only at its next dial.
func (r *Relay) Witnesses(now units.Instant) []session.Address {
	relays := slices.Concat(r.members(now), r.unreached(now), r.heardPeers(now))
	slices.Sort(relays)
	return slices.Compact(relays)
}

func (r *Relay) heardPeers(now units.Instant) (relays []session.Address) {
	for _, load := range r.cluster.Loads(now) {
		relays = append(relays, load.Address)
	}
	return relays
}

// Witnessed says that some relay has a camera that is wanted here, or expects it. Other cameras stay missing.
func (r *Relay) Witnessed(now units.Instant, name string) {
	maps.DeleteFunc(r.reach.witnessed, func(_ string, until units.Instant) bool { return now >= until })
	if r.reach.witnessed == nil {
		r.reach.witnessed = map[string]units.Instant{}
	}
	r.reach.witnessed[name] = now.Add(witnessedFor)
}
