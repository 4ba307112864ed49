package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

var plainInsister = session.Request{Role: session.Watch, Camera: "cam", Insist: true}

// abandon makes offers whose handshakes never come, and returns those that were accepted.
func (b *bench) abandon(n int) (accepted []session.ID) {
	b.hear(third, 100, cluster.Claim{Camera: "cam"})
	for range n {
		if b.lastID++; b.Admit(b.now, b.lastID, plainInsister) == nil {
			accepted = append(accepted, b.lastID)
		}
	}
	return accepted
}

func TestAStandbyTakesItsSeatFromAnOfferThatHasNotOpened(t *testing.T) {
	b := newBench(1)
	standby, _ := b.standBy(next)
	slow := b.abandon(3)
	if b.ping(standby, 1, b.now); len(slow) != 1 || b.closed[standby] {
		t.Fatalf("%d offers were accepted, and the standby was turned away: %v", len(slow), b.closed[standby])
	}
	if b.Opened(b.now, slow[0], session.Terms{}); !b.closed[slow[0]] || b.Load().Viewers != 1 {
		t.Errorf("the offer opened after all, and the relay has %d viewers on one seat", b.Load().Viewers)
	}
}

func TestAnOfferThatIsNotOverdueKeepsItsSeatFromNewcomers(t *testing.T) {
	b := newBench(1)
	b.abandon(1)
	b.run(offerOverdue - ms)
	if _, no := b.offer(insister); no.Reason != session.Busy {
		t.Errorf("a newcomer got %+v", no)
	}
}

func TestAStreamOfAbandonedOffersKeepsNobodyOut(t *testing.T) {
	b := newBench(4)
	var waiting [][]session.ID
	for second := range 60 {
		if waiting = append(waiting, b.abandon(10)); second >= 10 {
			for _, id := range waiting[second-10] {
				b.Closed(b.now, id, session.Refusal{Reason: session.Unreachable})
			}
		}
		if second >= 2 {
			standby, kept := b.standBy(next)
			player, no := b.offer(plainInsister)
			if !kept || player == 0 || b.Load().Viewers != 1 {
				t.Fatalf("after %d s: standby kept %v, a plain player got %+v, and %d seats are taken", second, kept, no, b.Load().Viewers)
			}
			b.Closed(b.now, standby, session.Refusal{})
			b.Closed(b.now, player, session.Refusal{})
		}
		b.run(time.Second)
	}
	if b.run(distrustFor); len(b.abandon(10)) != 4 {
		t.Error("offers reserve no seat, long after the last was abandoned")
	}
}
