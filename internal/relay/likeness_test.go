package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// What a stock encoder sends besides video.
var notVideo = map[string][]byte{
	"sound":   append(wire.Header{PayloadType: 111, SSRC: 9}.Append(nil, session.Extensions{}), 1, 2, 3),
	"padding": wire.Header{PayloadType: 97, SSRC: 2}.Append(nil, session.Extensions{}),
}

func TestADisplacedEncoderIsKnownAgainWhateverItSendsFirst(t *testing.T) {
	for kind, packet := range notVideo {
		for seed := range uint64(8) { // of two that yield to each other, chance decides
			b := newBench(10)
			b.config.Rand = rand.New(rand.NewPCG(seed, 1))
			earlier := b.stock('e')
			b.shown(5*time.Second, earlier)
			later := b.stock('l')
			b.shown(5*time.Second, earlier, later)
			b.Closed(b.now, earlier.id, session.Refusal{})
			earlier = b.stock('e')
			b.Receive(b.now, b.now, earlier.id, packet)
			if got := b.shown(5*time.Second, later, earlier); got != "l" {
				t.Errorf("%s, seed %d: %q were shown", kind, seed, got)
			}
		}
	}
}

func TestAnEncoderWhoseVideoHasStoppedDoesNotKeepTheName(t *testing.T) {
	for kind, packet := range notVideo {
		b := newBench(10)
		earlier := b.stock('e')
		b.shown(5*time.Second, earlier)
		later := b.stock('l')
		b.shown(5*time.Second, earlier, later)
		var got string
		for range 20 {
			b.Receive(b.now, b.now, later.id, packet)
			got = b.shown(100*ms, earlier)
		}
		if got != "e" {
			t.Errorf("after 2 s of nothing but %s from the later, %q was shown", kind, got)
		}
	}
}

// A drone is lost, another is sent up in its place, and the first is found again.
func TestAnEncoderThatWasAwayForTheTakeoverIsKnownAgain(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		for mark, want := range map[byte]string{'e': "l", 'n': "n"} { // with its old clock, or restarted
			b := newBench(10)
			earlier := b.stock('e')
			if b.shown(5*time.Second, earlier); hangsUp {
				b.Closed(b.now, earlier.id, session.Refusal{})
			}
			b.run(5 * time.Second)
			later := b.steered('l', 0)
			b.shown(5*time.Second, later)
			if got := b.shown(5*time.Second, b.stock(mark), later); got != want {
				t.Errorf("hanging up %v: %q were shown, not %q", hangsUp, got, want)
			}
		}
	}
}

// Encoders that stamp their frames by the time of day all have one clock.
func TestAnotherEncoderOnTheClockOfOneThatStillSendsIsNew(t *testing.T) {
	b := newBench(10)
	earlier := b.stockFrom("192.0.2.1", 'e')
	b.shown(5*time.Second, earlier)
	later := b.steered('l', 0)
	b.shown(5*time.Second, earlier, later)
	latest := b.stockFrom("192.0.2.2", 'e')
	if b.shown(5*time.Second, latest, earlier, later); b.cameras["cam"].publisher().id != latest.id {
		t.Error("the latest does not have the name")
	}
}

// It takes its old session's age, and must not lose the name to that.
func TestAnEncoderThatRedialsAtOnceIsShownAtOnce(t *testing.T) {
	for seed := range uint64(8) {
		b := newBench(10)
		b.config.Rand = rand.New(rand.NewPCG(seed, 1))
		old := b.stock('e')
		b.shown(5*time.Second, old)
		b.Closed(b.now, old.id, session.Refusal{})
		if got := b.shown(500*ms, b.stock('e')); got != "e" {
			t.Errorf("seed %d: %q was shown", seed, got)
		}
	}
}
