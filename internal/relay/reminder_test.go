package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// restartThere gives the far relay a new process, after some seconds without one.
func (p *pair) restartThere(seed uint64) {
	p.there.Relay = newBench(10).Relay
	p.here.run(3 * time.Second)
	p.there.now = p.here.now
	config := Config{Address: next, Peers: order, Rand: rand.New(rand.NewPCG(seed, 7))}
	p.there.Relay = New(p.there.now, config, p.there, busTo{p.here, &p.busDown})
	p.there.hear(self, 100)
	p.shown(100*ms, nil, nil)
}

// twoStock has two stock encoders, the earlier at home, publish to the far relay.
func (p *pair) twoStock() {
	both := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
	p.shown(5*time.Second, nil, both)
	p.shown(5*time.Second, nil, append(both, p.there.stockFrom("192.0.2.2", 'l')))
}

// No steered publisher is there to bring a keepsake.
func TestARestartedRelayIsRemindedOfTheOrderOfTwoStockEncoders(t *testing.T) {
	for seed := range uint64(32) {
		drains, busIsLate, laterIsFirst, newClock := seed&1 != 0, seed&2 != 0, seed&4 != 0, seed&8 != 0
		p := newPair()
		p.twoStock()
		if drains {
			p.there.Drain(p.there.now)
			p.there.dropEncoders(p.there.now)
		}
		p.restartThere(seed)
		p.busDown = busIsLate
		mark := byte('e')
		if newClock {
			mark = 'E'
		}
		var both []*rival
		for _, later := range []bool{laterIsFirst, !laterIsFirst} {
			if later {
				both = append(both, p.there.stockFrom("192.0.2.2", 'l'))
			} else {
				both = append(both, p.there.stockFrom("192.0.2.1", mark))
			}
			if _, got := p.shown(400*ms, nil, both); laterIsFirst && !busIsLate && got != "l" {
				t.Errorf("seed %d: %q was shown at once", seed, got)
			}
		}
		p.busDown = false
		p.shown(2500*ms, nil, both)
		if got := p.there.shown(5*time.Second, both...); got != "l" {
			t.Errorf("seed %d: %q were shown", seed, got)
		}
	}
}

func TestAnEncoderWhoseRelayDiedBeforeTheTakeoverIsKnownAgain(t *testing.T) {
	for mark, want := range map[byte]string{'e': "l", 'n': "n"} { // with its old clock, or restarted
		p := newPair()
		p.shown(25*time.Second, nil, []*rival{p.there.stockFrom("192.0.2.1", 'e')})
		p.there.Relay = newBench(10).Relay
		later := p.here.steered('l', 0)
		p.here.shown(5*time.Second, later)
		if got := p.here.shown(5*time.Second, p.here.stockFrom("192.0.2.1", mark), later); got != want {
			t.Errorf("%q were shown, not %q", got, want)
		}
	}
}

// The two stamp their frames by the time of day, and are behind one address.
func TestATwinOfAnEncoderThatHasTheNameAndStillSendsIsNew(t *testing.T) {
	for _, oneRelay := range []bool{false, true} {
		p := newPair()
		first := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
		p.shown(7*time.Second, nil, first)
		b := p.here
		if oneRelay {
			b = p.there
		}
		twin := b.stockFrom("192.0.2.1", 'e')
		b.shown(100*ms, twin)
		if s := b.parties[twin.id].(*source); s.first != s.run {
			t.Errorf("on one relay %v: it was taken for the first", oneRelay)
		}
	}
}

// twinIsNew has such a twin begin on b, and send its first video some time after its offer.
func (p *pair) twinIsNew(b *bench, first []*rival, after time.Duration) bool {
	twin := b.stockFrom("192.0.2.1", 'e')
	p.shown(after, nil, first)
	b.shown(time.Second, twin)
	s := b.parties[twin.id].(*source)
	return s.first == s.run && !s.barred
}

