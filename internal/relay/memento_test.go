package relay

import (
	"testing"
	"time"
)

func TestAMementoKeepsTheOrderOfTwoStockEncoders(t *testing.T) {
	for seed := range uint64(32) {
		laterIsFirst, earlier, later := seed&1 != 0, "eE"[seed>>1&1], "lL"[seed>>2&1] // a capital has a new clock
		p := newPair()
		p.busDown = true
		p.twoStock()
		memento, made := p.there.Mementos(p.there.now)["cam"], p.there.now
		p.restartThere(seed)
		b := p.there
		b.TakeMemento(b.now, "cam", memento, b.now.Sub(made))
		b.run(time.Duration(1+seed/8*10) * time.Second)
		var both []*rival
		for _, isLater := range []bool{laterIsFirst, !laterIsFirst} {
			if isLater {
				both = append(both, b.stockFrom("192.0.2.2", later))
			} else {
				both = append(both, b.stockFrom("192.0.2.1", earlier))
			}
			b.shown(time.Second, both...)
		}
		if got := b.shown(5*time.Second, both...); got != string(later) {
			t.Errorf("seed %d: %q were shown", seed, got)
		}
		if got := b.shown(5*time.Second, append(both, b.stockFrom("192.0.2.3", 'n'))...); got[len(got)-1] != 'n' {
			t.Errorf("seed %d: when a third began, %q were shown", seed, got)
		}
	}
}

func TestANameWithOneEncoderLeavesNoMemento(t *testing.T) {
	b := newBench(10)
	if b.shown(15*time.Second, b.stock('e')); len(b.Mementos(b.now)) > 0 {
		t.Errorf("it left %s", b.Mementos(b.now))
	}
}
