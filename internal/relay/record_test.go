package relay

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestHowTwoObservationsOfAPublisherMerge(t *testing.T) {
	seen := func(began, at units.Instant, retold bool) observation {
		return observation{contender: contender{run: 1, began: began, sentAt: at}, at: at, retold: retold}
	}
	known := seen(10, 50, false)
	for rule, tc := range map[string]struct{ word, want observation }{
		"the newer stands, with the earlier beginning":  {seen(20, 60, false), seen(10, 60, false)},
		"an older one can only move the beginning back": {seen(5, 40, false), seen(5, 50, false)},
		"what is retold counts if it is newer":          {seen(10, 60, true), seen(10, 60, true)},
		"not if it is older":                            {seen(5, 40, true), known},
		"nor if it was only slow to come":               {seen(30, 70, true), known},
	} {
		all := observations{known}
		if all.merge(tc.word); !reflect.DeepEqual(all, observations{tc.want}) {
			t.Errorf("%s: got %+v", rule, all)
		}
	}
}

func TestRecordsAreBoundedAndACameraThatIsHereHasOne(t *testing.T) {
	b := newBench(10)
	for i := range 2 * maxNames {
		b.learn(b.now, b.now, fmt.Sprint(i), []report{{Encoder: likeness{First: 1}}})
	}
	if b.stock('e'); len(b.records.byName) != maxNames+1 || b.records.byName["cam"] != b.cameras["cam"].record {
		t.Errorf("it has %d", len(b.records.byName))
	}
	b.run(2 * rememberFor)
	if b.record(b.now, "another"); len(b.records.byName) != 1 {
		t.Errorf("two minutes later it has %d", len(b.records.byName))
	}
}

// unrankedMemento is what a relay that knew no ranks stored after twoStock.
const unrankedMemento = `[{"camera":"","from":"c","contender":{"run":3921303749,"age_ms":1825,"silent_ms":50},"encoder":{"first":3921303749,"looks":4244213847,"clocks":[2136643578]},"ago_ms":3175},
{"camera":"","from":"c","contender":{"run":4283098015,"age_ms":9825,"silent_ms":25,"yields_to":3921303749},"encoder":{"first":4283098015,"looks":744581726,"clocks":[2019473066],"displaced":true},"ago_ms":175}]`

func TestAMementoFromBeforeRanksKeepsItsOrderAndOverrulesNoRank(t *testing.T) {
	for rank, want := range []string{"L", "E"} {
		p := newPair()
		p.busDown = true
		p.restartThere(1)
		b := p.there
		b.TakeMemento(b.now, "cam", []byte(unrankedMemento), 3*time.Second)
		b.run(time.Second)
		later := b.stockFrom("192.0.2.2", 'L')
		b.shown(time.Second, later)
		if got := b.shown(5*time.Second, b.ranked(b.stockFrom("192.0.2.1", 'E'), uint32(rank)), later); got != want || b.counts.BadMessages > 0 {
			t.Errorf("with the earlier at rank %d, %q were shown, and %d messages were bad", rank, got, b.counts.BadMessages)
		}
	}
}
