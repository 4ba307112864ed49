package relay

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// newRefuge returns a relay with one seat, which the loss of another region would crowd.
func newRefuge() *bench {
	b := newBench(1)
	b.config.Zone, b.refuges.crowded = "us/a", true
	return b
}

func TestARefugeRefusesAtTheOfferOnceItsSeatsAreHeld(t *testing.T) {
	b := newRefuge()
	b.lastID++
	if no := b.Admit(b.now, b.lastID, insister); no != nil {
		t.Fatal(no)
	}
	if _, no := b.offer(insister); no.Reason != session.Busy {
		t.Errorf("while the first is in its handshake, the second got %+v", no)
	}
}

func TestASeatIsHeldOnlyBrieflyForAViewerWhoDoesNotAskForIt(t *testing.T) {
	for asks, want := range map[bool]int{false: 0, true: 1} {
		b := newRefuge()
		id, _ := b.offer(insister)
		if asks {
			b.ping(id, 1, b.now)
		}
		b.run(heldFor + ms)
		if got := b.Load().Viewers; got != want || b.closed[id] {
			t.Errorf("if it asks (%v), %d seats are taken, and it is closed: %v", asks, got, b.closed[id])
		}
	}
}
