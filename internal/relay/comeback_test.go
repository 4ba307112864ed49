package relay

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// pair is two relays that cannot pull from each other. Each is the other's Bus, while that is up.
type pair struct {
	here, there *bench
	busDown     bool
}

type busTo struct {
	*bench
	down *bool
}

func (b busTo) Publish(subject string, message []byte) {
	if !*b.down {
		b.Heard(b.now, subject, message)
	}
}

func newPair() *pair {
	p := &pair{here: startBench(10), there: startBench(10)}
	for i, b := range []*bench{p.here, p.there} {
		config := Config{Address: order[i], Peers: order, Rand: rand.New(rand.NewPCG(uint64(i), 1))}
		b.Relay = New(b.now, config, b, busTo{[]*bench{p.there, p.here}[i], &p.busDown})
	}
	p.here.hear(next, 100)
	p.there.hear(self, 100)
	p.here.hear(third, 100)
	p.there.hear(third, 100)
	p.shown(time.Second, nil, nil)
	return p
}

// shown has publishers send to each relay for a while, and returns whose frames each had last.
func (p *pair) shown(d time.Duration, here, there []*rival) (atHere, atThere string) {
	turn := func(b *bench, publishers []*rival) string {
		if b.hear(third, 100); publishers == nil {
			b.run(100 * ms)
			return ""
		}
		return b.shown(100*ms, publishers...)
	}
	for range d / (100 * ms) {
		atHere, atThere = turn(p.here, here), turn(p.there, there)
	}
	return atHere, atThere
}

// stockFrom is a stock encoder at an address. Its clock is that of its mark.
func (b *bench) stockFrom(host string, mark byte) *rival {
	b.lastID++
	id := b.lastID
	b.Admit(b.now, id, session.Request{Role: session.Publish, Camera: "cam", Insist: true})
	terms := session.Terms{Remote: netip.AddrPortFrom(netip.MustParseAddr(host), uint16(id)), Streams: []session.Stream{{SSRC: 1, RTX: 2}}}
	terms.Formats[media.VP8] = session.Format{Media: 96, RTX: 97}
	b.Opened(b.now, id, terms)
	return &rival{sender{id: id}, mark, true}
}

func TestWhichStockEncodersAreTakenForOneThatWasDisplaced(t *testing.T) {
	const home, away = "192.0.2.1", "192.0.2.2"
	type story struct {
		*pair
		earlier, later *rival
	}
	wait := func(s story, d time.Duration) { s.shown(d, []*rival{s.later}, nil) }
	hangsUp := func(s story) { s.there.Closed(s.there.now, s.earlier.id, session.Refusal{}); wait(s, 2*time.Second) }
	relayDies := func(s story) { s.there.Relay = newBench(10).Relay; wait(s, 5*time.Second) }
	for _, tc := range []struct {
		rule  string
		end   func(story)
		from  string
		mark  byte // 'e' has the clock of the earlier
		shown string
	}{
		{"its clock goes on, at any address", hangsUp, away, 'e', "l"},
		{"its relay died", relayDies, home, 'n', "l"},
		{"its relay drained", func(s story) {
			for s.there.Drain(s.there.now); !s.there.Drained(); {
				s.shown(100*ms, []*rival{s.later}, []*rival{s.earlier})
			}
		}, home, 'n', "l"},
		{"one that was stopped and started is new", hangsUp, home, 'n', "n"},
		{"so is one that was switched off and on", func(s story) { wait(s, 5*time.Second) }, home, 'n', "n"},
		{"and another at its address while it sends", func(story) {}, home, 'n', "n"},
		{"though the Bus is down", func(s story) {
			s.busDown = true
			for range 50 {
				s.here.shown(100*ms, s.later)
			}
		}, home, 'n', "n"},
		{"and one from elsewhere after its relay died", relayDies, away, 'n', "n"},
		{"and any, a minute after", func(s story) { relayDies(s); wait(s, time.Minute) }, home, 'n', "n"},
	} {
		s := story{pair: newPair()}
		s.earlier = s.there.stockFrom(home, 'e')
		s.shown(5*time.Second, nil, []*rival{s.earlier})
		s.later = s.here.steered('l', 0)
		s.shown(5*time.Second, []*rival{s.later}, []*rival{s.earlier})
		tc.end(s)
		again := s.here.stockFrom(tc.from, tc.mark)
		got := s.here.shown(100*ms, again, s.later)
		if tc.shown != "l" {
			got = "" // the later may have had a last frame
		}
		if got += s.here.shown(5*time.Second, again, s.later); got != tc.shown && got != tc.shown+tc.shown {
			t.Errorf("%s: %q were shown, not %q", tc.rule, got, tc.shown)
		}
		if got := s.here.shown(2*time.Second, again); got != string(tc.mark) {
			t.Errorf("%s: once the later had gone, %q were shown", tc.rule, got)
		}
	}
}

func TestRelaysThatShareOnlyTheBusShowOnePublisher(t *testing.T) {
	p := newPair()
	earlier := []*rival{p.here.steered('e', 0)}
	p.shown(5*time.Second, earlier, nil)
	later := []*rival{p.there.steered('l', 0)}
	if here, there := p.shown(2*time.Second, earlier, later); here != "" || there != "l" {
		t.Errorf("the relays show %q and %q", here, there)
	}
	if here, _ := p.shown(2*time.Second, earlier, nil); here != "e" {
		t.Errorf("once the later had gone, %q was shown", here)
	}
}

