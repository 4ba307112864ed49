package player

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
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

// A first answer from 120 ms away takes four round trips.
func TestASlowAnswerDoesNotPutOffTheWebSocket(t *testing.T) {
	const answer = 480 * ms
	r := newRig(map[Carrier]fault{Audio: {stuckAt: Answered, slowAnswer: answer - roundTrip}})
	if r.run(answer + 360*ms); !slices.Equal(r.dials, []Carrier{Audio, WebSocket}) {
		t.Errorf("360 ms after the answer, it has dialled by %v", r.dials)
	}
	r = newRig(map[Carrier]fault{Audio: {slowICE: 360 * ms, slowAnswer: answer - roundTrip}})
	if r.run(2 * time.Second); r.carrier() != "audio" || len(r.open) != 1 {
		t.Errorf("UDP that came before the WebSocket left it with %s, and %d connections open", r.carrier(), len(r.open))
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
		{"By their timestamps, the camera’s pictures reach the relay too late", says(control.LateSource)},
		{"SRT holds pictures back for 500ms. Its operator can lower SRT's latency", func(r *rig) {
			says(control.LateSource)(r)
			r.source = &media.SourceDelay{Latency: 500 * ms}
		}},
		{"Waiting for a fresh frame", says(200)}, // a later relay's reason
		{"No relay is answering", func(r *rig) { r.silent = true }},
	} {
		r := newRig(nil)
		r.run(time.Second)
		r.screen.motion.until = r.now
		tc.happen(r)
		if r.run(time.Second); !strings.Contains(r.told.Cause, tc.want) {
			t.Errorf("the cause shown is %q, want %q", r.told.Cause, tc.want)
		}
	}
}

func TestAnOutageIsToldFromAPictureThatHasOnlyStopped(t *testing.T) {
	r := newRig(nil)
	if r.run(3 * time.Second); r.told.Silent {
		t.Error("a relay that answers is called silent")
	}
	r.silent = true
	if r.run(2 * time.Second); !r.told.Silent {
		t.Error("nothing has come for 2 s, and the page is not told")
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
