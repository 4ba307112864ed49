package upload

import (
	"cmp"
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
	// Until a layer has been written for leastMeasured, its first keyframe is most of what is measured.
	leastMeasured = 3 * time.Second
	// A relay that has not said what it wants within sayWithin is sent everything.
	sayWithin = time.Second
	// aliveFor is how long a call of Alive stands.
	aliveFor = 2 * time.Second
)

// rest decides which of a publisher's layers are sent, and which of its encoders must run.
type rest struct {
	allowed          media.LayerSet // to rest
	wanted           media.LayerSet // by a relay, lately
	resting          media.LayerSet
	paused           media.LayerSet // those of them whose encoders are
	aliveAt, movedAt units.Instant
	layers           [media.MaxLayers]restingLayer
}

type restingLayer struct {
	declared    units.Bitrate
	last        units.Instant // when a frame was written
	measured    time.Duration
	wantedUntil units.Instant
	sentAt      units.Instant // when it last did not rest
	pausedAt    units.Instant // when its encoder last was
}

// AllowRest says, before the first frame, which layers are sent only while a relay wants them.
// If the base is among them, they need a declared rate, and their encoders are paused from the start.
func (s *Source) AllowRest(layers media.LayerSet) {
	if s.rest.allowed = layers; layers.Has(media.Base) {
		s.rest.resting, s.rest.paused = layers, layers
	}
}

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
	if l.last > l.pausedAt {
		l.measured += now.Sub(l.last)
	}
	l.last = now
}

func (l *restingLayer) mayPause(now units.Instant, rung media.Rung) bool {
	known := l.bearsOut(rung) || l.measured >= measureFor
	return rung.Live && rung.Rate > 0 && known && now.Sub(l.sentAt) >= pauseAfter
}

// bearsOut reports whether a measurement is the declared rate, for all that it can tell.
func (l *restingLayer) bearsOut(rung media.Rung) bool {
	return l.declared > 0 && (l.measured < leastMeasured || rung.Rate <= l.declared.Times(1+3*float64(rung.Doubt)))
}

// asDeclared gives a rung the declared rate. One that has never had a frame is taken to be like the agent's.
func (l *restingLayer) asDeclared(rung media.Rung) media.Rung {
	const interval, keyframe = time.Second / 30, 4
	rung.Interval = cmp.Or(rung.Interval, interval)
	rung.Keyframe = cmp.Or(rung.Keyframe, keyframe*l.declared.In(rung.Interval))
	if rung.Unused = max(0, l.declared-rung.Current()); l.measured < leastMeasured {
		rung.Unused, rung.Doubt = 0, 0
	}
	rung.Rate = l.declared
	return rung
}

// alive reports whether the camera is there, whatever its encoders are doing.
func (s *Source) alive(now units.Instant) bool {
	return s.camera.Ladder(now)[media.Base].Live || s.rest.aliveAt != 0 && now.Sub(s.rest.aliveAt) < aliveFor
}

// untrimmed returns what the camera has to offer, with no regard to its uplink.
func (s *Source) untrimmed(now units.Instant) media.Ladder {
	ladder := s.camera.Ladder(s.stalledAt(now))
	for i := range ladder {
		rung, l := &ladder[i], &s.rest.layers[i]
		paused := s.rest.paused.Has(media.Layer(i))
		if paused {
			l.pausedAt = now
		}
		if paused || l.last < l.pausedAt && now.Sub(l.pausedAt) < resumeWithin+rung.Interval {
			// One that has yet to flow is not offered once the base layer has stopped, or every viewer would be put on it.
			flows := !paused && rung.Live
			rung.Live = s.alive(now) && (i == int(media.Base) || ladder[media.Base].Live || flows)
		}
		if l.pausedAt != 0 && l.bearsOut(*rung) {
			*rung = l.asDeclared(*rung)
		}
		s.stated[i].correct(rung)
		rung.Resting = rung.Live && s.rest.resting.Has(media.Layer(i))
	}
	return ladder
}

// follow takes what the relay wants. If it does not say, and while the base layer has stopped, all are sent.
func (s *Source) follow(now units.Instant, wanted media.LayerSet, said bool) {
	r := &s.rest
	if !said && now.Sub(r.movedAt) < sayWithin {
		return
	}
	mayRest := said && (s.ladder(now)[media.Base].Live || r.paused.Has(media.Base))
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
	r.movedAt = now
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