func TestATwinThatIsSlowToSendIsNew(t *testing.T) {
	for after := time.Second; after <= 8*time.Second; after += time.Second {
		for _, oneRelay := range []bool{false, true} {
			p := newPair()
			first := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
			b := p.here
			if oneRelay {
				b = p.there
			}
			if p.shown(5*time.Second, nil, first); !p.twinIsNew(b, first, after) {
				t.Errorf("on one relay %v, after %v: it was taken for the first", oneRelay, after)
			}
		}
	}
}

// Only a pull can tell its relay that the first is still sending.
func TestATwinThatBeginsJustAfterTheBusHasFailedIsNew(t *testing.T) {
	p := newPair()
	first := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
	p.shown(5*time.Second, nil, first)
	p.busDown = true
	twin := p.here.stockFrom("192.0.2.1", 'e')
	p.pulling(time.Second, nil, first)
	p.pulling(time.Second, []*rival{twin}, first)
	if s := p.here.parties[twin.id].(*source); s.first != s.run || s.barred {
		t.Error("it was taken for the first")
	}
}

// The encoder that dials here is either the first, which has lost its own relay, or a twin of it, beside which the first sends on.
// The bench gives both the same address, clock and frames at the same times, and the cut lets nothing else through.
func TestBehindATotalCutATwinIsTheSameAsAnEncoderThatHasDialledAgain(t *testing.T) {
	var stories [2]string
	for twin := range stories {
		p := newPair()
		first := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
		p.shown(5*time.Second, nil, first)
		if listed := p.here.list().List(anyCamera); len(listed) != 1 || listed[0].ContestedUnknown {
			t.Fatalf("before the cut the list is %+v", listed)
		}
		p.busDown = true
		if twin == 0 {
			first = nil
		}
		dialled := []*rival{p.here.stockFrom("192.0.2.1", 'e')}
		for range 50 {
			shown, _ := p.shown(100*ms, dialled, first)
			stories[twin] += fmt.Sprintln(shown, p.here.named(), p.here.Catalogue(p.here.now).List(anyCamera), p.here.Snapshot(p.here.now).Counts)
		}
		listed := p.here.list().List(anyCamera)
		if len(listed) != 1 || listed[0].Contested || !listed[0].ContestedUnknown {
			t.Errorf("twin %d: in the cut the list is %+v", twin, listed)
		}
		if shown, _ := p.shown(time.Second, dialled, first); shown != "e" {
			t.Errorf("twin %d: %q is shown", twin, shown)
		}
	}
	if stories[0] != stories[1] {
		t.Errorf("the relay could tell\n%s\nfrom\n%s", stories[0], stories[1])
	}
}

func TestAnEncoderThatGivesUpAPausedRelayStaysDisplaced(t *testing.T) {
	for rule, tc := range map[string]struct {
		woken func(b *bench, earlier, later *rival)
		want  string
	}{
		"nothing of its session waited": {func(*bench, *rival, *rival) {}, "l"},
		"some video did":                {func(b *bench, e, l *rival) { b.shown(100*ms, e, l) }, "l"},
		"and its goodbye": {func(b *bench, e, l *rival) {
			b.shown(100*ms, e, l)
			b.Closed(b.now, e.id, session.Refusal{})
		}, "l"},
		"one that outlasts the pause and is then restarted is new": {func(b *bench, e, l *rival) {
			b.shown(3*time.Second, e, l)
			b.Closed(b.now, e.id, session.Refusal{})
		}, "n"},
	} {
		b := newBench(10)
		earlier := b.stock('e')
		b.shown(5*time.Second, earlier)
		later := b.steered('l', 0)
		b.shown(5*time.Second, earlier, later)
		b.now = b.now.Add(8 * time.Second)
		b.run(ms)
		tc.woken(b, earlier, later)
		b.shown(300*ms, later)
		if got := b.shown(5*time.Second, b.stock('n'), later); got != tc.want {
			t.Errorf("%s: %q were shown, not %q", rule, got, tc.want)
		}
	}
}
