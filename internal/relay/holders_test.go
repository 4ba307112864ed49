package relay

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

var office, otherOffice, ada = session.Holder{ID: "office", Unlimited: true}, session.Holder{ID: "other", Unlimited: true}, session.Holder{ID: "ada"}

func by(token session.Holder, request session.Request) session.Request {
	request.Holder = token
	return request
}

// offerUntilRefused returns the sessions that were opened.
func (b *bench) offerUntilRefused(request session.Request) (opened []session.ID) {
	b.hear(third, 100, cluster.Claim{Camera: "cam"})
	for id, _ := b.offer(request); id != 0; id, _ = b.offer(request) {
		opened = append(opened, id)
	}
	b.run(0)
	return opened
}

func TestWhoIsGivenASeatThatATokenHasBorrowed(t *testing.T) {
	standby := insister
	standby.Purpose = session.Standby
	for _, tc := range []struct {
		rule       string
		filler     session.Holder
		request    session.Request
		peerIsFree bool
		seated     bool
	}{
		{"another token's player", office, by(ada, plainInsister), false, true},
		{"and its viewer", office, by(ada, insister), false, true},
		{"though that has no limit either", office, by(otherOffice, insister), false, true},
		{"but not one that can be sent to a free seat", office, by(ada, insister), true, false},
		{"nor a standby", office, by(ada, standby), false, false},
		{"nor the borrower's own", office, by(office, plainInsister), false, false},
		{"a token with a limit has borrowed nothing", ada, by(office, plainInsister), false, false},
	} {
		b := newBench(8)
		held := b.offerUntilRefused(by(tc.filler, plainInsister))
		if tc.peerIsFree {
			beat, _ := json.Marshal(Load{Address: next, Ready: true, Capacity: 8})
			b.Heard(b.now, cluster.Subject, beat)
		}
		id, no := b.offer(tc.request)
		b.ping(id, 1, b.now)
		b.run(0)
		if len(held) != 8 || (id != 0 && !b.closed[id]) != tc.seated || b.closed[held[7]] != tc.seated || b.closed[held[6]] || b.Load().Viewers != 8 {
			t.Errorf("%s: after %d it got %+v; %v were closed, and %d seats are taken", tc.rule, len(held), no, b.closed, b.Load().Viewers)
		}
	}
}

func TestAStandbyGetsThePromisedSeatThatATokenHasBorrowed(t *testing.T) {
	b := newBench(8)
	standby, _ := b.standBy(next)
	b.offerUntilRefused(by(office, plainInsister))
	b.ping(standby, 1, b.now)
	if b.run(0); b.closed[standby] || len(b.closed) != 1 || b.Load().Viewers != 8 {
		t.Errorf("the standby is %d; %v were closed, and %d seats are taken", standby, b.closed, b.Load().Viewers)
	}
}

func TestNobodyIsUnseatedForOneWhoIsSentNoVideo(t *testing.T) {
	typo := insister
	typo.Camera = "cma"
	for _, cores := range []int{0, 1} {
		b := newBench(8 + 10_000*cores)
		b.config.Cores = cores
		b.Worked(b.now, session.Work{})
		held := b.offerUntilRefused(by(office, plainInsister))
		b.abandon(3)
		id, _ := b.offer(by(ada, typo))
		b.ping(id, 1, b.now)
		if b.run(0); len(b.closed) > 0 {
			t.Errorf("of %d, %d were closed", len(held), len(b.closed))
		}
	}
}

func TestAReservationGivesWayBeforeABorrower(t *testing.T) {
	b := newBench(8)
	b.abandon(1)
	b.offerUntilRefused(by(office, plainInsister))
	id, no := b.offer(by(ada, plainInsister))
	if b.run(0); id == 0 || len(b.closed) > 0 {
		t.Errorf("the eighth viewer got %+v, and %v were closed", no, b.closed)
	}
}

func TestTwoTokensWithNoLimitDoNotKeepUnseatingEachOther(t *testing.T) {
	for capacity, want := range map[int]int{1: 0, 8: 4, 9: 4, 200: ownShare} {
		b := newBench(capacity)
		b.offerUntilRefused(by(office, plainInsister))
		second, again := b.offerUntilRefused(by(otherOffice, plainInsister)), b.offerUntilRefused(by(office, plainInsister))
		if len(second) != want || len(again) != 0 {
			t.Errorf("of %d seats the second took %d, want %d; the first then took %d back", capacity, len(second), want, len(again))
		}
		for id := range b.parties {
			b.Closed(b.now, id, session.Refusal{})
		}
		if h := b.holders; len(h.byToken)+len(h.bySession)+len(h.handshaking)+len(h.borrowers) > 0 {
			t.Errorf("all have left, and the books have %+v", h)
		}
	}
}

