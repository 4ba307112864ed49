package ingest

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/backlog"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// A backlog inside a stock encoder outlives its session. If the next one's timestamps go on
// from those of one that was behind, it is as far behind as they show it to be.
//
// Timestamps that lost more in the gap may be from a queue that was kept. But they may count
// frames, and then nothing could ever show that the encoder has caught up. So that debt lapses.

const (
	// ranOn is the most that timestamps which follow a clock seem to lose in a gap, by a slow first frame.
	ranOn = 250 * time.Millisecond
	// lapsesAfter is long enough for a real queue to be seen to drain or grow.
	lapsesAfter = time.Minute
	// maxArrears is enough for the streams of several sessions.
	maxArrears = 4 * maxStreams
)

// Arrears is how one stream of a stock encoder stood at its last frame.
type Arrears struct {
	Timestamp media.Timestamp `json:"timestamp"`
	SilentMs  uint32          `json:"silent_ms"`
	BehindMs  uint32          `json:"behind_ms"`
}

// debt is Arrears on this relay's clock.
type debt struct {
	timestamp media.Timestamp
	arrived   units.Instant
	behind    time.Duration
}

// Arrears returns those of a stock encoder's streams that are behind.
func (s *Session) Arrears(now units.Instant) (all []Arrears) {
	for i := range s.streams {
		if x := s.streams[i].stranger; x != nil && x.since != 0 && x.timebase.clock.Standing() > backlog.Noise {
			b, last := &x.timebase, x.timebase.newest()
			behind := max(0, b.arrived.Sub(0)-last.place-b.clock.Baseline())
			all = append(all, Arrears{last.timestamp, uint32(now.Sub(b.arrived).Milliseconds()), uint32(behind.Milliseconds())})
		}
	}
	return all
}

// Inherit takes what another session's Arrears returned at some instant. It comes before the first video.
func (s *Session) Inherit(at units.Instant, all []Arrears) {
	for _, a := range all[:min(len(all), maxStreams)] {
		d := debt{a.Timestamp, at.Add(-time.Duration(a.SilentMs) * time.Millisecond), time.Duration(a.BehindMs) * time.Millisecond}
		debts := append(slices.DeleteFunc(s.foreign.debts, func(o debt) bool { return o.timestamp == d.timestamp }), d)
		s.foreign.debts = debts[max(0, len(debts)-maxArrears):]
	}
}

// carryOn charges a stream, at its first frame, with the debt of the one whose timestamps it goes on from most nearly.
func (f *foreign) carryOn(x *stranger) {
	first := x.timebase.newest().timestamp
	var nearest, owed, doubted time.Duration
	for _, d := range f.debts {
		step, gap := first.Sub(d.timestamp), x.since.Sub(d.arrived)
		lost := gap - step
		if step <= 0 || d.behind+lost < -time.Second || nearest != 0 && step >= nearest {
			continue
		}
		if nearest, owed, doubted = step, d.behind+lost, 0; lost > min(gap/2, ranOn) {
			if d.behind < media.Deadline { // a doubt alone costs no picture
				owed = d.behind
			}
			doubted = owed
		}
	}
	if owed > backlog.Noise {
		x.timebase.clock.Owe(owed)
		x.doubted, f.lapsesAt = doubted, x.since.Add(lapsesAfter)
	}
}

// lapse forgives what is left of a doubted debt, once its time is up.
func (f *foreign) lapse(now units.Instant, x *stranger) {
	if x.doubted = min(x.doubted, x.timebase.clock.Standing()); x.doubted > 0 && now >= f.lapsesAt {
		x.timebase.clock.Owe(-x.doubted)
		x.doubted = 0
	}
}
