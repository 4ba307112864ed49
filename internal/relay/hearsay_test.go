package relay

import (
	"math/rand/v2"
	"testing"
	"time"
)

// slowBus holds what is published while it is stalled.
type slowBus struct {
	*bench
	stalled bool
	held    []func()
}

func (b *slowBus) Publish(subject string, message []byte) {
	if deliver := func() { b.Heard(b.now, subject, message) }; b.stalled {
		b.held = append(b.held, deliver)
	} else {
		deliver()
	}
}

func (b *slowBus) resume() {
	held := b.held
	b.held, b.stalled = nil, false
	for _, deliver := range held {
		deliver()
		b.Advance(b.now)
	}
}

// Word that has waited makes a publisher seem to have begun that much later.
func TestWordThatWasHeldUpSwapsNoPublishers(t *testing.T) {
	for _, marks := range []string{"el", "le"} { // the higher run wins a tie
		p := newPair()
		buses := []*slowBus{{bench: p.there}, {bench: p.here}}
		for i, b := range []*bench{p.here, p.there} {
			b.Relay = New(b.now, Config{Address: order[i], Peers: order, Rand: rand.New(rand.NewPCG(uint64(i), 1))}, b, buses[i])
		}
		p.shown(time.Second, nil, nil)
		earlier := []*rival{p.here.steered(marks[0], 0)}
		p.shown(2*time.Second, earlier, nil)
		later := []*rival{p.there.steered(marks[1], 0)}
		p.shown(300*ms, earlier, later)
		buses[0].stalled, buses[1].stalled = true, true
		p.shown(4*time.Second, earlier, later)
		buses[0].resume()
		buses[1].resume()
		if here, there := p.shown(3*time.Second, earlier, later); here != "" || there != marks[1:] {
			t.Errorf("%c is the later, and the relays show %q and %q", marks[1], here, there)
		}
	}
}
