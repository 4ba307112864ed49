package relay

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/keyframe"
)

// One name shows one camera: of the publishers that are sending under it, to
// any relay, the one whose token has the highest rank, and between equals the one
// that began last. The others are barred. They go on sending,
// and nothing of theirs is used, so that one can step in at once. To hang up on
// them would not do: a stock encoder would come back as the latest of all.

// goneAfter is the silence after which a publisher has lost the name. It outlasts
// a failover, and leaves time for the next one's picture to be up within 3 s.
const goneAfter = 1500 * time.Millisecond

// laterThan reports whether a has the better right to the name.
func (a contender) laterThan(b contender) bool {
	switch aYields, bYields := a.yieldsTo == b.run, b.yieldsTo == a.run; {
	case a.withheld != b.withheld:
		return b.withheld
	case a.rank != b.rank:
		return a.rank > b.rank
	case aYields != bYields:
		return bYields
	case aYields, a.began == b.began: // they began so nearly together that two relays judged differently
		return a.run > b.run
	default:
		return a.began > b.began
	}
}

// is reports whether they are one publisher. A publisher chooses its own run, so that alone must not lend it another's rank.
func (a contender) is(b contender) bool { return a.run == b.run && a.rank == b.rank }

// latest returns the one with the best right, of those that have sent since then.
// There is one even if laterThan goes round in a circle, and it is the same on every relay.
func (es observations) latest(since units.Instant) (best contender, ok bool) {
	for _, c := range es.byRun() {
		if c.sentAt > since && (!ok || c.laterThan(best)) {
			best, ok = c.contender, true
		}
	}
	return best, ok
}

// goneBy returns the time since which a publisher that has not gone has sent video.
func (c *camera) goneBy(now units.Instant) units.Instant {
	return now.Add(-max(goneAfter, 3*c.interval/2))
}

// betweenFrames reports whether a slow source that has just been heard counts as sending, though that was
// no video. So it may skip a frame and keep the name, and yet is known to have gone as soon as any other.
func (s *source) betweenFrames(now units.Instant) bool {
	interval := max(s.camera.interval, s.ingest.Ladder().Rungs[media.Base].Interval)
	begun := s.steered || s.first != 0 // until its first video, a stock one has no place among its rivals
	return begun && s.videoAt != 0 && now.Sub(s.videoAt)+max(goneAfter, 3*interval/2) < 5*interval/2
}

// resume gives a source that was barred the name, without waiting for its next frame. That is to be a keyframe.
func (s *source) resume(now units.Instant) {
	if s.attach(now); s.barred {
		return
	}
	s.camera.publishedAt = s.videoAt // so that other relays, and their viewers, learn its clock before that frame comes
	for l := range media.Layer(media.MaxLayers) {
		if ask, _ := s.camera.rations[l].Ask(now, keyframe.Again); ask {
			s.ingest.RequestKeyframe(l)
		}
	}
	s.camera.r.agenda.Set(&s.Task, now)
}

// sent notes that a source has video, or would have if it were not late.
func (s *source) sent(now, arrived units.Instant) {
	if c := s.camera; s.sentAt <= c.goneBy(now) || !s.barred && !c.local(now) {
		s.cameAt = now
		// A failover is to a standby that has been heard all along. Any other start may follow an absence.
		if s.sentAt != 0 && s.sentAt <= c.goneBy(now) || s.sentAt == 0 && now.Sub(s.foundAt) < settling {
			s.backAt = now
		}
	}
	if s.sentAt = arrived; s.run != 0 {
		s.camera.contenders.merge(s.observation())
	}
}

// hearTitle takes what a publisher says of itself in its Ladder.
func (s *source) hearTitle(now units.Instant) {
	ladder := s.ingest.Ladder()
	s.run = cmp.Or(s.run, control.Run(ladder.Timeline)) // if its offer did not say
	if s.yieldsTo == 0 && ladder.Title.YieldsTo != 0 {
		if s.yieldsTo, s.displaced = ladder.Title.YieldsTo, ladder.Title.Displaced; s.displaced {
			s.bar(now)
		}
	}
}

// entitled reports whether a source may have the name.
func (s *source) entitled(now units.Instant) bool {
	c := s.camera
	latest, found := c.contenders.latest(c.goneBy(now))
	if found && !s.is(latest) {
		return false
	}
	c.noteStandstill(now)
	// One that has only just come waits while other relays are asked, if there is reason to.
	unsure := s.displaced || !c.local(now) && c.strangerUpstream(now, s)
	return !unsure || found && s.cameAt <= c.goneBy(now)
}

// noteStandstill starts the wait of the displaced anew if this relay has stood
// still. The later publisher may have left it for that, and nobody has been asked.
func (c *camera) noteStandstill(now units.Instant) {
	for _, s := range c.sources {
		if s.displaced && now.Sub(c.reviewAt) > dryAfter {
			s.cameAt = now
		}
	}
}

// bar keeps a source's video from the camera.
func (s *source) bar(now units.Instant) {
	if s.barred {
		return
	}
	c := s.camera
	if s == c.publisher() {
		c.publishedAt = 0
	}
	s.barred = true
	s.ingest.Attach(nil)
	c.reviewNow(now)
}

// reviewRivals bars the sources that have lost the name, and finds out who has it.
func (c *camera) reviewRivals(now units.Instant) {
	c.noteStandstill(now)
	goneBy := c.goneBy(now)
	latest, found := c.contenders.expire(goneBy).latest(goneBy)
	for _, s := range c.sources {
		if s.epoch == control.Standby || !found || s.is(latest) {
			continue
		}
		s.bar(now)
		s.mainSentAt = latest.sentAt
		if s.sentAt > goneBy && (!s.withheld || latest.withheld) && (!s.displaced || s.yieldsTo != latest.run) {
			s.displaced, s.yieldsTo = true, latest.run
			s.tellTitle()
		}
	}
	if s := c.sending(now); s != nil && s.barred && s.epoch != control.Standby {
		s.resume(now)
	}
	c.announce(now)
	c.inquire(now, latest)
	c.spreadWord(now, latest)
}

// tellTitle tells a publisher that it has been displaced, or no longer is.
func (s *source) tellTitle() {
	if s.steered && (s.displaced || s.ingest.Ladder().Title.Displaced) {
		s.camera.r.send(s.id, control.KindTitle, control.Title{Displaced: s.displaced, YieldsTo: s.yieldsTo})
	}
}

// sending returns the source with the best right of those that are sending here, or nil.
func (c *camera) sending(now units.Instant) (best *source) {
	for _, s := range c.sources {
		if s.sentAt > c.goneBy(now) && s.run != 0 && (best == nil || s.is(best.contender) || s.laterThan(best.contender)) {
			best = s
		}
	}
	return best
}
