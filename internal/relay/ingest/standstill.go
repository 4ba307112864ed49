package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// A backlog that falls by sudden within instant has not been worked off.
	sudden, instant = 100 * time.Millisecond, 40 * time.Millisecond
	// rushOver is how long what waited for us takes to be read. A report that was among it shows only part of the wait.
	rushOver = 100 * time.Millisecond
	// reportsDue is longer than RFC 3550 lets a sender go without a report.
	reportsDue = 8 * time.Second
)

// standstill keeps a pause of our own machine from paying off a stock encoder's backlog.
//
// Our clock stands still with the machine, so the encoder's timestamps gain on it, just as if it had thrown
// its queue away. But then its time of day gains too, which its next report shows. A backlog that the
// reports have shown to be inside the encoder therefore stands until that report.
type standstill struct {
	// A report's offset is its arrival less its time of day. These are the last, and the least before it that is believed.
	last, least time.Duration
	report      wire.SenderReport // the last
	calm        bool              // there was no backlog at the last
	known       bool              // least is
	inside      time.Duration     // the part of the backlog that the last one did not wait in

	behind         time.Duration // the last frame's backlog
	stood, stoodAt time.Duration // the standing one, an instant ago
	fall           *fall
}

// fall is one that no report has explained yet.
type fall struct {
	at, from time.Duration
	held     time.Duration // what is owed meanwhile
}

// beforeFrame and afterFrame go round the clock's Observe.
func (s *standstill) beforeFrame(c *backlog.Clock, arrived time.Duration) {
	if s.fall != nil && arrived-s.fall.at > reportsDue {
		s.settle(c, 0)
	}
	if arrived-s.stoodAt > instant {
		s.stood, s.stoodAt = c.Standing(), arrived
	}
}

func (s *standstill) afterFrame(c *backlog.Clock, arrived, behind time.Duration) {
	if s.behind = behind; s.fall == nil && s.inside > 0 && s.stood-c.Standing() > sudden {
		s.fall = &fall{at: arrived, from: min(s.stood, s.inside)}
	}
	if f := s.fall; f != nil {
		if short := f.from - c.Standing(); short > backlog.Noise {
			c.Owe(short)
			f.held += short
		}
	}
}

// timeOfDay reads NTP's format.
func timeOfDay(ntp uint64) time.Duration {
	return time.Duration(ntp>>32)*time.Second + time.Duration(ntp&(1<<32-1))*time.Second>>32
}

// sawReport ignores a sender that knows no time of day, and says zero.
func (s *standstill) sawReport(c *backlog.Clock, arrived time.Duration, r wire.SenderReport) {
	if r.NTP == 0 || s.fall != nil && arrived-s.fall.at < rushOver {
		return
	}
	// In our pause its reports' timestamps gain too. What the time of day gains on those, it was set forward by.
	offset, set := arrived-timeOfDay(r.NTP), timeOfDay(r.NTP)-timeOfDay(s.report.NTP)-r.Timestamp.Sub(s.report.Timestamp)
	if s.report = r; set <= sudden {
		set = 0
	}
	calm, erratic := max(c.Standing(), s.behind) <= backlog.Noise, false
	switch {
	case s.fall != nil:
		s.settle(c, s.least-offset-set)
		s.least, calm = min(s.least, offset), false
	case calm && s.calm && (offset-s.last).Abs() <= backlog.Noise:
		// Only so can it rise. A report that had waited in a queue would make the next that had not look like a pause.
		s.least, s.known = min(offset, s.last), true
	default:
		// A report may come before the frames that show the same pause. If none do, its time of day gains by itself.
		erratic, s.least = s.least-s.last > backlog.Noise, min(s.least, s.last)
	}
	s.last, s.calm, s.inside = offset, calm, 0
	if inside := c.Standing() - max(0, offset-s.least); s.known && !erratic && inside > sudden {
		s.inside = inside
	}
}

// settle ends a fall, of which our own pause accounts for so much.
func (s *standstill) settle(c *backlog.Clock, paused time.Duration) {
	owed := time.Duration(0)
	if paused > backlog.Noise {
		owed = min(paused, s.fall.held)
	}
	if owed != s.fall.held {
		c.Owe(owed - s.fall.held)
	}
	s.fall, s.stood, s.inside = nil, c.Standing(), 0
}
