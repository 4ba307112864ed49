package share

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestViewersWhoFailOverToRelaysWithNoCensusKeepToAStatedCapacity(t *testing.T) {
	w, l := site()
	w.away = true
	had := w.viewers
	w.viewers, w.groups = nil, nil
	for _, g := range w.address(30 * mbps).groups {
		g.CountRelays(func(units.Instant) int { return 2 })
	}
	w.arrive(had[:5], true)
	w.groups[1], w.groups[2] = w.groups[2], w.groups[1]
	w.arrive(had[5:], true)
	before := layers(had)
	w.run(time.Minute)
	if l.rate = 30 * mbps; w.fill(l) > 0.85 || layers(had)[middle]+layers(had)[top] != len(had) {
		t.Errorf("layers %v became %v, and fill %.2f", before, layers(had), w.fill(l))
	}
}

func TestTheRoomOfThoseWhoMoveToAnotherRelayWithoutTheBusIsNotGivenAway(t *testing.T) {
	w, l := site()
	w.away = true
	w.run(10 * time.Second)
	movers := slices.DeleteFunc(slices.Clone(w.viewers), func(v *viewer) bool { return v.group == w.groups[1] })[:10]
	for _, v := range movers {
		v.group.Leave(&v.Member)
	}
	w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.group == nil })
	w.arrive(movers, true)
	w.run(2 * time.Minute)
	if l.rate = 30 * mbps; w.fill(l) > 0.85 || layers(w.viewers)[middle]+layers(w.viewers)[top] != len(w.viewers) {
		t.Errorf("layers %v fill %.2f", layers(w.viewers), w.fill(l))
	}
}

func TestOneWhoComesAndGoesWithoutTheBusTakesNothingOffTheCapacity(t *testing.T) {
	w, l := newWorld().address(60*mbps), &link{rate: 21 * mbps}
	w.groups = w.groups[:1]
	g, stay := w.groups[0], w.join(11, l)
	w.run(time.Minute)
	w.away = true
	w.run(10 * time.Second)
	for visit := range 25 {
		v := w.join(1, l)[0]
		w.run(3 * time.Second)
		g.HangsUp(w.now, &v.Member)
		g.Leave(&v.Member)
		if w.viewers = w.viewers[:len(stay)]; layers(stay)[0] > 0 {
			t.Fatalf("after visit %d the others' layers are %v, and the capacity is %v", visit, layers(stay), g.link.Capacity.Rate)
		}
	}
}
