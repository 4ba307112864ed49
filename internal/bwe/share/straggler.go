package share

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A straggler is a viewer who has missed the moment at which its neighbours found each other. It takes their queue for a
// download's, and claims half the link. But a crowd on its lowest layer cannot give way, so the buffer overflows and stays full.
// No ramp can be read through that, and the delay moves too seldom for Correlate's other tests.

// swamping is a share of packets lost that no download causes: it gives way long before.
const swamping = 0.1

// gatherStragglers finds those who lose as much as a member of a rate group does, and whose delay moves as that one's.
func gatherStragglers(now units.Instant, members []*Member) {
	var crowd []series
	for _, m := range members {
		if m.swamped && m.verified && m.group.byRate && len(crowd) < mostCompared {
			s, _ := m.delays.at(now, 0)
			crowd = append(crowd, s)
		}
	}
	if len(crowd) == 0 {
		return
	}
	for _, m := range members {
		if !m.swamped || !m.elastic || m.sharing.known() || m.needs.Highest(media.Base) == media.NoLayer {
			continue
		}
		s, moved := m.delays.at(now, 1)
		for i := range crowd {
			if moved && s.matches(&crowd[i]) {
				if m.sharing.presume(presumed); m.sharing.known() {
					m.backToBase()
				}
				break
			}
		}
	}
}
