package control_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// chain is a viewer, a relay and a camera, with no delay in which a pause could hide. Its now is the true time.
type chain struct {
	now                   units.Instant
	relayLost, viewerLost time.Duration // by their clocks
	video                 media.Camera
	relay                 control.Answerer
	viewer                control.Timekeeper
}

func newChain() *chain {
	c := &chain{now: start, video: media.Camera{Timeline: 3, Readings: media.Readings{Remote: true}}}
	c.read()
	return c
}

// read has the relay ask its camera, and send what that lets it. Its own estimate never notices a pause.
func (c *chain) read() (deferred int) {
	c.now = c.now.Add(ms)
	at := c.now.Add(-c.relayLost)
	c.video.Clock.Learn(at, camera(c.now))
	c.video.Readings.Take(media.Reading{Asked: at, Clock: camera(c.now)})
	for ; c.relay.Due(&c.video) != units.Never; deferred++ {
		var pong control.Pong
		c.relay.Defer(at, &pong)
		c.hear(pong)
	}
	return deferred
}

func (c *chain) ping(after time.Duration) (proved bool) {
	c.now = c.now.Add(after)
	ping := control.Ping{Sent: control.StampAt(c.now.Add(-c.viewerLost)), Urgent: c.viewer.Urgent}
	_, body, _ := control.Parse(ping.Append(nil))
	pong := control.Pong{Echo: ping.Sent}
	if proved = c.relay.Answer(c.now.Add(-c.relayLost), testkit.Must(control.ParsePing(body)), &c.video, &pong); proved {
		c.hear(pong)
	}
	return proved
}

func (c *chain) hear(pong control.Pong) {
	c.viewer.Hear(c.now.Add(-c.viewerLost), testkit.Must(control.ParseVideoPong(pong.Append(nil))))
}

func (c *chain) check(t *testing.T, when string) {
	t.Helper()
	if over := c.viewer.Latest(c.now.Add(-c.viewerLost)).Sub(camera(c.now)); !c.viewer.Known() || over < 0 || over > 3*ms {
		t.Fatalf("%s: the viewer has a bound = %v, which is %v over the truth", when, c.viewer.Known(), over)
	}
}

func TestOnlyAFirstPingWaitsForTheCamera(t *testing.T) {
	c := newChain()
	if c.ping(0) || !c.relay.Waiting() || !c.video.Readings.Awaited() {
		t.Fatal("a reading from no later than the Ping was enough")
	}
	if deferred := c.read(); deferred != 2 || c.relay.Waiting() {
		t.Errorf("the reading drew %d Pongs, want one and its repeat", deferred)
	}
	c.check(t, "after the reading")
	for range 20 {
		if !c.ping(250*ms) || c.video.Readings.Awaited() || c.read() > 0 {
			t.Fatal("a later Ping had to wait")
		}
		c.check(t, "later")
	}
}

func TestAFirstPingThatIsReadLateNeedsNoFurtherReading(t *testing.T) {
	c := newChain()
	arrived := c.now.Add(-50 * ms)
	if c.relay.Ask(arrived, control.Ping{Sent: control.StampAt(arrived)}, &c.video); c.relay.Due(&c.video) > c.now {
		t.Error("it is not answered from a reading that was asked for while it waited")
	}
}

func TestNoPauseOfTheRelayLowersWhatItTells(t *testing.T) {
	for _, pause := range []time.Duration{ms, 25 * ms, 90 * ms, time.Second} {
		for gaps := range 1 << 9 { // between the steps, and before the first: each has a pause or none
			c := newChain()
			for step := range 9 {
				if gaps>>step&1 != 0 {
					c.now, c.relayLost = c.now.Add(pause), c.relayLost+pause
				}
				if step%3 == 2 {
					c.read()
				} else {
					c.ping(100 * ms)
				}
				if short := camera(c.now).Sub(c.viewer.Latest(c.now)); c.viewer.Known() != (step >= 2) || c.viewer.Known() && short > 0 {
					t.Fatalf("pauses of %v at %09b, step %d: the viewer has a bound = %v, %v under the truth", pause, gaps, step, c.viewer.Known(), short)
				}
			}
		}
	}
}

func TestAViewerThatSleptWithItsRelayAsksAfresh(t *testing.T) {
	for _, slept := range []time.Duration{50 * ms, 10 * time.Second} {
		c := newChain()
		c.ping(ms)
		c.read()
		c.now, c.relayLost, c.viewerLost = c.now.Add(slept), slept, slept
		c.viewer.Slept(c.now.Add(-slept), slept)
		c.ping(100 * ms)
		c.read()
		c.check(t, slept.String())
	}
}

func TestAProofDoesNotOutliveItsTimeline(t *testing.T) {
	c := newChain()
	c.ping(ms)
	c.read()
	c.video.Timeline, c.video.Readings = 5, media.Readings{Remote: true}
	if c.ping(100 * ms) {
		t.Error("the last encoder's clock was told")
	}
}

func TestAnEstimateIsNoReadingToTheNextRelay(t *testing.T) {
	c := newChain()
	pong := control.Pong{Echo: control.StampAt(c.now)}
	c.relay.Answer(c.now, control.Ping{Sent: pong.Echo}, &c.video, &pong)
	if _, ok := pong.Reading(c.now); ok || !pong.HasClock {
		t.Errorf("an unsettled Pong has a clock = %v, and is a reading = %v", pong.HasClock, ok)
	}
}

// The relay stamps a frame, stands still for 200 ms, and is then asked the time.
func TestARelaysOwnClockDatesNoFrameFromBeforeItWasRead(t *testing.T) {
	const pause = 200 * ms
	stamped := start.Add(time.Second)
	frame, now := camera(stamped), stamped.Add(pause)
	var newcomer, earlier control.Timekeeper
	earlier.Hear(start, control.Pong{Echo: control.StampAt(start), Clock: camera(start), HasClock: true, From: camera(start)})
	for k, least := range map[*control.Timekeeper]time.Duration{&newcomer: media.Deadline, &earlier: pause} {
		for range 40 { // more than it remembers apart
			now = now.Add(ms)
			k.Hear(now, control.Pong{Echo: control.StampAt(now), Clock: frame + 1, HasClock: true, From: frame + 1})
		}
		before, _ := k.Date(now, frame)
		after, _ := k.Date(now, frame+1)
		if now.Sub(before) < max(least, now.Sub(stamped)) || now.Sub(after) > ms {
			t.Errorf("the frame before the reading seems %v old, and the one after it %v", now.Sub(before), now.Sub(after))
		}
	}
}
