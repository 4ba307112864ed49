package control_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestTheBoundKeepsUpWithClocksThatAreSlewedApart(t *testing.T) {
	fast := func(now units.Instant) media.Timestamp { return camera(now.Add(now.Sub(start) / 1e6 * 1200)) }
	for rule, queue := range map[string]time.Duration{"on an empty path": 0, "and behind a queue that comes to stay": 200 * ms} {
		var k control.Timekeeper
		for asked, there := start, time.Duration(0); asked < start.Add(10*time.Minute); asked, there = asked.Add(250*ms), queue {
			now := asked.Add(there)
			k.Hear(now, control.Pong{Echo: control.StampAt(asked), Clock: fast(now), HasClock: true})
			if short := fast(now).Sub(k.Latest(now)); short > 3500*time.Microsecond {
				t.Fatalf("%s: after %v the bound is %v under the truth", rule, now.Sub(start), short)
			}
		}
	}
}

// Pings take no time at first, so all of their credit is undeserved. Then a queue comes to stay.
func TestSlewLeaksNoCreditIntoAStatedAge(t *testing.T) {
	const credit, roundTrip = 100 * ms, 300 * ms
	fast := func(now units.Instant) media.Timestamp { return camera(now.Add(now.Sub(start) / 1e6 * 1200)) }
	var k control.Timekeeper
	for asked, there := start, time.Duration(0); asked < start.Add(10*time.Minute); asked, there = asked.Add(250*ms), 200*ms {
		now := asked.Add(roundTrip)
		k.Hear(now, control.Pong{Echo: control.StampAt(asked), Clock: fast(asked.Add(there)), HasClock: true, WayBack: credit})
		if short := fast(now).Sub(k.Latest(now)) - k.WayBack(now); short > 3500*time.Microsecond {
			t.Fatalf("after %v the bound without credit is %v under the truth", now.Sub(start), short)
		}
	}
}

func TestAStepOfEitherClockDoesNotLowerTheBound(t *testing.T) {
	const oneWay, pause = 10 * ms, 200 * ms
	for _, ours := range []bool{true, false} {
		var k control.Timekeeper
		var step control.Step
		for i := range 20 {
			// The far end is a relay, whose own bound is too low for half a second after its pause.
			truth := start.Add(time.Duration(i) * 250 * ms)
			here, there, clock := truth, truth.Add(oneWay), camera(truth.Add(oneWay))
			if i >= 8 && ours {
				here = here.Add(-pause)
			} else if i >= 8 {
				if there = there.Add(-pause); i < 10 {
					clock = clock.Add(-pause)
				}
			}
			pong, arrived := control.Pong{Sent: control.StampAt(there), Echo: control.StampAt(here), Clock: clock, HasClock: true}, here.Add(2*oneWay)
			if told := step.Check(arrived, &pong, &k); told != (ours && i == 8) {
				t.Errorf("ours = %v: Pong %d shows a step of our own = %v", ours, i, told)
			}
			k.Hear(arrived, pong)
			if over := k.Latest(here).Sub(camera(truth)); over < 0 || i == 19 && over > 2*oneWay {
				t.Errorf("ours = %v: after Pong %d the bound is %v over the truth", ours, i, over)
			}
		}
	}
}

// The second exchange is also what a path would give whose delay had moved from one direction to the other.
func TestAStepThatIsShorterThanTheRoundTripDoesNotLowerTheBound(t *testing.T) {
	const oneWay = 50 * ms
	var k control.Timekeeper
	var step control.Step
	for i, paused := range []time.Duration{0, 90 * ms} {
		asked := start.Add(time.Duration(i) * 250 * ms)
		there, arrived := asked.Add(oneWay-paused), asked.Add(2*oneWay)
		pong := control.Pong{Sent: control.StampAt(there), Echo: control.StampAt(asked), Clock: camera(there), HasClock: true}
		step.Check(arrived, &pong, &k)
		k.Hear(arrived, pong)
		if short := camera(arrived).Sub(k.Latest(arrived)); short > 0 {
			t.Errorf("the bound is %v under the truth", short)
		}
	}
}

// A relay asks its camera every half second. The pause may fall anywhere, and so within an exchange.
func TestAShortStepOfOurOwnClockIsFoundWhereverItFalls(t *testing.T) {
	const there, back = 10 * ms, 140 * ms
	for _, pause := range []time.Duration{30 * ms, 80 * ms, 150 * ms} {
		for began := start.Add(3 * time.Second); began < start.Add(3500*ms); began = began.Add(20 * ms) {
			ours := func(truth units.Instant) units.Instant { return truth.Add(-min(max(truth.Sub(began), 0), pause)) }
			var k control.Timekeeper
			var step control.Step
			for asked := start; asked < start.Add(6*time.Second); asked = asked.Add(500 * ms) {
				if asked >= began {
					asked = max(asked, began.Add(pause)) // nothing is sent meanwhile
				}
				arrived := asked.Add(there + back)
				pong := control.Pong{Sent: control.StampAt(asked.Add(there)), Echo: control.StampAt(ours(asked)), Clock: camera(asked.Add(there)), HasClock: true}
				step.Check(ours(arrived), &pong, &k)
				k.Hear(ours(arrived), pong)
				if short := camera(arrived).Sub(k.Latest(ours(arrived))); asked >= began && short > 0 {
					t.Fatalf("%v after a pause of %v at %v, the bound is %v under the truth", arrived.Sub(began), pause, began.Sub(start), short)
				}
			}
		}
	}
}
