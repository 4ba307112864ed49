package player

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

func TestThePlayerSettlesOnTheBestCarrierThatWorks(t *testing.T) {
	type faults = map[Carrier]fault
	for _, tc := range []struct {
		rule   string
		faults faults
		want   string
		within time.Duration
	}{
		{"audio, if nothing is amiss", nil, "audio", 400 * ms},
		{"the channel, if the browser has no transform", faults{Audio: {missing: true}}, "channel", 500 * ms},
		{"or swallows false audio", faults{Audio: swallowed}, "channel", 900 * ms},
		{"a WebSocket, if UDP is blocked", faults{Audio: blocked, Channel: blocked}, "websocket", 700 * ms},
		{"or there is no WebRTC", faults{Audio: {missing: true}, Channel: {missing: true}}, "websocket", 300 * ms},
		{"or DTLS is blocked", faults{Audio: {stuckAt: Connected}}, "websocket", 2000 * ms},
		{"or UDP passes only small packets", faults{Audio: {largest: 300}, Channel: {largest: 300}}, "websocket", 8000 * ms},
		{"but not because ICE lost a packet or two", faults{Audio: {slowICE: 300 * ms}}, "audio", 700 * ms},
	} {
		r := newRig(tc.faults)
		r.run(tc.within)
		first := r.carrier()
		if r.run(10 * time.Second); first != tc.want || r.carrier() != tc.want || len(r.open) != 1 {
			t.Errorf("%s: had %s after %v, and later %s, with %d connections open", tc.rule, first, tc.within, r.carrier(), len(r.open))
		}
	}
}

func TestAPageRemembersForAWhileWhichCarrierWorks(t *testing.T) {
	r := newRig(map[Carrier]fault{Audio: blocked})
	r.run(time.Second)
	r.faults = nil
	r.restart()
	r.run(retryAfter)
	r.restart()
	if r.run(time.Second); !slices.Equal(r.dials, []Carrier{Audio, WebSocket, WebSocket, Audio}) {
		t.Errorf("it dialled by %v", r.dials)
	}
}

func TestARelaysRefusalIsNotHeldAgainstTheCarrier(t *testing.T) {
	r := newRig(nil)
	r.status, r.detail = 503, "this relay is full"
	if r.run(3 * time.Second); slices.Max(r.dials) != Audio || r.told.Cause != "This relay is full." || r.told.Denied {
		t.Errorf("it dialled by %v, and told %+v", r.dials, r.told)
	}
	r.status, r.detail = 401, "the token has expired"
	r.run(time.Second)
	dials := len(r.dials)
	if r.run(5 * time.Second); len(r.dials) > dials || r.told.Cause != "The token has expired." || !r.told.Denied {
		t.Errorf("it dialled %d times more, and told %+v", len(r.dials)-dials, r.told)
	}
}

func TestARelayThatKnowsNoCarrierDoesNotEndTheWatching(t *testing.T) {
	r := newRig(map[Carrier]fault{WebSocket: {missing: true}})
	r.status, r.detail = 400, "the offer has no video section"
	r.run(time.Second)
	r.status = 0 // it has been upgraded
	if r.run(2 * time.Second); r.carrier() == "none" {
		t.Errorf("it told %+v", r.told)
	}
}

func TestTheCauseThatIsShownIsTheTrueOne(t *testing.T) {
	says := func(why control.Why) func(*rig) {
		return func(r *rig) { r.pong = control.Pong{Why: why, Layer: media.NoLayer} }
	}
	for _, tc := range []struct {
		want   string
		happen func(*rig)
	}{
		{"Nothing is coming from the camera", says(control.NoCamera)},
		{"--max-asymmetry", says(control.TooFar)},
		{"too old before they reach the relay", says(control.LateSource)},
		{"SRT holds pictures back for 500ms. Its operator can lower SRT's latency", func(r *rig) {
			says(control.LateSource)(r)
			r.source = &media.SourceDelay{Latency: 500 * ms}
		}},
		{"Waiting for a fresh frame", says(200)}, // a later relay's reason
		{"No relay is answering", func(r *rig) { r.silent = true }},
	} {
		r := newRig(nil)
		r.run(time.Second)
		r.screen.liveUntil = r.now
		tc.happen(r)
		if r.run(time.Second); !strings.Contains(r.told.Cause, tc.want) {
			t.Errorf("the cause shown is %q, want %q", r.told.Cause, tc.want)
		}
	}
}

func TestAKnownCauseDoesNotFlicker(t *testing.T) {
	r := newRig(nil)
	r.pong = control.Pong{Why: control.TooFar, Layer: media.NoLayer}
	r.run(time.Second)
	first := r.told
	r.pong.Why = control.Starting
	if r.run(time.Second); r.told.Headline != first.Headline || r.told.Cause != first.Cause {
		t.Errorf("%+v gave way to %+v", first, r.told)
	}
	if r.run(2 * time.Second); r.told.Cause == first.Cause {
		t.Error("a cause that has passed is still shown")
	}
}

