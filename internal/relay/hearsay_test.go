package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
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

// lateBus delays every word alike.
type lateBus struct {
	*bench
	delay time.Duration
	queue []lateWord
}

type lateWord struct {
	due     units.Instant
	subject string
	message []byte
}

func (b *lateBus) Publish(subject string, message []byte) {
	b.queue = append(b.queue, lateWord{b.now.Add(b.delay), subject, message})
}

func (b *lateBus) deliver() {
	for ; len(b.queue) > 0 && b.queue[0].due <= b.now; b.queue = b.queue[1:] {
		b.Heard(b.now, b.queue[0].subject, b.queue[0].message)
	}
}

// Each seems to the other's relay to have begun last, and if both yielded their runs would decide.
func TestWordThatIsEvenlyDelayedSwapsNoPublishers(t *testing.T) {
	for i := range 20 {
		marks, delay := [...]string{"el", "le"}[i%2], time.Duration(1+i/2)*200*ms
		p := newPair()
		buses := []*lateBus{{bench: p.there, delay: delay}, {bench: p.here, delay: delay}}
		for i, b := range []*bench{p.here, p.there} {
			b.Relay = New(b.now, Config{Address: order[i], Peers: order, Rand: rand.New(rand.NewPCG(uint64(i), 1))}, b, buses[i])
		}
		shown := func(d time.Duration, here, there []*rival) (atHere, atThere string) {
			for range d / (100 * ms) {
				buses[0].deliver()
				buses[1].deliver()
				atHere, atThere = p.shown(100*ms, here, there)
			}
			return atHere, atThere
		}
		shown(3*time.Second, nil, nil)
		earlier := []*rival{p.here.steered(marks[0], 0)}
		shown(500*ms, earlier, nil)
		if here, there := shown(15*time.Second, earlier, []*rival{p.there.steered(marks[1], 0)}); here != "" || there != marks[1:] {
			t.Errorf("with a delay of %v, %c is the later, and the relays show %q and %q", delay, marks[1], here, there)
		}
	}
}
