package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestALayerWhoseKeyframesHaveProvedLateIsLeft(t *testing.T) {
	r := newRig(fifo(20_000*kbps), 1)
	r.run(5 * second)
	r.view.Ceilings.Withhold(selector.LateKeyframes, top, units.Never)
	if got := r.run(20 * second); got != middle {
		t.Errorf("layer %d, want the middle one", got)
	}
}

func TestALayerThatMayBeLeftOutLeavesItsRoomToParity(t *testing.T) {
	for reserved, want := range map[time.Duration]media.Layer{0: top, 100 * ms: middle} {
		r := newRig(fifo(4400*kbps), 1)
		r.view.Reserved = reserved
		if got := r.run(30 * second); got != want {
			t.Errorf("with %v for parity: layer %d, want %d", reserved, got, want)
		}
	}
}

func TestAQueueThatParityMakesTakesNoLayer(t *testing.T) {
	r := newRig(fifo(5000*kbps), 1)
	r.view.Reserved = 100 * ms
	r.run(10 * second)
	r.parity = 2000 * kbps
	for range 10 {
		r.run(50 * ms)
		var status control.Status
		if r.Describe(&status); r.Congested() && status.Target < r.view.Ladder[top].Rate.Times(1.045) {
			t.Fatalf("the target fell to %v", status.Target)
		}
	}
	if !r.Congested() {
		t.Error("the link was not congested")
	}
}
