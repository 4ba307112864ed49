package control_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
)

func TestAnEchoedStampIsReadBackNoLaterThanItWasMade(t *testing.T) {
	const wrap = units.Instant(1 << 32 * ms) // after 50 days
	for _, tc := range []struct {
		rule     string
		made     units.Instant
		echoedIn time.Duration
		valid    bool
	}{
		{"it is rounded down", start.Add(100 * time.Microsecond), 80800 * time.Microsecond, true},
		{"it survives the wrap", wrap.Add(-5 * ms), 80 * ms, true},
		{"an old one counts for nothing", start, 2 * time.Minute, false},
		{"nor does one from the future", start, -ms, false},
		{"zero is no stamp", wrap, ms, false},
	} {
		got, ok := control.StampAt(tc.made).Instant(tc.made.Add(tc.echoedIn))
		if early := tc.made.Sub(got); ok != tc.valid || ok && (early < 0 || early >= ms) {
			t.Errorf("%s: valid = %v, and %v early", tc.rule, ok, early)
		}
	}
}

// camera is a clock that reads zero at the start.
func camera(now units.Instant) media.Timestamp { return media.Timestamp(0).Add(now.Sub(start)) }

// exchange returns a Timekeeper that asked at the start, over a path with those delays.
func exchange(there, back time.Duration) *control.Timekeeper {
	var k control.Timekeeper
	k.Hear(start.Add(there+back), control.Pong{Echo: control.StampAt(start), Clock: camera(start.Add(there)), HasClock: true})
	return &k
}

func TestAFrameSeemsOlderByTheQuestionsTripHoweverLopsidedThePath(t *testing.T) {
	for _, there := range []time.Duration{0, 50 * ms, 100 * ms} {
		k, captured := exchange(there, 100*ms-there), start.Add(time.Second)
		dated, ok := k.Date(captured.Add(50*ms), camera(captured))
		if early := captured.Sub(dated); !ok || early < there || early > there+ms || k.RTT != 100*ms {
			t.Errorf("%v there: dated %v early, with a round trip of %v", there, early, k.RTT)
		}
		if expiry := k.Expiry(captured.Add(50*ms), camera(captured)); expiry != dated.Add(media.Deadline) {
			t.Errorf("%v there: it expires %v after its date", there, expiry.Sub(dated))
		}
	}
}

func TestOnlyTheAnswerToARecentPingSetsTheClock(t *testing.T) {
	for rule, pong := range map[string]control.Pong{
		"nobody asked":       {HasClock: true},
		"asked long ago":     {HasClock: true, Echo: control.StampAt(start.Add(-time.Hour / 2))},
		"the relay has none": {Echo: control.StampAt(start)},
	} {
		var k control.Timekeeper
		k.Hear(start, pong)
		if _, ok := k.Date(start, 0); ok {
			t.Errorf("%s: a frame was dated", rule)
		}
	}
}

func TestAFrameFromTheFutureDisprovesTheBound(t *testing.T) {
	k, now := exchange(0, 0), start.Add(time.Second)
	if dated, ok := k.Date(now, camera(now.Add(10*ms))); !ok || dated != now {
		t.Errorf("an uneven stamp was dated %v from now, known = %v", dated.Sub(now), ok)
	}
	k.Date(now, camera(now.Add(time.Minute)))
	if _, ok := k.Date(now, camera(now)); ok {
		t.Error("the bound outlived a jump of a minute")
	}
}

// hear answers a Ping that left at asked and took back to come, with a credit, over a round trip.
func hear(k *control.Timekeeper, asked units.Instant, back, credit, roundTrip time.Duration) {
	k.Hear(asked.Add(roundTrip), control.Pong{Echo: control.StampAt(asked), Clock: camera(asked.Add(back)), HasClock: true, WayBack: credit})
}

func TestACreditForTheWayBackMakesFramesSeemYounger(t *testing.T) {
	const roundTrip, back, credit = 300 * ms, 150 * ms, 100 * ms
	for _, tc := range []struct {
		rule  string
		after time.Duration // a second exchange, with no credit
		again time.Duration // its round trip
		held  time.Duration
	}{
		{"it outlasts the relay that gave it", 250 * ms, roundTrip, credit},
		{"and a queue on the way", 250 * ms, 2 * roundTrip, credit},
		{"but not a round trip too short to have held it", 250 * ms, 160 * ms, 0},
	} {
		var k control.Timekeeper
		hear(&k, start, back, credit, roundTrip)
		hear(&k, start.Add(tc.after), back, 0, tc.again)
		now := start.Add(time.Second)
		captured, _ := k.Date(now, camera(now))
		if held, seems := k.WayBack(now), now.Sub(captured); (held-tc.held).Abs() > ms || (seems-(back-tc.held)).Abs() > ms {
			t.Errorf("%s: holds %v, and a new frame seems %v old", tc.rule, held, seems)
		}
	}
}

func TestNoCreditIsTakenForOverHalfTheRoundTrip(t *testing.T) {
	var k control.Timekeeper
	hear(&k, start, 50*ms, time.Second, 100*ms)
	if held := k.WayBack(start.Add(100 * ms)); held > 51*ms {
		t.Errorf("holds %v", held)
	}
}

func TestAPongFromAClockThatIsFarAheadReplacesTheBound(t *testing.T) {
	var k control.Timekeeper
	now := units.Instant(time.Hour)
	k.Hear(now, control.Pong{Echo: control.StampAt(now), HasClock: true})
	ahead := media.Timestamp(0).Add(time.Minute)
	now = now.Add(time.Second)
	k.Hear(now, control.Pong{Echo: control.StampAt(now), Clock: ahead, HasClock: true})
	if captured, ok := k.Date(now, ahead); !ok || now.Sub(captured) > 5*time.Millisecond {
		t.Errorf("the new clock's first frame is %v old, and known: %v", now.Sub(captured), ok)
	}
}
