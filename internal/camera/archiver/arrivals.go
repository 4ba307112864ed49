package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
)

// This is the record of when frames reached the agent. Nothing in it is estimated, and it moves no frame's time.

// silence is a time in which no frame did, on the clock of arrivals.
type silence struct{ from, to time.Duration }

// sinceTheLast stands for the arrival of the frame before.
const sinceTheLast time.Duration = -1 << 63

// receipt is when a unit reached the agent, and the silences that had ended by then.
type receipt struct {
	at       time.Duration
	silences []silence
	stated   bool // by its reader. Otherwise it came when it Arrived, and nothing had since the unit before
}

func receiptOf(f camera.Reencoded, zero time.Time) receipt {
	if f.Received.IsZero() {
		return receipt{}
	}
	r := receipt{at: f.Received.Sub(zero), stated: true}
	for _, s := range f.Silences {
		from := sinceTheLast
		if !s.From.IsZero() {
			from = s.From.Sub(zero)
		}
		r.silences = append(r.silences, silence{from, s.To.Sub(zero)})
	}
	return r
}

// hearing is when a camera's last unit reached the agent, by any connection, whether or not it was kept.
type hearing struct {
	last time.Duration
	any  bool
}

func (h hearing) or(other hearing) hearing {
	if !h.any || other.any && other.last > h.last {
		return other
	}
	return h
}

// receive returns a unit's receipt. Between its connections, a roaming camera's frames may have reached another recorder.
func (h *hearing) receive(u unit, roaming bool) receipt {
	r, anew := u.receipt, u.after != "" || u.beside
	if !r.stated {
		r.at = u.arrived + u.Held
		r.silences = []silence{{sinceTheLast, r.at}}
	}
	unbroken := h.any && (!anew || !roaming && (u.after == archive.Source || u.after == ""))
	told := r.silences
	r.silences = nil
	for _, s := range told {
		if s.from == sinceTheLast && !unbroken {
			continue
		}
		if s.from == sinceTheLast {
			s.from = h.last
		}
		// Jitter can shorten the one in which a hole lies, and between two connections a hole has any length.
		if length := s.to - s.from; length > archive.LeastSilence/2 || anew && length > 0 {
			r.silences = append(r.silences, s)
		}
	}
	*h = h.or(hearing{r.at, true})
	return r
}

// arrivalLog is what a draft knows of its frames' arrivals.
type arrivalLog struct {
	received []time.Duration // in the order of decoding
	last     time.Time
	silences []archive.Period
}

// add takes the next frame, and returns its arrival on a wall clock that read epoch at the zero of arrivals.
// Each time is rounded so that it stays true: a frame had arrived by then, and none did in a silence.
func (l *arrivalLog) add(epoch time.Time, at time.Duration, silences []silence) time.Time {
	by := func(at time.Duration) time.Time { return epoch.Add(at + ms - 1).Truncate(ms).UTC() }
	for _, s := range silences {
		from, to := by(s.from), epoch.Add(s.to).Truncate(ms).UTC()
		if n := len(l.silences); n > 0 && from.Before(l.silences[n-1].To.Time) {
			from = l.silences[n-1].To.Time
		}
		if to.After(from) {
			l.silences, l.last = append(l.silences, archive.NewPeriod(from, to)), laterOf(l.last, to)
		}
	}
	l.received, l.last = append(l.received, at), laterOf(l.last, by(at))
	return by(at)
}

// ordinaryWait returns the longest from one frame to the next that is no silence. For a slow camera that goes by its usual wait.
func (l *arrivalLog) ordinaryWait() time.Duration {
	times := slices.Sorted(slices.Values(l.received))
	if len(times) < 2 {
		return archive.LeastSilence
	}
	waits := make([]time.Duration, len(times)-1)
	for i := range waits {
		waits[i] = times[i+1] - times[i]
	}
	slices.Sort(waits)
	return max(archive.LeastSilence, min(waits[(len(waits)-1)/2], longestStep)*3/2).Round(ms)
}

// receive returns when its next frame arrived. A piece keeps to the clock that it began by, but no frame was filmed by a time that the clock has since skipped.
func (d *draft) receive(u unit, silences []silence) time.Time {
	epoch := d.epoch
	if u.epoch.Sub(epoch) > archive.MaxOverlap {
		epoch = u.epoch
	}
	return d.log.add(epoch, u.receipt.at, silences)
}

// stateArrivals brings its name's up to date, once it has been dated.
func (d *draft) stateArrivals(untimed bool) {
	d.Arrivals = archive.Arrivals{Last: d.log.last, Silences: d.log.silences, Untimed: untimed}
	d.KeepSilences(d.log.ordinaryWait())
	for _, f := range d.frames {
		d.Late = max(d.Late, (f.Received.Sub(d.Start) - d.passed(f.At) + ms - 1).Truncate(ms))
	}
}

// resumedAfter returns from when the time since a piece is a hole of the agent's making. Until its last frame arrived, the agent was recording.
func resumedAfter(last archive.Piece) time.Time {
	if last.Arrivals.Last.Sub(last.End()) > leastJump {
		return last.Arrivals.Last
	}
	return last.End()
}

func laterOf(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
