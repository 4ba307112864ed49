package ingest

import (
	"encoding/json"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Pings and Wants are repeated soon after something has changed, in case they
// were lost, and then ever less often.
const soonest, pingEvery = 50 * time.Millisecond, 500 * time.Millisecond

// steered is the conversation with a sender that speaks the control protocol.
type steered struct {
	opened units.Instant
	// paddingSince is when a packet first came after the last video or Pong, or zero.
	paddingSince, paddedAt units.Instant

	askAt units.Instant
	wait  time.Duration
	want  control.Want
	spare bool

	ladder   control.Ladder
	ladderAt units.Instant
	names    control.Names
	// timelineAt is when the timeline last changed. A Ping from before then may
	// have been answered from the old clock.
	timelineAt units.Instant
	epoch      control.Epoch
	clockless  bool // by the Pong that last gave that
	step       control.Step
	// reading is the newest that the sender has given, of the timeline readingOf if it named one.
	reading   media.Reading
	readingOf uint32
	haste     haste
}

// Want tells the sender which layers are wanted. A relay sends only those, and a publisher may send more.
// Call Advance after it.
func (s *Session) Want(now units.Instant, layers media.LayerSet) {
	if t := s.steered; t != nil && (t.want.Serial == 0 || layers != t.want.Layers) {
		t.want.Serial++
		t.want.Layers, t.askAt, t.wait = layers, now, 0
	}
}

// Onward tells a publisher how much of the deadline its video needs beyond this relay, and reports
// whether that is news. Call Want and Advance if so.
func (s *Session) Onward(now units.Instant, onward time.Duration) bool {
	t, ms := s.steered, uint16(min(onward, media.Deadline).Milliseconds())
	if ms == t.want.OnwardMs {
		return false
	}
	t.want.Serial++
	t.want.OnwardMs, t.askAt, t.wait = ms, now, 0
	return true
}

// WantVP8 tells the sender whether a viewer has no H.264, and reports whether that is news. Call Want and Advance if so.
func (s *Session) WantVP8(now units.Instant, wanted bool) bool {
	t := s.steered
	if wanted == t.want.VP8 {
		return false
	}
	t.want.Serial++
	t.want.VP8, t.askAt, t.wait = wanted, now, 0
	return true
}

// Spare says whether another pull brings the video, and so has the word on which layers can be had.
func (s *Session) Spare(now units.Instant, spare bool) {
	was := s.steered.spare
	if s.steered.spare = spare; was && !spare && s.writing(now) {
		s.adoptRungs(now)
	}
}

// Epoch returns the epoch that the sender last stated, which is Standby until
// a steered publisher starts on this session.
func (s *Session) Epoch() control.Epoch {
	if s.steered == nil {
		return control.Standby
	}
	return s.steered.epoch
}

// Blank reports whether the sender says that it has yet to have a picture.
func (s *Session) Blank() bool {
	return s.steered != nil && s.steered.clockless && s.steered.ladder.Serial == 0
}

// Ladder returns the sender's newest, which is zero if it has sent none.
func (s *Session) Ladder() *control.Ladder {
	if s.steered == nil {
		return &noLadder
	}
	return &s.steered.ladder
}

var noLadder control.Ladder

func (s *Session) ask(now units.Instant) units.Instant {
	t := s.steered
	if now < t.askAt {
		return t.askAt
	}
	s.ping(now)
	if t.want.Serial != 0 {
		t.want.Held = s.held(now)
		s.send(control.AppendJSON(s.datagram[:0], control.KindWant, t.want))
	}
	t.wait = min(max(2*t.wait, soonest), pingEvery)
	t.askAt = now.Add(t.wait)
	return t.askAt
}

// held returns the newest whole frame of each wanted layer that is still fresh. A publisher is told of none.
func (s *Session) held(now units.Instant) (held [media.MaxLayers]*media.Timestamp) {
	if s.Epoch() != control.Standby || s.camera == nil || !s.camera.Clock.Known() {
		return held
	}
	for l := range media.Layer(media.MaxLayers) {
		track := &s.camera.Tracks[l]
		i, ok := track.Newest(s.camera.Clock.Latest(now))
		if ok && s.steered.want.Layers.Has(l) && now.Sub(track.At(i).Captured) < media.Deadline {
			held[l] = new(track.At(i).Timestamp)
		}
	}
	return held
}

func (s *Session) receiveControl(now, arrived units.Instant, datagram []byte) {
	switch kind, body, _ := control.Parse(datagram); kind {
	case control.KindPong:
		if pong, err := control.ParseVideoPong(datagram); err != nil {
			s.Counts.Malformed++
		} else {
			s.hearPong(now, arrived, pong)
		}
	case control.KindNames:
		if names, err := control.ParseNames(body); err != nil {
			s.Counts.Malformed++
		} else if s.steered.names = names; s.writing(now) {
			s.describe()
		}
	case control.KindLadder:
		var ladder control.Ladder
		if json.Unmarshal(body, &ladder) != nil || !plausible(ladder) {
			s.Counts.Malformed++
		} else if ladder.Serial > s.steered.ladder.Serial {
			s.hearLadder(now, ladder)
		}
	}
}

func (s *Session) hearPong(now, arrived units.Instant, pong control.Pong) {
	t := s.steered
	t.paddingSince = 0
	asked, ok := pong.Echo.Instant(arrived)
	if !ok || asked < t.timelineAt {
		return
	}
	if reading, ok := pong.Reading(arrived); ok && reading.Asked >= t.reading.Asked {
		t.reading, t.readingOf = reading, pong.Timeline
	}
	paused := t.step.Check(arrived, &pong, &s.time)
	if paused {
		t.askAt, t.wait = now, 0 // our own clock has stood still
	}
	if !s.time.Known() {
		pong.From = 0 // a viewer may have an earlier bound, by which it can date what we cannot
	}
	if _, ok := s.time.Hear(arrived, pong); ok {
		s.trips.Add(now, s.time.RTT, tripMemory)
	}
	if asked > t.ladderAt {
		t.epoch, t.clockless = pong.Epoch, !pong.HasClock
	}
	if s.writing(now) {
		s.describe()
		if !s.roundabout(now) || paused {
			s.camera.Clock = s.time.Clock
		}
		s.passReading()
	}
}

// roundabout reports whether this session's bound is looser than that of one which has the last word, and whose
// video still comes. So it is on a relay that a camera has just moved to, and that still pulls it.
func (s *Session) roundabout(now units.Instant) bool {
	c := s.camera
	return s.guest && c.Clock.Known() && now.Sub(c.Watched) < media.Deadline &&
		s.time.Latest(now).Sub(c.Clock.Latest(now)) > control.LeastStep
}

// keepTighterBound lets a pull date frames by the bound of the one before, when the camera has gone to a region that is further
// off. Viewers keep their own bounds likewise, and are never told this one. No way back is taken for over half of a round trip.
func (s *Session) keepTighterBound(now units.Instant) {
	const recent = 10 * time.Second
	c := s.camera
	if !c.Clock.Known() || now.Sub(c.Readings.Newest.Asked) > recent || c.Readings.Newest.From != 0 {
		return
	}
	if gain := s.time.Latest(now).Sub(c.Clock.Slewed(now)); gain > control.LeastStep && gain <= max(s.time.RTT, c.Haul)/2 {
		s.time.Inherit(now, c.Clock.Slewed(now))
	}
}

// Nearer says that the sender has just come nearer to the camera, so that its bound is worth asking for again. Call Advance after it.
func (s *Session) Nearer(now units.Instant) {
	if t := s.steered; t != nil && s.time.RTT > 2*control.LeastStep {
		t.askAt, t.wait = now, 0
	}
}

func (s *Session) hearLadder(now units.Instant, ladder control.Ladder) {
	t := s.steered
	if s.described && ladder.Timeline != s.timeline {
		s.time.Clock, s.claimed, t.timelineAt = media.Clock{}, false, now
		t.reading = media.Reading{}
	}
	if !s.time.Known() {
		t.askAt, t.wait = min(t.askAt, now.Add(time.Millisecond)), 0
	}
	t.ladder, t.ladderAt, t.epoch = ladder, now, ladder.Epoch
	s.described, s.timeline, s.codec = true, ladder.Timeline, ladder.Codec
	s.fitPatience()
	if s.writing(now) {
		s.adoptRungs(now)
	}
}

func (s *Session) adoptRungs(now units.Instant) {
	if s.steered.spare {
		return
	}
	s.camera.Codec = s.codec
	for l, rung := range s.steered.ladder.Rungs {
		s.camera.Tracks[l].Adopt(now, rung)
	}
	s.camera.AdoptDelay(now, s.steered.ladder.Source)
}

// plausible keeps figures that could upset arithmetic away from the feeds.
func plausible(ladder control.Ladder) bool {
	const fastest, largest, slowest = units.Gbps, 64 << 20, 10 * time.Second
	for _, r := range ladder.Rungs {
		if r.Rate < 0 || r.Rate > fastest || r.Unused < 0 || r.Unused > r.Rate || r.Keyframe < 0 || r.Keyframe > largest ||
			r.Interval < 0 || r.Interval > slowest || r.Doubt < 0 || r.Doubt > 1 {
			return false
		}
	}
	return ladder.Codec < media.Codecs && ladder.Source.Plausible()
}

// RoundTrip returns that to the sender, or zero before it is measured.
func (s *Session) RoundTrip() time.Duration { return s.time.RTT }
