package age

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// Mark is a source's last picture, by which another Meter can tell the backlog of a connection whose timestamps carry on.
// It has nothing of reports, which a source that calls does not send.
type Mark struct {
	First     time.Duration `json:"first_ns"` // of those timestamps
	Stamp     time.Duration `json:"stamp_ns"`
	Backlog   time.Duration `json:"backlog_ns"`
	RoundTrip time.Duration `json:"round_trip_ns"` // the shortest of those connections; zero if that is not known
}

// Mark also returns when that picture arrived.
func (m *Meter) Mark() (Mark, time.Time) {
	line, next := &m.clock.timeline, m.way
	if m.clock.former != nil { // this connection has yet to show that it is another
		line = m.clock.former
	}
	arrived, stamp, behind := line.Last()
	mark := Mark{First: line.first, Stamp: stamp, Backlog: behind}
	if next.reconnect(m.clock.carriesOn); next.compares {
		mark.RoundTrip = next.before
	}
	return mark, m.clock.origin.Add(arrived)
}

// Resume gives a new Meter that picture as the end of its last connection.
func (m *Meter) Resume(mark Mark, arrived time.Time) {
	m.clock = clock{origin: arrived, arrived: arrived, timeline: timeline{backlog.Clock{Proof: backlog.Proof{Length: proof}}, mark.First}}
	m.clock.Clock.Resume(0, mark.Stamp, mark.Backlog)
	m.way = way{before: mark.RoundTrip, compares: mark.RoundTrip > 0}
}
