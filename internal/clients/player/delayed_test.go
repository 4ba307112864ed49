package player

import (
	"testing"
	"time"
)

func TestADelayedPictureMovesAndIsNeverLive(t *testing.T) {
	for _, age := range []time.Duration{50 * ms, 1200 * ms} {
		o := newOnlooker()
		o.allow(o.now, time.Second)
		if o.show(100, 30*ms, age); o.stops > 0 || o.spells > 0 || o.now > o.motion.until {
			t.Errorf("at an age of %v it stopped %d times, and was live %d times", age, o.stops, o.spells)
		}
		if o.draw(o.now, int64(o.now)+1, o.now.Add(-1390*ms), o.now, 0) {
			t.Error("a frame was drawn that would reach the screen past its own deadline")
		}
	}
}

func TestALiveFrameInTheDecoderGetsNoGraceThatCameAfterIt(t *testing.T) {
	o := newOnlooker()
	delivered := o.now
	o.wait(300 * ms)
	if o.allow(o.now, time.Second); o.draw(o.now, int64(o.now)+1, delivered.Add(-200*ms), delivered, 0) {
		t.Error("it was drawn 500 ms old, and is not marked as delayed")
	}
}

func TestFramesThatPassTheGateAndAreTooOldForTheScreenCountAsNoLivePicture(t *testing.T) {
	for age, want := range map[time.Duration]bool{100 * ms: false, 385 * ms: true} {
		o := newOnlooker()
		for range 30 {
			o.wait(30 * ms)
			o.draw(o.now, int64(o.now)+1, o.now.Add(-age), o.now, 0)
		}
		if o.starved(o.now) != want {
			t.Errorf("with frames %v old, starved is not %v", age, want)
		}
	}
}
