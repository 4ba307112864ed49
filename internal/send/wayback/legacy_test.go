package wayback_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/internal/units"
)

// route is a viewer's new relay as it is at one time. Its bound on the camera's clock is high by up.
type route struct{ there, back, up time.Duration }

// inherited runs a viewer that brings a credit of 100 ms to a relay that never tests it, with a clock that gains so many ppm.
// It returns what the viewer holds after five minutes, and the most by which its bound was ever under the truth.
func inherited(ppm time.Duration, at func(since time.Duration) route) (held, under time.Duration) {
	camera := func(now units.Instant) media.Timestamp { return media.Timestamp(0).Add(now.Sub(start)) }
	viewers := func(now units.Instant) units.Instant { return now.Add(receiverClock + now.Sub(start)/1e6*ppm) }
	var k control.Timekeeper
	var step control.Step
	// The old relay's credit was for the whole of the way back, so nothing hides a wrong one.
	k.Hear(viewers(start.Add(300*ms)), control.Pong{Echo: control.StampAt(viewers(start)), Clock: camera(start.Add(100 * ms)), HasClock: true, WayBack: 100 * ms})

	b, gauge := wayback.New(2, 0), path.NewGauge()
	var echo control.Stamp
	for now := start.Add(second); now < start.Add(5*time.Minute); now = now.Add(500 * ms) {
		r := at(now.Sub(start))
		arrived, answered := now.Add(r.back), now.Add(r.back+r.there)
		samples := []path.Sample{{Sent: path.Sent{At: now.Add(-r.there), Size: 1200}, Arrived: time.Duration(viewers(now))}}
		b.Report(arrived, samples, &gauge)
		gauge.Take(arrived, arrived, samples)

		ping := control.Ping{Sent: control.StampAt(viewers(now)), Echo: echo, WayBack: k.WayBack(viewers(now)).Truncate(ms)}
		pong := control.Pong{Sent: control.StampAt(arrived), Echo: ping.Sent, Clock: camera(arrived.Add(r.up)), HasClock: true}
		b.Credit(arrived, ping.Sent)
		pong.WayBack, echo = b.Renew(arrived, ping, pong).Truncate(ms), pong.Sent
		step.Check(viewers(answered), &pong, &k)
		k.Hear(viewers(answered), pong)
		held, under = k.WayBack(viewers(answered)), max(under, camera(answered).Sub(k.Latest(viewers(answered))))
	}
	return held, under
}

// changing returns a route that becomes another, evenly from one time to another.
func changing(a, b route, from, until time.Duration) func(time.Duration) route {
	return func(since time.Duration) route {
		mix := func(a, b time.Duration) time.Duration {
			return a + time.Duration(float64(b-a)*min(max(float64(since-from)/float64(until-from), 0), 1))
		}
		return route{mix(a.there, b.there), mix(a.back, b.back), mix(a.up, b.up)}
	}
}

var asBefore = route{there: 200 * ms, back: 100 * ms}

func TestACreditThatAViewerBringsDoesNotWane(t *testing.T) {
	for name, at := range map[string]func(time.Duration) route{
		"on a path like the old":     changing(asBefore, asBefore, 0, second),
		"beside a download":          changing(asBefore, route{there: 280 * ms, back: 100 * ms}, 5*second, 6*second),
		"from a relay that cascades": func(time.Duration) route { return route{200 * ms, 100 * ms, 30 * ms} },
	} {
		if held, under := inherited(0, at); held < 90*ms || under > 0 {
			t.Errorf("%s: it holds %v of 100ms, and its bound was %v under the truth", name, held, under)
		}
	}
}

func TestACreditThatAViewerBringsIsNotRenewedBeyondItsGrounds(t *testing.T) {
	for name, routes := range map[string][2]route{
		"nothing changes":                             {asBefore, asBefore},
		"the new relay is near, behind a queue":       {{290 * ms, 10 * ms, 0}, {290 * ms, 10 * ms, 0}},
		"it comes nearer, and a queue hides that":     {asBefore, {290 * ms, 10 * ms, 0}},
		"a little nearer":                             {asBefore, {208 * ms, 92 * ms, 0}},
		"a queue on the way back drains":              {{200 * ms, 100 * ms, 0}, {200 * ms, 10 * ms, 0}},
		"the credit was for the way to the camera":    {{290 * ms, 10 * ms, 90 * ms}, {290 * ms, 10 * ms, 0}},
		"the way back lengthens as that one shortens": {{290 * ms, 10 * ms, 90 * ms}, {260 * ms, 40 * ms, 0}},
		"the way there gains what the way back loses": {asBefore, {270 * ms, 30 * ms, 0}},
	} {
		for _, ppm := range []time.Duration{0, 100, -100, 1000, -1000} {
			for _, takes := range []time.Duration{ms, 2 * second, 5 * second, 20 * second, 40 * second} {
				for _, from := range []time.Duration{2 * second, time.Minute} {
					// A bound may lie 3 ms under the truth, and stamps are of whole milliseconds.
					if _, under := inherited(ppm, changing(routes[0], routes[1], from, from+takes)); under > 4*ms {
						t.Errorf("%s, from %v for %v, at %d ppm: the bound was %v under the truth", name, from, takes, ppm, under)
					}
				}
			}
		}
	}
}

func TestAWayBackThatShortensJustAsFastAsTheClocksPartShowsInTheRoundTrip(t *testing.T) {
	if _, under := inherited(-1000, changing(asBefore, route{there: 200 * ms, back: 50 * ms}, 0, 50*second)); under > 4*ms {
		t.Errorf("the bound was %v under the truth", under)
	}
}

// Every stamp is then just what it would be on a path that stays as it was, between clocks that agree.
func TestAPathThatTiltsJustAsFastAsTheClocksPartIsNotCredited(t *testing.T) {
	if testkit.KnownBug(t, "under the truth") {
		return
	}
	if _, under := inherited(-1000, changing(asBefore, route{there: 250 * ms, back: 50 * ms}, 0, 50*second)); under > 4*ms {
		t.Errorf("the bound was %v under the truth", under)
	}
}
