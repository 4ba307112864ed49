package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	// backWithin is how long after a link turns steady its viewer must be on the right layer.
	backWithin = 30 * time.Second
	// A viewer is back once it has been right for staysFor, up to at least that long after it was due.
	staysFor = 15 * time.Second
	// A gap of up to hiccup does not end that. Freezes are for base_flows to judge.
	hiccup = time.Second
	// But a picture of less than leastShown of the frames is none, however short its gaps.
	leastShown = 0.5
)

// spell is a story that acts out a plan of search.Spell, comments and all.
type spell struct {
	*story
	calm    time.Duration
	checker *check.Checker
}

func newSpell(text string) *spell { return redrawnSpell(text, 0) }

// redrawnSpell is the same spell with other luck.
func redrawnSpell(text string, draw uint64) *spell {
	plan := testkit.Must(scenario.Parse("spell.yaml", []byte(text), scenario.Options{})).Redrawn(draw)
	var notes [][]string
	s := &spell{}
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) > 2 && words[0] == "#" {
			if notes = append(notes, words[1:]); words[1] == "calm" {
				s.calm = testkit.Must(time.ParseDuration(words[2]))
			}
		}
	}
	for i := range plan.Viewers {
		v := &plan.Viewers[i]
		v.Rebinds = slices.DeleteFunc(v.Rebinds, func(r scenario.Rebind) bool { return r.At > s.calm })
	}
	s.story, s.checker = stage(plan), check.New(plan)
	s.sink = record.Tee(s.story, s.checker)
	for _, note := range notes {
		s.act(note[0], note[1:])
	}
	s.until(time.Millisecond)
	s.film(0)
	return s
}

// act books what a comment calls for. Any other comment is for the reader.
func (s *spell) act(word string, times []string) {
	arg := func(i int) time.Duration { return testkit.Must(time.ParseDuration(times[i])) }
	switch word {
	case "uptime":
		// All of a relay's counters come round together after this long, so its clock need not go back.
		const round = (1 << 32) * time.Millisecond
		s.at(0, func() {
			for _, r := range s.relays {
				r.clock.Offset = round - time.Duration(boot)%round + arg(0)
				r.setWallClock()
				r.touch()
			}
		})
	case "quit", "unplug":
		s.at(arg(0), func() {
			if word == "quit" {
				s.quit(0)
			}
			s.unplug(0)
		})
		s.at(arg(0)+arg(1), func() {
			s.scenario.Cameras[0].Seed++ // other timestamps, and another identity
			s.film(0)
		})
	case "sleep":
		for _, h := range s.hosts[len(s.scenario.Cameras):] {
			h.reader = h.Timer(h.read)
			s.at(arg(0), func() { h.freezes++ })
			s.at(arg(0)+arg(1), h.thaw)
		}
	}
}

// lane is what a client's one link offers in the calm.
type lane struct {
	*netem.Spec
	capacity  units.Bitrate
	roundTrip time.Duration
	users     int
}

func (s *spell) lane(c *scenario.Client) lane {
	spec := &s.scenario.Links[c.Path[0]].Spec
	l := lane{Spec: spec, capacity: spec.Capacity, roundTrip: 2*spec.DelayAt(s.scenario.Duration) + spec.Asymmetry}
	if len(spec.Steps) > 0 {
		l.capacity = spec.Steps[len(spec.Steps)-1].Capacity
	}
	if l.capacity == 0 {
		l.capacity = 1000 * units.Mbps
	}
	for _, v := range s.scenario.Viewers {
		if v.Path[0] == c.Path[0] {
			l.users++
		}
	}
	return l
}

// takes returns the age that a frame must be taken to gain on the link. Without a common clock, that includes the way back.
func (l lane) takes(frame units.Bytes) time.Duration {
	return l.roundTrip + 3*l.Jitter + l.Batch + l.capacity.TimeFor(frame*105/100)
}

