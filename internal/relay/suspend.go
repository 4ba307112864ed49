package relay

import (
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A viewer whose session is closed dials again and again, and to refuse those offers costs as much as its video did.
// So a loop for which even the base layer is too much keeps the sessions, and suspends their video, which is soon undone.
// A suspended viewer is sent away only if another relay can take it. See journal/decisions/cluster/suspending-viewers.md.
const (
	// A loop that is ruinous late suspends dropRate of its viewers a second. One that is half as late suspends a quarter as many.
	ruinous = 200 * time.Millisecond
	// A full loop's turns only grow longer and cheaper, so its load does not show whether it has room. Its lateness does.
	// One that is never late resumes resumeRate of its viewers a second, and one that is harmless late resumes leastResumed viewers.
	resumeRate, leastResumed = 0.2, 2.0
	// Until a resumption has overloaded it, it goes untriedHaste times as fast. Most who wait then are a failover's newcomers, for whom lower layers have made room.
	untriedHaste = 2
	// Its worst lateness is forgotten over lateMemory.
	lateMemory = 500 * time.Millisecond
	// A full loop that is overloaded within relapseSoon of resuming somebody waits twice as long each time before it tries again.
	relapseSoon, leastHold, mostHold = 2 * time.Second, 500 * time.Millisecond, 4 * time.Second
	// releasedShare of the suspended viewers are sent away in each period, since the other relay's next beat may say that it is full.
	releasedShare = 0.1
)

// suspension is the viewers of one loop who are sent no video, for want of CPU.
type suspension struct {
	viewers      []*watcher // the first to be suspended is the last to be resumed, so that few pictures come and go
	owed, credit float64    // how many are to be suspended, and how many may be resumed
	late         time.Duration

	resumedAt, heldUntil units.Instant
	hold                 time.Duration // after the last relapse
}

func (s *suspension) add(w *watcher) {
	w.suspended, s.viewers, s.credit = true, append(s.viewers, w), 0
}

func (s *suspension) remove(w *watcher) {
	if w.suspended {
		w.suspended, s.viewers = false, without(s.viewers, w)
	}
}

// owe takes a period of overload, in which the loop fed so many viewers.
func (s *suspension) owe(now units.Instant, p period, fed int) {
	if s.resumedAt != 0 && now.Sub(s.resumedAt) < relapseSoon {
		s.hold = min(max(2*s.hold, leastHold), mostHold)
	} else if s.resumedAt != 0 {
		s.hold = 0
	}
	s.resumedAt, s.heldUntil = 0, now.Add(s.hold)
	rate := dropRate * math.Pow(min(p.longest.Seconds()/ruinous.Seconds(), 1), 2)
	s.owed = min(s.owed, 1) + rate*p.seconds()*float64(fed)
	if len(s.viewers) == 0 {
		s.owed = max(s.owed, 1)
	}
}

// resume takes any period of a loop that has so many viewers, and gives their video back to as many as it seems to have room for.
// A loop that is at ease has room however late it is, since its viewers are not what holds it up.
func (s *suspension) resume(now units.Instant, p period, viewers int, atEase bool) {
	// Writes that grow stale are dropped, and each such loss ends a viewer's calm. A loop that is near to that has no room.
	writing := min(p.write, session.StaleAfter) * harmless / session.StaleAfter
	s.late = max(p.longest, writing, time.Duration(float64(s.late)*math.Exp(-p.elapsed.Seconds()/lateMemory.Seconds())))
	if len(s.viewers) == 0 || s.late >= harmless && !atEase || now < s.heldUntil && p.lately >= full.loop {
		return
	}
	rate := max(resumeRate*(1-s.late.Seconds()/harmless.Seconds()), restoreGain*(full.loop-p.lately))
	if s.hold == 0 {
		rate *= untriedHaste
	}
	s.credit += max(rate*float64(viewers), leastResumed) * p.seconds()
	for ; s.credit >= 1 && len(s.viewers) > 0; s.credit-- {
		s.remove(s.viewers[len(s.viewers)-1])
		s.resumedAt = now
	}
}

// suspendViewers stops the video of as many as are owed. It goes camera by camera, since one that nobody watches costs less too.
// A stock player cannot be told to wait, so its session is closed.
func (r *Relay) suspendViewers() {
	s := &r.strain.suspension
	for _, c := range r.camerasHere() {
		for _, w := range c.watchers {
			if s.owed < 1 || w.r != r || w.suspended || slices.Contains(r.condemned, w.id) {
				continue
			}
			s.owed--
			if w.steered {
				s.add(w)
			} else {
				r.condemn(w.id)
			}
		}
	}
}

// releaseSuspended sends some suspended viewers away, if another relay may take them.
func (r *Relay) releaseSuspended(now units.Instant) {
	waiting := r.strain.suspension.viewers
	if len(waiting) == 0 || r.peersAreFull(now) {
		return
	}
	for _, w := range waiting[:int(math.Ceil(releasedShare*float64(len(waiting))))] {
		r.condemn(w.id)
	}
	r.strain.overload.shutUntil = now.Add(shutFor)
}

// peersAreFull reports whether no other relay is known to have both a seat and the CPU for it. An overloaded relay misses beats, so silence is no sign of room.
func (m *machine) peersAreFull(now units.Instant) bool {
	hasRoom := func(peer Load) bool {
		return peer.Ready && (peer.Room > 0 || peer.Viewers < peer.Capacity && !peer.ShortOfCPU)
	}
	return !slices.ContainsFunc(m.cluster.Loads(now), hasRoom)
}

// brimming reports whether a loop is saturated, and has lowered layers or is halfway to the lateness at which it must.
// Its turns have saved all that they can, so a crowd that started at once would stop every picture.
func (r *Relay) brimming() bool {
	s := &r.strain
	return s.means[0].Loop >= saturated && (s.overload.depth > 0 || max(s.suspension.late, r.lag.longest) >= harmless/2)
}

// queueIfSuspending has a viewer whose video is about to start wait with those who are suspended, if any are, or if the loop is brimming.
func (w *watcher) queueIfSuspending() {
	if s := &w.r.strain.suspension; w.steered && (len(s.viewers) > 0 || w.r.brimming()) {
		s.add(w)
		w.feed.SpareRelay(w.r.strain.overload.ceiling(w))
	}
}

// suspended returns how many viewers all the loops have suspended.
func (m *machine) suspended() (viewers int) {
	for _, l := range m.loops {
		viewers += len(l.strain.suspension.viewers)
	}
	return viewers
}
