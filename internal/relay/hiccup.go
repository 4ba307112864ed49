package relay

import (
	"hash/crc32"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
)

// reviewHiccups gives back the layers that viewers have lost to a brief fault of this relay's network. See health.Hiccups.
func (m *machine) reviewHiccups(now units.Instant, choke health.Choke) {
	wave := m.health.hiccups.Note(choke)
	if wave == 0 || m.health.Impaired() != "" {
		return
	}
	// A camera's viewers are in the same wave, so that one keyframe serves them.
	m.onEachLoop(now, func(l *Relay, now units.Instant) {
		for _, c := range l.camerasHere() {
			if int(crc32.ChecksumIEEE([]byte(c.name))%health.Waves) != wave-1 {
				continue
			}
			for _, w := range l.watchersOf(c) {
				if w.feed.Recall(now) {
					l.agenda.Set(&w.Task, now)
				}
			}
		}
	})
}

// peersChoked reports whether the paths to all near sentinels have just lost or delayed Pings.
func (r *Relay) peersChoked() bool {
	peers, choked := 0, 0
	for _, relay := range r.reach.sentinels {
		if n := r.neighbours[relay]; n != nil && n.open && !r.far(relay) {
			if peers++; n.pings.trail.Choked(n.pings.Counts) {
				choked++
			}
		}
	}
	return peers > 0 && choked == peers
}
