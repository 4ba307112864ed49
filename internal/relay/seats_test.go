package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Reports alone prolong a lease, so a viewer could once sit out the loss of its seat and watch on.
func TestWhoeverIsSentVideoHasASeatAndIsListed(t *testing.T) {
	b := newBench(1)
	id, _ := b.offer(newcomer)
	b.Receive(b.now, b.now, id, control.Ping{Sent: 1, Epoch: 1, Echo: control.StampAt(b.now), Lease: time.Minute}.Append(nil))
	for range 100 {
		if b.run(50 * ms); b.Load().Viewers == 0 && b.pongs[id].Why != control.NoLease {
			t.Fatal("its seat is gone, and its lease runs on")
		}
	}
	if b.ping(id, 1, b.now).Why == control.NoLease || b.Load().Viewers != 1 {
		t.Errorf("it came back, is told %v, and the relay counts %d viewers", b.pongs[id].Why, b.Load().Viewers)
	}
	b.run(unseatAfter)
	b.offer(newcomer)
	if b.ping(id, 1, b.now); !b.closed[id] {
		t.Error("it came back to a full relay, and was not turned away")
	}
}

// Once it has lost its seat it is in no other figure.
func TestAViewerThatFallsSilentIsCounted(t *testing.T) {
	b := newBench(2)
	silent, _ := b.offer(newcomer)
	leaving, _ := b.offer(newcomer)
	b.ping(silent, 1, b.now)
	b.ping(leaving, 1, b.now)
	b.run(50 * ms)
	b.Closed(b.now, leaving, session.Refusal{})
	if b.run(2 * unseatAfter); b.Snapshot(b.now).Counts.Silenced != 1 {
		t.Errorf("the counts are %+v", b.Snapshot(b.now).Counts)
	}
}

// A WebSocket is reset when its lease lapses, long before its seat would go.
func TestAViewerWhoseSessionEndsInSilenceIsCounted(t *testing.T) {
	b := newBench(1)
	id, _ := b.offer(newcomer)
	b.ping(id, 1, b.now)
	b.run(600 * ms)
	if b.Closed(b.now, id, session.Refusal{}); b.Snapshot(b.now).Counts.Silenced != 1 {
		t.Errorf("the counts are %+v", b.Snapshot(b.now).Counts)
	}
}

func TestWithoutTheBusAFullRelayNamesTheOthers(t *testing.T) {
	b := newBench(1)
	b.run(10 * time.Second)
	b.offer(newcomer)
	named := map[session.Address]bool{}
	for range 10 {
		_, refusal := b.offer(insister)
		named[refusal.Relay] = true
	}
	if !named[next] || !named[third] {
		t.Errorf("it named %v", named)
	}
}

func TestLoopsKeepSeatsForAnyOneNeighbourBetweenThem(t *testing.T) {
	a := newBench(3)
	b := a.anotherLoop()
	for i, step := range []struct {
		on      *bench
		primary session.Address
		kept    bool
		room    int
	}{
		{a, next, true, 2}, {a, next, true, 1}, {b, third, true, 1}, {b, third, true, 1},
		{b, next, true, 0}, {a, next, false, 0}, {a, third, true, 0}, {b, third, false, 0},
	} {
		if _, kept := step.on.standBy(step.primary); kept != step.kept || a.room() != step.room || b.room() != step.room {
			t.Fatalf("standby %d: kept is %v, and the loops have room for %d and %d", i, kept, a.room(), b.room())
		}
	}
}
