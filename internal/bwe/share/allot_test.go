package share

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func on(l media.Layer, viewers []*viewer) []*viewer {
	return slices.DeleteFunc(slices.Clone(viewers), func(v *viewer) bool { return v.now != l })
}

func TestAnOverloadIsEndedWithoutTakingTurns(t *testing.T) {
	w, l := newWorld().address(0), &link{rate: 80 * mbps}
	viewers := w.join(20, l)
	w.run(time.Minute)
	before := len(on(top, viewers))
	w.join(40, l)
	if w.run(4 * time.Second); before < 15 || len(on(top, viewers)) > 4 {
		t.Errorf("the crowd has trebled, and of %d on top %d are still there", before, len(on(top, viewers)))
	}
}

func TestWhoeverHasHadToGiveLeftoversBackWaitsItsTurn(t *testing.T) {
	w, _, viewers := settledOffice()
	v := on(middle, viewers)[0]
	if _, wants := v.wants(w.now, v.group.share.Least); !wants {
		t.Fatal("it wants no leftovers")
	}
	v.passedOverUntil = w.now.Add(passedOver)
	if _, wants := v.wants(w.now, v.group.share.Least); wants {
		t.Error("it is first in line again")
	}
}

func TestAPolicerIsLeftMoreRoomThanAQueue(t *testing.T) {
	for policed, want := range map[bool]media.Layer{false: top, true: media.Base} {
		w, _, viewers := settledOffice()
		v := on(middle, viewers)[0]
		g, step := v.group, v.edge(top)-v.edge(middle)
		g.members, g.link.Policed = []*Member{&v.Member}, policed
		g.total.Demand.Reserved = g.share.Least.Times(0.97*20) - step
		if g.handOut(w.now, &demand{}); v.trial != want {
			t.Errorf("policed %t: with the step it would fill 97%%, and is on trial for layer %d", policed, v.trial)
		}
	}
}

func TestAMemberWhomGCCHasLoweredNeedsARampToGoBackUp(t *testing.T) {
	w, _, viewers := settledOffice()
	v := on(middle, viewers)[0]
	v.now = media.Base
	if w.decide(v); v.padsFor(v.group.share.Least) != media.Base {
		t.Error("it pads for the layer that it has lost")
	}
	if w.run(round + stagger); v.now != media.Base {
		t.Error("it has gone back at once")
	}
	if w.run(3 * ramp.Period); v.now != middle {
		t.Errorf("it stays on layer %d", v.now)
	}
}

func TestMembersOnDifferentLayersPadInProportionThoughThereAreNoLeftovers(t *testing.T) {
	g := measured()
	g.total.Demand.Padding = [media.MaxLayers]upgrades{{5, 5 * mbps}, {5, 15 * mbps}}
	if light, heavy := g.weightOf(mbps), g.weightOf(3*mbps); light != 0.5 || heavy != 1.5 {
		t.Errorf("their weights are %v and %v", light, heavy)
	}
}

func TestUntilTheQueueIsKnownToBeAFIFOTheLightStopAtTheirEdges(t *testing.T) {
	for fifo, want := range map[int]bool{0: true, 1: false} {
		w, _, viewers := settledOffice()
		v := on(middle, viewers)[0]
		v.group.link.FIFO, v.group.total.Doubt = fifo, true
		v.plan(w.now, ramp.Ramp{Number: 2, Began: w.now}, &Input{Gauge: &v.gauge}, w.random)
		if stops := v.sweep.Ceiling == v.edge(middle); stops != want {
			t.Errorf("with evidence of %d its ceiling is %v", fifo, v.sweep.Ceiling)
		}
	}
}

func TestWithoutTheBusTheShareDoesNotRiseAsOthersGiveWay(t *testing.T) {
	w, _, viewers := settledOffice()
	w.away = true
	w.run(2 * ramp.Period)
	was := viewers[0].group.share
	w.viewers = viewers[:10]
	if w.run(8 * ramp.Period); viewers[0].group.share.Most > was.Most {
		t.Errorf("it was %+v, and is %+v", was, viewers[0].group.share)
	}
}

func TestThumbnailsTakeNoShare(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(12, &link{rate: 13 * mbps})
	for _, v := range viewers[2:] {
		v.highest = media.Base
	}
	w.run(40 * time.Second)
	if share := viewers[0].group.share.Least; !ramp.Same(share, (13*mbps-10*ladder[media.Base].Wire)/2) {
		t.Errorf("the two who want more have %v each", share)
	}
}
