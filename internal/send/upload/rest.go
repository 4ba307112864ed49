package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A layer is sent for linger after it was last wanted. Longer would gain nothing,
	// since whoever comes to it next needs a keyframe either way.
	linger = 300 * time.Millisecond
	// After a change of relay it is sent for regroup, in which its viewers find the new one.
	regroup = 3 * time.Second
	// An encoder may be dear to start, so it pauses only after pauseAfter of rest. Its rate must be known by
	// then. Unless it bears out the declared one, that takes measureFor: viewers go by the last percent.
	pauseAfter, measureFor = 5 * time.Second, time.Minute
	// One that makes no frame within resumeWithin of being wanted has stopped.
	resumeWithin = 3 * time.Second
	// aliveFor is how long a call of Alive stands.
	aliveFor = 2 * time.Second
)

// rest decides which of a publisher's layers are sent, and which of its encoders must run.
type rest struct {
	allowed media.LayerSet // to rest
	wanted  media.LayerSet // by a relay, lately
	resting media.LayerSet
	paused  media.LayerSet // those of them whose encoders are
	aliveAt units.Instant
	layers  [media.MaxLayers]restingLayer
}

type restingLayer struct {
	declared    units.Bitrate
	first, last units.Instant // its frames were written
	wantedUntil units.Instant
	sentAt      units.Instant // when it last did not rest
	pausedAt    units.Instant // when its encoder last was
}

// AllowRest says, before the first frame, which layers are sent only while a relay wants them.
func (s *Source) AllowRest(layers media.LayerSet) { s.rest.allowed = layers }

// Alive says that the camera has pictures, though none is being encoded. Its clock reads clock now.
func (s *Source) Alive(now units.Instant, clock media.Timestamp) {
	s.camera.Clock.Learn(now, clock)
	s.rest.aliveAt = now
}

// Needless returns the layers whose encoders may pause.
func (s *Source) Needless(now units.Instant) (layers media.LayerSet) {
	r := &s.rest
	for l := range media.Layer(media.MaxLayers) {
		if r.resting.Has(l) && (r.paused.Has(l) || r.layers[l].mayPause(now, s.camera.Tracks[l].Rung(now))) {
			layers = layers.With(l)
		}
	}
	return layers
}

// Paused says which of those have. They are offered as they were last measured.
func (s *Source) Paused(layers media.LayerSet) { s.rest.paused = layers }

func (l *restingLayer) written(now units.Instant) {
	if l.last = now; l.first == 0 {
		l.first = now
	}
}

func (l *restingLayer) mayPause(now units.Instant, rung media.Rung) bool {
	known := l.bearsOut(rung) || now.Sub(l.first) >= measureFor
	return rung.Live && rung.Rate > 0 && known && now.Sub(max(l.sentAt, l.first)) >= pauseAfter
}

// bearsOut reports whether a measurement is the declared rate, for all that it can tell.
func (l *restingLayer) bearsOut(rung media.Rung) bool {
	return rung.Rate <= l.declared.Times(1+3*float64(rung.Doubt))
}

// alive reports whether the camera is there, whatever its encoders are doing.
func (s *Source) alive(now units.Instant) bool {
	return s.camera.Tracks[media.Base].Rung(now).Live || s.rest.aliveAt != 0 && now.Sub(s.rest.aliveAt) < aliveFor
}

// ladder returns what the camera has to offer, with no regard to its uplink.
func (s *Source) ladder(now units.Instant) media.Ladder {
	ladder := s.camera.Ladder(now)
	for i := range ladder {
		rung, l := &ladder[i], &s.rest.layers[i]
		paused := s.rest.paused.Has(media.Layer(i))
		if paused {
			l.pausedAt = now
		}
		if paused || l.last < l.pausedAt && now.Sub(l.pausedAt) < resumeWithin+rung.Interval {
			if rung.Live = s.alive(now); l.bearsOut(*rung) {
				rung.Rate, rung.Unused = l.declared, max(0, l.declared-rung.Current())
			}
		}
		rung.Resting = rung.Live && s.rest.resting.Has(media.Layer(i))
	}
	return ladder
}

// follow takes what the relay wants. Until it has said, and while the base layer has stopped, all are sent.
func (s *Source) follow(now units.Instant, wanted media.LayerSet, said bool) {
	r := &s.rest
	mayRest := said && s.ladder(now)[media.Base].Live
	r.wanted, r.resting = 0, 0
	for i := range media.Layer(media.MaxLayers) {
		l := &r.layers[i]
		if wanted.Has(i) {
			l.wantedUntil = max(l.wantedUntil, now.Add(linger))
		}
		if now < l.wantedUntil {
			r.wanted = r.wanted.With(i)
		}
		if mayRest && r.allowed.Has(i) && !r.wanted.Has(i) {
			r.resting = r.resting.With(i)
		} else {
			l.sentAt = now
		}
	}
}

// moved keeps what the last relay wanted going for the next.
func (r *rest) moved(now units.Instant) {
	for l := range r.layers {
		if r.wanted.Has(media.Layer(l)) {
			r.layers[l].wantedUntil = now.Add(regroup)
		}
	}
}

// flowing returns a ladder without its resting layers.
func flowing(ladder media.Ladder) media.Ladder {
	for l := range ladder {
		ladder[l].Live = ladder[l].Live && !ladder[l].Resting
	}
	return ladder
}
