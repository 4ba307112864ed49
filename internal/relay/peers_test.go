package relay

import (
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// askingBench is a bench whose peers answer questions too, unless they are mute.
type askingBench struct {
	*bench
	statements map[session.Address]cluster.Statement
	listeners  map[session.Address]cluster.Listener
	asked      map[session.Address]bool // for its cameras
}

func newAskingBench() *askingBench {
	b := &askingBench{startBench(10), map[session.Address]cluster.Statement{}, map[session.Address]cluster.Listener{}, map[session.Address]bool{}}
	config := b.config
	config.Ask = func(q cluster.Question) {
		b.asked[q.Peer] = b.asked[q.Peer] || q.Topic == cluster.AboutCameras
		a := cluster.Answer{Question: q, OK: !b.mute[q.Peer], Statement: b.statements[q.Peer], Listener: b.listeners[q.Peer]}
		b.replies = append(b.replies, func() { b.Answered(b.now, Answer{Answer: a}) })
	}
	b.Relay = New(b.now, config, b, b)
	b.hear(next, 100)
	b.hear(third, 100)
	b.run(ms)
	return b
}

// list does as the shell does for one.
func (b *bench) list() Catalogue {
	b.cluster.Refresh(b.now)
	b.run(0)
	return b.Catalogue(b.now)
}

func (b *bench) answers(relay session.Address) bool { return b.cluster.Contact(relay).Answers(b.now) }

func (c Catalogue) List(wanted func(string) bool) []Listing {
	listings, _ := c.Page("", math.MaxInt, wanted)
	return listings
}

func anyCamera(string) bool { return true }

func TestACameraWithNoVideoIsNotListedForStandingByOnARelayThatIsOffTheBus(t *testing.T) {
	b := newAskingBench()
	b.statements[next], b.statements[third] = cluster.Statement{Expected: []string{"idle", "moving"}}, cluster.Statement{Idle: []string{"idle"}}
	b.hearAllButNext(10 * time.Second)
	if listed := b.list().List(anyCamera); len(listed) != 1 || listed[0].Name != "moving" {
		t.Errorf("the list is %v", listed)
	}
}

func TestAListDoesNotWaitForTheIdleCamerasOfARelayThatIsTakenForDead(t *testing.T) {
	b := newAskingBench()
	b.hear("dead", 100)
	b.mute["dead"] = true
	b.hearAllButNext(10 * time.Second)
	if b.list(); b.asked["dead"] || !b.asked[third] {
		t.Errorf("these were asked: %v", b.asked)
	}
}

func TestAListAsksNobodyWhoseBeatHasJustCome(t *testing.T) {
	b := newAskingBench()
	for range 10 {
		b.hearAllButNext(time.Second)
		b.hear(next, 100)
	}
	if !b.list().Complete() || b.asked[next] || b.asked[third] {
		t.Errorf("these were asked: %v, for %+v", b.asked, b.list())
	}
}
