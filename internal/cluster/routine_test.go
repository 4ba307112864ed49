package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// unanswered is a relay of a large cluster that hears only one peer. Every Question and dial of its fails after Patience.
type unanswered struct {
	*member
	open     []Question
	asked    map[Topic]map[session.Address]int
	dialling map[session.Address]units.Instant
	dialled  map[session.Address]int
}

func newUnanswered(peers int) *unanswered {
	var seeds []session.Address
	for i := range peers {
		seeds = append(seeds, session.Address(fmt.Sprint("silent-", i)))
	}
	u := &unanswered{
		member:   newWorld("heard").join("a", seeds...),
		asked:    map[Topic]map[session.Address]int{AboutAddress: {}, AboutDelays: {}, AboutMembers: {}, AboutCameras: {}},
		dialling: map[session.Address]units.Instant{}, dialled: map[session.Address]int{},
	}
	u.joining = true
	u.config.Ask = func(q Question) {
		u.open = append(u.open, q)
		u.asked[q.Topic][q.Peer]++
	}
	return u
}

// run returns how many Questions and dials there were in a second.
func (u *unanswered) run(d time.Duration) (perSecond float64) {
	const step = 50 * time.Millisecond
	w, ended := u.world, 0
	for range d / step {
		w.run(step)
		for ; len(u.open) > 0 && w.now.Sub(u.open[0].asked) >= Patience; ended++ {
			u.Answered(w.now, Answer{Question: u.open[0]})
			u.open = u.open[1:]
		}
		for relay, at := range u.dialling {
			if w.now.Sub(at) >= Patience {
				u.Ended(w.now, relay)
				delete(u.dialling, relay)
				ended++
			}
		}
		u.Probe(w.now, func(relay session.Address) {
			if u.Need(w.now, relay); u.dialling[relay] == 0 {
				u.Dialled(w.now, relay)
				u.dialling[relay] = w.now
				u.dialled[relay]++
			}
		})
		u.AuditDelays(w.now, func(relay session.Address) bool { return !u.Current(w.now, relay) })
		u.Poll(w.now)
	}
	return float64(ended) / d.Seconds()
}

func TestARelayThatHearsFewOfManyPeersTriesThemInTurn(t *testing.T) {
	const peers = 159
	u := newUnanswered(peers)
	u.run(3 * time.Second) // in which it asks all for the members, once
	for range 20 {
		if tries := u.run(5 * time.Second); tries > 12 {
			t.Fatalf("it makes %.0f connections a second", tries)
		}
	}
	for what, tried := range map[string]map[session.Address]int{"looked at": u.asked[AboutAddress], "audited": u.asked[AboutDelays], "dialled": u.dialled} {
		if len(tried) < peers {
			t.Errorf("only %d of %d peers were ever %s", len(tried), peers, what)
		}
	}
}

func TestARollCallWaitsBehindNoRoutineQuestion(t *testing.T) {
	const peers = 159
	u := newUnanswered(peers)
	u.run(10 * time.Second)
	u.RollCall(u.world.now)
	if u.run(100 * time.Millisecond); len(u.asked[AboutCameras]) < peers {
		t.Errorf("only %d of %d peers were asked", len(u.asked[AboutCameras]), peers)
	}
}
