package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/health"
)

func TestTheSilenceOfItsLastPeerIsWaitedOutAndIsNoOutageOfARelaysOwn(t *testing.T) {
	b := newBench(10)
	mute := func(first, last bool, d time.Duration) {
		b.mute[next], b.mute[third] = first, last
		b.run(d)
	}
	for range 2 {
		mute(false, false, 3*time.Second)
		mute(true, true, 400*ms)
	}
	mute(false, false, 3*time.Second)
	mute(true, false, 500*ms)
	if mute(true, true, 400*ms); b.reach.cutOff {
		t.Error("it takes a hiccup of its last peer for a cut")
	}
	if b.run(200 * ms); !b.reach.cutOff {
		t.Error("it does not take a lasting silence for a cut")
	}
	if b.health.Report(b.now).Suspects == health.Flapping {
		t.Error("it suspects itself of flapping after two outages")
	}
	mute(false, false, 3*time.Second)
	if mute(true, true, 800*ms); b.health.Report(b.now).Suspects != health.Flapping {
		t.Error("it does not after a third")
	}
}
