package ingest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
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
	// A clock that starts anew may be anywhere. Few pass for one that goes on, if that can have been silent
	// for only so long, and is within so much of where it was or of having caught up.
	longestGap, mostMadeUp = 2 * time.Minute, time.Minute
	// maxArrears is enough for the streams of several sessions.
	maxArrears = 4 * maxStreams
)

// Arrears is how one stream of a stock encoder stood at its last frame.
type Arrears struct {
	Timestamp media.Timestamp `json:"timestamp"`
	SilentMs  uint32          `json:"silent_ms"`
	BehindMs  uint32          `json:"behind_ms"`
	DoubtedMs uint32          `json:"doubted_ms,omitempty"` // the part of that which was to lapse
	TripMs    uint32          `json:"trip_ms,omitempty"`
}

// debt is Arrears on this relay's clock.
type debt struct {
	timestamp media.Timestamp
	arrived   units.Instant

	behind, doubted, trip time.Duration
}

// Arrears returns those of a stock encoder's streams that are behind. One that was
// switched off while others went on is left out, since they know better.
func (s *Session) Arrears(now units.Instant) (all []Arrears) {
	if s.foreign == nil {
		return nil
	}
	var latest units.Instant
	for i := range s.streams {
		latest = max(latest, s.streams[i].stranger.timebase.arrived)
	}
	ms := func(d time.Duration) uint32 { return uint32(d.Round(time.Millisecond).Milliseconds()) } // or each session would lose some
	for i := range s.streams {
		if x := s.streams[i].stranger; x.since != 0 && latest.Sub(x.timebase.arrived) < quiet && x.timebase.clock.Standing() > backlog.Noise {
			b, last := &x.timebase, x.timebase.newest()
			behind := max(0, b.arrived.Sub(0)-last.place-b.clock.Baseline())
			all = append(all, Arrears{last.timestamp, ms(now.Sub(b.arrived)), ms(behind), ms(x.doubted), ms(s.foreign.trip.most())})
		}
	}
	return all
}

// Inherit takes what another session's Arrears returned at some instant. It comes before the first video.
func (s *Session) Inherit(at units.Instant, all []Arrears) {
	ms := func(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }
	for _, a := range all[:min(len(all), maxStreams)] {
		d := debt{a.Timestamp, at.Add(-ms(a.SilentMs)), ms(a.BehindMs), ms(a.DoubtedMs), ms(a.TripMs)}
		same := func(o debt) bool { return o.timestamp == d.timestamp }
		if i := slices.IndexFunc(s.foreign.debts, same); i >= 0 { // slow word makes a frame seem to have come later
			d.arrived = min(d.arrived, s.foreign.debts[i].arrived)
		}
		debts := append(slices.DeleteFunc(s.foreign.debts, same), d)
		s.foreign.debts = debts[max(0, len(debts)-maxArrears):]
	}
}

// InheritLate is Inherit for word that the first video may have outrun.
func (s *Session) InheritLate(now, at units.Instant, all []Arrears) {
	f, charged := s.foreign, false
	s.Inherit(at, all)
	for i := range s.streams {
		if x := s.streams[i].stranger; x.since != 0 && now.Sub(x.since) < lapsesAfter && f.carryOn(x) {
			charged = true
		}
	}
	for i := range s.streams {
		if x := s.streams[i].stranger; charged && !x.origin.charged { // it is as late as those that are
			x.compared = false
		}
	}
}

// origin is how a stream stood at its first frame.
type origin struct {
	timestamp media.Timestamp
	baseline  time.Duration

	charged  bool
	creditor debt // that it was charged with
}

// creditor returns the debt of the stream whose timestamps a new one goes on from most nearly, and what they lost meanwhile.
func (f *foreign) creditor(x *stranger) (found debt, lost time.Duration, ok bool) {
	first := x.origin.timestamp
	for _, d := range f.debts {
		step, gap := first.Sub(d.timestamp), x.since.Sub(d.arrived)
		left := d.behind + gap - step
		goesOn := step > 0 && gap <= longestGap && left >= -time.Second && min(left, d.behind-left) <= mostMadeUp
		if goesOn && (!ok || step < first.Sub(found.timestamp)) {
			found, lost, ok = d, gap-step, true
		}
	}
	return found, lost, ok
}

// carryOn charges a stream, as of its first frame, with its creditor's debt, and reports whether that is news.
func (f *foreign) carryOn(x *stranger) bool {
	d, lost, ok := f.creditor(x)
	if !ok || x.origin.charged && x.origin.creditor.timestamp == d.timestamp && x.origin.creditor.arrived <= d.arrived {
		return false
	}
	x.origin.charged, x.origin.creditor = true, d
	clock, owed := &x.timebase.clock, d.behind+lost
	if lost <= min(x.since.Sub(d.arrived)/2, ranOn) {
		x.carried = carried{baseline: x.origin.baseline - owed - d.trip/2, trip: math.MaxInt64}
		f.allowForTrip(x.since, x)
		x.doubted = max(x.doubted, d.doubted)
	} else {
		if d.behind < media.Deadline { // a doubt alone costs no picture
			owed = d.behind
		}
		owed = max(0, owed-(x.origin.baseline-clock.Baseline())) // less what it has been charged, or has made up
		clock.Owe(owed)
		x.doubted += owed
	}
	f.lapsesAt = cmp.Or(f.lapsesAt, x.since.Add(lapsesAfter))
	return true
}

// carried is the last session's baseline, less its way here, and the least round trip that has been allowed for in this one.
type carried struct{ baseline, trip time.Duration }

// allowForTrip keeps a debt apart from the way here. A longer one is no backlog, as its round trip is counted
// anyway, and a shorter one pays none off. The handshake may have met a queue, so echoes can take some of that back.
func (f *foreign) allowForTrip(now units.Instant, x *stranger) {
	if trip := f.trip.most(); trip < x.carried.trip && now.Sub(x.since) < lapsesAfter {
		x.carried.trip = trip
		clock := &x.timebase.clock
		// Only the whole can be noise. A part that was let off would be let off again in every session.
		if owed := clock.Baseline() - x.carried.baseline - trip/2; owed > 0 && owed+clock.Standing() > backlog.Noise {
			clock.Owe(owed)
		}
	}
}

// lapse forgives what is left of a doubted debt, once its time is up.
func (f *foreign) lapse(now units.Instant, x *stranger) {
	if x.doubted = min(x.doubted, x.timebase.clock.Standing()); x.doubted > 0 && now >= f.lapsesAt {
		x.timebase.clock.Owe(-x.doubted)
		x.doubted, x.carried = 0, carried{}
	}
}