func TestALimitOnTheLayerIsToldAgainAndOnlyIfThereIsOne(t *testing.T) {
	r := newRig(nil)
	r.Prefer(media.MaxLayers-1, false)
	if r.run(time.Second); len(r.wishes) > 0 {
		t.Errorf("it wished %q", r.wishes)
	}
	r.Prefer(1, false)
	if r.run(300 * ms); len(r.wishes) < 3 || !strings.Contains(r.wishes[0], "1") {
		t.Errorf("it wished %q", r.wishes)
	}
	r.run(10 * time.Second)
	r.Ended(r.now, r.told.Connection)
	r.wishes = nil
	if r.run(time.Second); len(r.wishes) < 3 {
		t.Errorf("of its next session it wished %q", r.wishes)
	}
}

// show gives a screen frames of some age at an interval, and returns how many found the picture before them no longer live.
func (s *screen) show(now *units.Instant, frames int, interval, age time.Duration) (stops int) {
	for range frames {
		*now = now.Add(interval)
		s.expect(media.Frame{Timestamp: s.stamp.Add(interval), Keyframe: !s.expected})
		if s.liveUntil != 0 && *now > s.liveUntil {
			stops++
		}
		s.draw(*now, int64(*now)+1, now.Add(-age), *now)
	}
	return stops
}

func TestAPictureIsLiveUntilItsNextFrameIsOverdue(t *testing.T) {
	for _, tc := range []struct {
		rule                string
		interval, age, live time.Duration
	}{
		{"a young picture has stopped when it has not moved for 250 ms", 30 * ms, 50 * ms, 250 * ms},
		{"an older one, in time for that to be seen before it is late", 30 * ms, 250 * ms, 120 * ms},
		{"one from far away is live between its frames", 30 * ms, 350 * ms, 45 * ms},
		{"and so is a slow source, for half an interval more at most", 330 * ms, 270 * ms, 495 * ms},
	} {
		s, now := screen{}, units.Instant(time.Hour)
		if stops := s.show(&now, 20, tc.interval, tc.age); stops > 0 || s.liveUntil.Sub(now) != tc.live {
			t.Errorf("%s: it stopped %d times, and is live for %v more", tc.rule, stops, s.liveUntil.Sub(now))
		}
	}
}

func TestAFrameThatIsShownToFillAGapIsNotLivePastItsDeadline(t *testing.T) {
	s, now := screen{}, units.Instant(time.Hour)
	s.show(&now, 20, 30*ms, 200*ms)
	now = now.Add(135 * ms)
	if s.show(&now, 1, 30*ms, 335*ms); s.liveUntil.Sub(now) > media.Deadline-toShow-335*ms {
		t.Errorf("a frame 335 ms old is live for %v more", s.liveUntil.Sub(now))
	}
}

func TestScrapsOfVideoFromTooFarAwayAreNotCalledLive(t *testing.T) {
	s, now := screen{marginal: true}, units.Instant(time.Hour)
	for range 5 {
		s.show(&now, 10, 30*ms, 350*ms)
		now = now.Add(time.Second)
	}
	if s.liveUntil != 0 {
		t.Error("the page flashed")
	}
	if s.show(&now, 40, 30*ms, 350*ms); s.liveUntil < now {
		t.Error("a picture that has lasted is not live")
	}
}

func TestTheDeadlineIsCheckedAgainAtTheDraw(t *testing.T) {
	for _, tc := range []struct {
		rule           string
		decoded, slept time.Duration // after the gate passed a frame 100 ms old
		drawn          bool
	}{
		{"a frame that will reach the screen in time is drawn", 260 * ms, 0, true},
		{"one that the compositor could make late is not", 270 * ms, 0, false},
		{"nor one that waited while the computer slept", 0, time.Hour, false},
	} {
		s, start := screen{}, units.Instant(time.Hour)
		s.draw(start, int64(start)+1, start, start)
		now := start.Add(tc.decoded)
		if _, drawn := s.draw(now, int64(now.Add(tc.slept))+1, start.Add(-100*ms), start); drawn != tc.drawn {
			t.Errorf("%s: drawn = %v", tc.rule, drawn)
		}
	}
}

func TestAPictureThatKeepsStoppingDoesNotFlash(t *testing.T) {
	s, now, flashes := screen{}, units.Instant(time.Hour), 0
	for range 20 {
		if s.show(&now, 5, 30*ms, 335*ms); s.liveUntil > now {
			flashes++
		}
		now = now.Add(60 * ms)
	}
	if flashes > 2 {
		t.Errorf("it came back to live %d times", flashes)
	}
	if s.show(&now, 40, 30*ms, 335*ms); s.liveUntil < now {
		t.Error("a picture that has lasted is not live")
	}
}