func TestATokenThatHasBorrowedAllTheCPUGivesWay(t *testing.T) {
	b := newBench(10_000)
	b.config.Cores = 1
	b.Worked(b.now, session.Work{})
	held := b.offerUntilRefused(by(office, plainInsister))
	id, no := b.offer(by(ada, plainInsister))
	if b.run(0); b.free() == 0 || id == 0 || b.Load().Viewers != len(held) {
		t.Errorf("after %d, another token got %+v, and %d seats are taken", len(held), no, b.Load().Viewers)
	}
}

func TestRenewedSeatsAreBorrowedByTheNewToken(t *testing.T) {
	b := newBench(8)
	for _, id := range b.offerUntilRefused(by(ada, plainInsister)) {
		b.Renewed(id, office)
	}
	if got := b.offerUntilRefused(by(ada, plainInsister)); len(got) != 4 {
		t.Errorf("%d were given back", len(got))
	}
}

func TestATokenWithNoLimitLeavesSessionsForCamerasPeersAndOtherViewers(t *testing.T) {
	b := newBench(8)
	held := b.offerUntilRefused(by(office, insister))
	b.offerUntilRefused(by(otherOffice, insister))
	for _, request := range []session.Request{by(ada, encoder), puller, by(ada, insister)} {
		if id, no := b.offer(request); id == 0 || len(held) < 3000 {
			t.Errorf("after %d, %+v got %+v", len(held), request, no)
		}
	}
}

func TestATokenWithNoLimitLeavesHandshakesForOthers(t *testing.T) {
	b, begun := newBench(8), 0
	for i := range 2 * session.MaxHandshakes {
		if b.lastID++; b.Admit(b.now, b.lastID, by([]session.Holder{office, otherOffice}[i%2], insister)) == nil {
			begun++
		}
	}
	if id, no := b.offer(by(ada, encoder)); id == 0 || begun != session.MaxHandshakes*3/4 {
		t.Errorf("two tokens began %d, and a camera then got %+v", begun, no)
	}
}

func TestTheReportsOfATokenWithNoLimitCostLittleMoreThanAnOrdinaryOnes(t *testing.T) {
	const seconds, seats = 4, 300
	b := newBench(seats)
	held := b.offerUntilRefused(by(office, plainInsister))
	usual, read := control.Ping{Sent: 1}.Append(nil), int64(0)
	for tick := range seconds * 500 {
		b.now = b.now.Add(2 * time.Millisecond)
		for _, id := range held[1:] {
			if b.parties[id].(metered).takes(b.now, allLost) {
				read += price(allLost)
			}
		}
		if tick%5 == 0 && !b.parties[held[0]].(metered).takes(b.now, usual) {
			t.Fatal("one of its viewers that sends a hundred messages a second was not read")
		}
	}
	if ordinary := ownShare * (feedbackLimit.Burst + seconds*feedbackLimit.PerSecond); read < ordinary || read > ordinary*5/4 {
		t.Errorf("they cost %.1f times as much", float64(read)/float64(ordinary))
	}
}

func TestAViewerThatCannotReachAFreeSeatIsGivenALentOne(t *testing.T) {
	b := newBench(8)
	b.offerUntilRefused(by(office, plainInsister))
	beat, _ := json.Marshal(Load{Address: next, Ready: true, Capacity: 8})
	for range 6 {
		b.hear(third, 100, cluster.Claim{Camera: "cam"})
		b.Heard(b.now, cluster.Subject, beat)
		if id, no := b.offer(by(ada, insister)); id != 0 {
			return
		} else if no.Relay == "" {
			t.Fatalf("it is told of no other relay: %+v", no)
		}
		b.run(500 * ms)
	}
	t.Error("it is still referred after 3 s")
}

func TestViewersThatShareATokenAreEachSentToTheFreeSeat(t *testing.T) {
	b, request := newBench(8), by(ada, insister)
	b.offerUntilRefused(by(office, plainInsister))
	beat, _ := json.Marshal(Load{Address: next, Ready: true, Capacity: 8})
	for i := range 2 * session.MaxHandshakes {
		b.hear(third, 100, cluster.Claim{Camera: "cam"})
		b.Heard(b.now, cluster.Subject, beat)
		request.Viewing = strconv.Itoa(i)
		if id, _ := b.offer(request); id != 0 || len(b.holders.referred) > session.MaxHandshakes+1 {
			t.Fatalf("viewer %d got session %d, and %d are remembered", i, id, len(b.holders.referred))
		}
		b.run(ms)
	}
}