func TestTheLaterHasTheNameSoonAfterATotalCutHeals(t *testing.T) {
	p := newPair()
	earlier := []*rival{p.here.steered('e', 0)}
	p.shown(5*time.Second, earlier, nil)
	p.busDown = true
	later := []*rival{p.there.steered('l', 0)}
	p.shown(time.Minute, earlier, later)
	p.busDown = false
	if here, there := p.shown(3*time.Second, earlier, later); here != "" || there != "l" {
		t.Errorf("the relays show %q and %q", here, there)
	}
}

func TestARivalIsLookedForAsSoonAsACutHealsWithoutTheBus(t *testing.T) {
	for _, cut := range []time.Duration{100 * time.Second, 110 * time.Second} {
		b := newBench(10)
		b.mute[next], b.mute[third] = true, true
		b.run(10 * time.Second)
		later := b.steered('l', 0)
		b.shown(cut, later)
		clear(b.mute)
		clear(b.dialled)
		if b.shown(3*time.Second, later); !b.dialled[next] || !b.dialled[third] {
			t.Errorf("3 s after a cut of %v, it has asked only %v", cut, b.dialled)
		}
	}
}

// keeper is a bench whose publishers keep their Keepsakes.
type keeper struct {
	*bench
	kept []byte
}

func (k *keeper) Send(id session.ID, head, body []byte) {
	if kind, _, _ := control.Parse(head); kind == control.KindKeepsake {
		k.kept = bytes.Clone(head)
	}
	k.bench.Send(id, head, body)
}

func TestARestartedRelayLearnsOfADisplacedEncoderFromTheLaterPublisher(t *testing.T) {
	for seed := range uint64(16) {
		b := &keeper{bench: startBench(10)}
		restart := func() {
			seed, b.now = seed+100, b.now.Add(time.Second)
			b.Relay = New(b.now, Config{Address: self, Peers: order[:1], Rand: rand.New(rand.NewPCG(seed, 1))}, b, b)
			b.run(time.Second)
		}
		restart()
		earlier := b.stock('e')
		b.shown(5*time.Second, earlier)
		b.shown(5*time.Second, earlier, b.steered('l', 0))
		kept, keptAt := b.kept, b.now
		restart()
		earlier, later := b.stock('E'), b.steered('l', 6*time.Second)
		if seed%2 == 0 { // the keepsake is slow to come
			b.shown(time.Second, earlier, later)
		}
		_, body, _ := control.Parse(kept)
		keepsake, _ := decode[control.Keepsake](b.Relay, body)
		keepsake.HeldMs = b.now.Sub(keptAt).Milliseconds()
		b.Receive(b.now, b.now, later.id, control.AppendJSON(nil, control.KindKeepsake, keepsake))
		if b.shown(2*time.Second, earlier, later); b.shown(5*time.Second, earlier, later) != "l" {
			t.Errorf("on seed %d the earlier took the name", seed)
		}
	}
}

func TestAStockEncoderThatIsBehindIsAsLateInItsNextSession(t *testing.T) {
	for rule, tc := range map[string]struct {
		elsewhere, hangsUp bool
		mark               byte
		shown              string
	}{
		"on this relay":                  {false, true, 'e', ""},
		"while the last is still open":   {false, false, 'e', ""},
		"on another relay":               {true, true, 'e', ""},
		"but not one with another clock": {false, true, 'n', "n"},
	} {
		p := newPair()
		b, next := p.here, p.here
		if tc.elsewhere {
			next = p.there
		}
		film := p.film
		first := b.stockFrom("192.0.2.1", 'e')
		if film(b, first, 5*time.Second, 0) == "" {
			t.Fatalf("%s: it was not shown while it was on time", rule)
		}
		p.shown(3*time.Second, nil, nil)
		if film(b, first, 5*time.Second, 3*time.Second); tc.hangsUp {
			b.Closed(b.now, first.id, session.Refusal{})
			p.shown(5*time.Second, nil, nil)
		}
		second := next.stockFrom("192.0.2.1", tc.mark)
		if got := film(next, second, 10*time.Second, 3*time.Second); got != tc.shown {
			t.Errorf("%s: %q passed for fresh, not %q", rule, got, tc.shown)
		}
		if film(next, second, 5*time.Second, 0) == "" {
			t.Errorf("%s: it was not shown once it had caught up", rule)
		}
	}
}

func TestAKeepsakeDoesNotGiveTheNameBackToTheEarlierPublisherThatBringsIt(t *testing.T) {
	for seed := range uint64(8) {
		b := &keeper{bench: startBench(10)}
		restart := func() {
			seed, b.now = seed+100, b.now.Add(time.Second)
			b.Relay = New(b.now, Config{Address: self, Peers: order[:1], Rand: rand.New(rand.NewPCG(seed, 1))}, b, b)
			b.run(time.Second)
		}
		restart()
		earlier := b.steered('e', 0)
		b.shown(5*time.Second, earlier)
		b.shown(15*time.Second, earlier, b.stock('l'))
		kept, keptAt := b.kept, b.now
		restart()
		earlier, later := b.steered('e', 22*time.Second), b.stock('l') // whose clock goes on
		b.shown(time.Second, earlier, later)
		_, body, _ := control.Parse(kept)
		keepsake, _ := decode[control.Keepsake](b.Relay, body)
		keepsake.HeldMs = b.now.Sub(keptAt).Milliseconds()
		b.Receive(b.now, b.now, earlier.id, control.AppendJSON(nil, control.KindKeepsake, keepsake))
		b.run(ms) // before the encoder's next packet
		if b.shown(3*time.Second, earlier, later); b.shown(5*time.Second, earlier, later) != "l" {
			t.Errorf("on seed %d the earlier took the name", seed)
		}
	}
}
