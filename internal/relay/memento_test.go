package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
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

// staleMemento restarts the far relay with a memento that the near one knows to be old: the displaced encoder has been there since, and left.
func (p *pair) staleMemento(seed uint64) {
	p.twoStock()
	memento, made := p.there.Mementos(p.there.now)["cam"], p.there.now
	p.there.Relay = newBench(10).Relay
	later, earlier := p.here.stockFrom("192.0.2.2", 'l'), p.here.stockFrom("192.0.2.1", 'e')
	p.shown(5*time.Second, []*rival{later, earlier}, nil)
	p.here.Closed(p.here.now, earlier.id, session.Refusal{})
	p.shown(time.Second, []*rival{later}, nil)
	p.restartThere(seed)
	p.there.TakeMemento(p.there.now, "cam", memento, p.there.now.Sub(made))
}

// startsAgain has the later come back to the far relay, and the earlier be started there with a new clock. It returns who is shown.
func (p *pair) startsAgain(busIsLate bool) string {
	both := []*rival{p.there.stockFrom("192.0.2.2", 'l')}
	p.shown(time.Second, nil, both)
	p.busDown = busIsLate
	both = append(both, p.there.stockFrom("192.0.2.1", 'E'))
	p.shown(500*ms, nil, both)
	p.busDown = false
	p.shown(3*time.Second, nil, both)
	return p.there.shown(3*time.Second, both...)
}

func TestAPeersNewerWordOutweighsAMemento(t *testing.T) {
	for seed := range uint64(20) {
		p := newPair()
		p.staleMemento(seed)
		p.there.hear(self, 100)
		if got := p.startsAgain(seed&1 != 0); got != "E" {
			t.Errorf("seed %d: %q were shown", seed, got)
		}
	}
}

func TestTheAnswerToAMementosQuestionNeedsNoSession(t *testing.T) {
	p := newPair()
	p.staleMemento(1)
	p.there.hear(self, 100)
	if !slices.ContainsFunc(p.there.record(p.there.now, "cam").remembered(p.there.now), func(e observation) bool { return e.encoder.Left }) {
		t.Error("it has not learnt that one has left")
	}
}

func TestAnEncoderThatIsStartedBeforeItsRelayHearsTheBusIsNew(t *testing.T) {
	p := newPair()
	p.staleMemento(1)
	p.busDown = true
	if got := p.startsAgain(true); got != "E" {
		t.Errorf("it stayed displaced: %q were shown", got)
	}
}

func TestAnEncoderWhoseRivalHasLongGoneLeavesNoMemento(t *testing.T) {
	b := newBench(10)
	earlier := b.stockFrom("192.0.2.1", 'e')
	b.shown(3*time.Second, earlier)
	b.shown(3*time.Second, earlier, b.stockFrom("192.0.2.2", 'l'))
	if b.shown(rememberFor+10*time.Second, earlier); len(b.Mementos(b.now)) > 0 {
		t.Errorf("it left %s", b.Mementos(b.now))
	}
}
