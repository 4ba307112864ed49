package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// pulling is shown, for relays whose pulls get through. Those carry word of publishers, and no video.
func (p *pair) pulling(d time.Duration, here, there []*rival) (atHere, atThere string) {
	for range d / (100 * ms) {
		atHere, atThere = p.shown(100*ms, here, there)
		p.here.askOf(p.there)
		p.there.askOf(p.here)
	}
	return atHere, atThere
}

// askOf carries one Need and one Supply, if the relay has dialled the other.
func (b *bench) askOf(far *bench) {
	c := b.cameras["cam"]
	if c == nil {
		return
	}
	for _, u := range c.upstreams {
		if u.relay != far.config.Address {
			continue
		}
		if u.ingest == nil {
			b.Opened(b.now, u.id, session.Terms{})
			continue
		}
		id, _ := far.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true})
		far.Receive(far.now, far.now, id, control.AppendJSON(nil, control.KindNeed, control.Need{From: b.config.Address, Contender: c.word}))
		supply := control.Supply{Contender: far.cameras["cam"].answer(far.now, c.word)}
		far.Closed(far.now, id, session.Refusal{})
		b.Receive(b.now, b.now, u.id, control.AppendJSON(nil, control.KindSupply, supply))
	}
}

func TestATwinThatBeginsWithoutTheBusIsFoundOutOverAPull(t *testing.T) {
	for seed := range uint64(24) {
		p := newPair()
		p.here.config.Rand = rand.New(rand.NewPCG(seed, 3))
		first := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
		p.shown(5*time.Second, nil, first)
		p.busDown = true
		p.pulling(time.Duration(seed%6)*9*time.Second, nil, first)
		twin := []*rival{p.here.stockFrom("192.0.2.1", 'e')}
		p.pulling(time.Duration(1+seed%4*2)*time.Second, nil, first)
		p.pulling(1500*ms, twin, first)
		for i := range 100 {
			p.busDown = i < 50
			if here, there := p.pulling(100*ms, twin, first); here != "e" || there != "" {
				t.Fatalf("seed %d, step %d: the twin's relay shows %q, and the first's %q", seed, i, here, there)
			}
		}
	}
}

func TestATwinIsFoundOutOnceACutHeals(t *testing.T) {
	for seed := range uint64(8) {
		p := newPair()
		p.here.config.Rand = rand.New(rand.NewPCG(seed, 3))
		first := []*rival{p.there.stockFrom("192.0.2.1", 'e')}
		p.shown(5*time.Second, nil, first)
		p.busDown = true
		twin := []*rival{p.here.stockFrom("192.0.2.1", 'e')}
		p.shown(time.Second, nil, first)
		p.shown(20*time.Second, twin, first)
		p.busDown = false
		if here, there := p.pulling(3*time.Second, twin, first); here != "e" || there != "" {
			t.Errorf("seed %d: the twin's relay shows %q, and the first's %q", seed, here, there)
		}
	}
}

func TestAnEncoderThatMovesDoesNotYieldToItsOldSession(t *testing.T) {
	for seed := range uint64(8) {
		p := newPair()
		p.here.config.Rand = rand.New(rand.NewPCG(seed, 3))
		p.shown(5*time.Second, nil, []*rival{p.there.stockFrom("192.0.2.1", 'e')})
		p.busDown = true
		moved := []*rival{p.here.stockFrom("192.0.2.1", 'e')}
		p.pulling(200*ms, moved, nil) // as any new session needs
		for i := range 30 {
			if here, _ := p.pulling(100*ms, moved, nil); here != "e" {
				t.Fatalf("seed %d, step %d: %q was shown", seed, i, here)
			}
		}
	}
}

// Its old relay still counts it as sending, for a moment.
func TestAnEncoderThatMovesWithoutTheBusIsNoTwin(t *testing.T) {
	p := newPair()
	p.shown(5*time.Second, nil, []*rival{p.there.stockFrom("192.0.2.1", 'e')})
	p.busDown = true
	both := []*rival{p.here.steered('l', 0), p.here.stockFrom("192.0.2.1", 'e')}
	for range 100 {
		if here, _ := p.pulling(100*ms, both, nil); here != "l" {
			t.Fatalf("%q were shown", here)
		}
	}
}
