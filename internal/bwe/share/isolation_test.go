package share

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/ramp"
)

func TestWithoutTheBusLayersHoldWhileNothingChanges(t *testing.T) {
	w, _, _ := settledOffice()
	since := w.now
	w.away = true
	if w.run(3 * time.Minute); len(w.changes(since)) != 0 {
		t.Errorf("%d changes of layer", len(w.changes(since)))
	}
}

func TestWithoutTheBusACrowdClimbsWhenItsLinkWidens(t *testing.T) {
	w, l, viewers := settledOffice()
	w.away = true
	w.run(2 * ramp.Period)
	l.rate = 100 * mbps
	if w.run(30 * time.Second); layers(viewers)[top] != len(viewers) {
		t.Errorf("there is room for all on top, but they are on %v", layers(viewers))
	}
}

func TestWithoutTheBusTheRoomOfThoseWhoLeftIsNotKeptForEver(t *testing.T) {
	w, _, viewers := settledOffice()
	w.away = true
	w.run(2 * ramp.Period)
	w.viewers = viewers[:8]
	if w.run(roomKept + 2*ramp.Period); layers(w.viewers)[top] != len(w.viewers) {
		t.Errorf("there is room for all on top, but they are on %v", layers(w.viewers))
	}
}

func TestRelaysThatCannotHearEachOtherTakeTurns(t *testing.T) {
	w, _, viewers := settledOffice()
	w.away = true
	w.run(2 * ramp.Period)
	var turns []time.Duration
	for _, g := range w.groups {
		turns = append(turns, g.turn(0), g.turn(1), g.turn(2))
	}
	slices.Sort(turns)
	for i := range turns[1:] {
		if turns[i+1]-turns[i] != pace(len(viewers)) {
			t.Fatalf("their turns are at %v", turns)
		}
	}
}