// rightLayers returns the layers that a viewer may be on in the calm, as docs/reference/promises.md has them. But a
// layer is required only if its keyframes can be on time, with 50 ms to spare. If none can, least is NoLayer.
func (s *spell) rightLayers(viewer int) (least, most media.Layer) {
	camera, v := &s.scenario.Cameras[0], &s.scenario.Viewers[viewer]
	up, down := s.lane(&camera.Client), s.lane(&v.Client)
	share := down.capacity / units.Bitrate(down.users)
	if v.OverTCP() && down.Loss.Rate > 0 {
		share = min(share, check.Reno(down.Loss.Rate, down.roundTrip))
	}
	fill := 0.85
	if down.Loss.Rate > 0 || down.Batch > 0 || down.Jitter > 5*time.Millisecond {
		fill = 0.8
	}
	least = media.NoLayer
	var carried units.Bitrate
	var keyframes units.Bytes // they may all be asked for at once
	for l, rate := range camera.Layers {
		wire, keyframe := rate*105/100+10*units.Kbps, rate.Times(camera.KeyframeRatio).In(camera.FrameTime())
		carried, keyframes = carried+wire, keyframes+keyframe
		age := camera.EncodeDelay + up.takes(keyframes) + s.scenario.Backbone.RoundTrip() + down.takes(keyframe*units.Bytes(down.users))
		fits := wire <= share.Times(fill) && carried <= up.capacity.Times(0.95)
		if fits && age <= media.Deadline-50*time.Millisecond {
			least = media.Layer(l)
		}
		if rate <= down.capacity.Times(0.85) {
			most = media.Layer(l)
		}
	}
	return least, most
}

// outcome is how one viewer came out of a spell.
type outcome struct {
	viewer string
	took   time.Duration // from the start of the calm until it was back
	due    time.Duration
	stuck  bool
	saw    string // what was last wrong
}

func (o outcome) String() string {
	if o.stuck {
		return fmt.Sprintf("%s is stuck %s", o.viewer, o.saw)
	}
	return fmt.Sprintf("%s was back after %v, having been %s", o.viewer, o.took.Round(100*time.Millisecond), o.saw)
}

// play runs the calm until all are back, or to its end. It returns those who were not back in time, and what was shown that never may be.
func (s *spell) play() (missed []outcome, wrong []string) {
	camera := &s.scenario.Cameras[0]
	due, gap := backWithin, hiccup
	if !camera.KeyframesOnRequest {
		due, gap = due+camera.KeyframeEvery, gap+camera.KeyframeEvery
	}
	for i, v := range s.scenario.Viewers {
		least, most := s.rightLayers(i)
		o := outcome{viewer: v.Name, due: due, stuck: least != media.NoLayer}
		for end := s.calm + due + staysFor; o.stuck && end < s.scenario.Duration; end += 5 * time.Second {
			s.until(end)
			if took, saw := s.lastWrong(i, least, most, gap, end); took > o.took {
				o.took, o.saw = took, saw
			}
			if share := s.shareShown(i, end); share < leastShown && s.calm+o.took <= end-staysFor {
				o.took, o.saw = end-s.calm, fmt.Sprintf("jerky, with %.0f%% of the frames", 100*share)
			}
			o.stuck = s.calm+o.took > end-staysFor
		}
		if o.stuck || o.took > due {
			missed = append(missed, o)
		}
	}
	for i, v := range s.scenario.Viewers {
		if late, oldest := s.shownLate(i); late > 0 {
			wrong = append(wrong, fmt.Sprintf("%s was shown %d frames late, the worst %v after capture", v.Name, late, oldest))
		}
	}
	promises := s.checker.Finish().Promises
	for _, p := range []check.Promise{check.Decodable, check.OneFeed} {
		if tally := promises[p.String()]; tally.Broke() {
			wrong = append(wrong, fmt.Sprint(p, " broke: ", tally.Examples[0]))
		}
	}
	return missed, wrong
}

// lastWrong returns how far into the calm a viewer was last without a right picture, before end.
func (s *spell) lastWrong(viewer int, least, most media.Layer, gap, end time.Duration) (time.Duration, string) {
	next := end
	for _, f := range slices.Backward(s.shown[viewer]) {
		switch layer := media.Layer(f.of.Layer); {
		case f.at > end:
			continue
		case next-f.at > gap:
			return next - s.calm, fmt.Sprintf("dark for %v", (next - f.at).Round(100*time.Millisecond))
		case f.at < s.calm:
			return 0, ""
		case layer < least:
			return next - s.calm, fmt.Sprintf("low, on layer %d and not %d", layer, least)
		case layer > most:
			return next - s.calm, fmt.Sprintf("high, on layer %d and not %d", layer, most)
		}
		next = f.at
	}
	return next - s.calm, "dark from the start"
}

// shareShown returns how many of the camera's frames a viewer was shown in the staysFor before end.
func (s *spell) shareShown(viewer int, end time.Duration) float64 {
	var shown time.Duration
	for _, f := range s.shown[viewer] {
		if f.at > end-staysFor && f.at <= end {
			shown += s.scenario.Cameras[0].FrameTime()
		}
	}
	return shown.Seconds() / staysFor.Seconds()
}
