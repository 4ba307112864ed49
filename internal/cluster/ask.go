package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// What beats cannot tell, a relay asks. The shell carries each Question to the peer's address, which needs neither NATS nor a session.

// Topic is what a Question is about.
type Topic uint8

// The topics.
const (
	AboutCameras Topic = iota // the peer's Statement
	AboutMembers              // its Records
	AboutAddress              // what listens there
	AboutDelays               // how far stock encoders are behind, which is the relay's business
	topics
)

const (
	// Patience is how long the shell waits for a peer. It then answers with a failure.
	Patience = time.Second
	// mostPending is how many Questions on one topic a peer may have at once.
	mostPending = 32
)

// Question is for the shell, which must give exactly one Answer to it.
type Question struct {
	Peer   session.Address
	Topic  Topic
	Camera string // for AboutDelays; empty means all
	// JustStarted asks the peer to add the cameras that it has LastSeenOn this relay to those that its Statement has as Awaited.
	JustStarted bool

	asked   units.Instant
	to      *peer
	round   *Round
	routine bool
}

// Listener is what answers at an address.
type Listener uint8

// The listeners.
const (
	Unknown     Listener = iota // silence, or the error of a proxy
	SomeRelay                   // it answers as one does
	OtherServer                 // some other web server
	Nobody                      // the connection was refused
)

// Answer is what came of a Question.
type Answer struct {
	Question
	OK        bool // the peer answered, and could be understood
	Statement Statement
	Records   []Record
	Listener  Listener
}

// Round is some Questions that are asked together.
type Round struct {
	began, until units.Instant
	waiting      int
	answered     bool // by any peer
	over         bool
	done         chan struct{}
}

func newRound() *Round { return &Round{done: make(chan struct{})} }

// Done is closed when all have been answered, or the round's time is up. Any goroutine may wait for it.
func (r *Round) Done() <-chan struct{} { return r.done }

func (r *Round) review(now units.Instant) (over bool) {
	if !r.over && (r.waiting == 0 || now >= r.until) {
		r.over = true
		close(r.done)
	}
	return r.over
}

// asking is one peer's Questions on one topic.
type asking struct {
	pending   int
	waits     bool          // a routine one does, for its turn
	settledAt units.Instant // when the last was answered, or failed
	owedSince units.Instant // when the first was asked that no answer has followed, or zero
}

// due reports whether none is open, and none has been for so long.
func (a asking) due(now units.Instant, every time.Duration) bool {
	return a.pending == 0 && a.older(now, every)
}

func (a asking) older(now units.Instant, than time.Duration) bool {
	return a.settledAt == 0 || now.Sub(a.settledAt) >= than
}

// ask puts a Question to a peer, as part of a round unless that is nil.
func (n *Node) ask(now units.Instant, p *peer, topic Topic, camera string, round *Round) {
	n.put(now, Question{Topic: topic, Camera: camera, to: p, round: round})
}

// put gives the shell a Question, and reports whether it could.
func (n *Node) put(now units.Instant, q Question) bool {
	a := &q.to.asking[q.Topic]
	if n.config.Ask == nil || a.pending == mostPending {
		return false
	}
	a.owedSince = cmp.Or(a.owedSince, now)
	if a.pending++; q.round != nil {
		q.round.waiting++
	}
	q.Peer, q.JustStarted, q.asked = q.to.Address, n.JustStarted(now), now
	n.config.Ask(q)
	return true
}

// begin starts the clock of a round whose Questions have been asked.
func (n *Node) begin(now units.Instant, round *Round, patience time.Duration) *Round {
	if round.began, round.until = now, now.Add(patience); !round.review(now) {
		n.rounds = append(n.rounds, round)
	}
	return round
}

// AskAboutDelays asks some peers about one camera, or all if none is named.
func (n *Node) AskAboutDelays(now units.Instant, camera string, patience time.Duration, whom func(session.Address) bool) *Round {
	round := newRound()
	for _, p := range n.list {
		if whom(p.Address) && !p.said.down {
			n.ask(now, p, AboutDelays, camera, round)
		}
	}
	return n.begin(now, round, patience)
}

// Unanswered returns for how long a peer has been asked about a topic in vain.
func (ps *Peers) Unanswered(now units.Instant, relay session.Address, topic Topic) time.Duration {
	return now.Sub(cmp.Or(ps.find(relay).asking[topic].owedSince, now))
}

// Answered takes the shell's Answer.
func (n *Node) Answered(now units.Instant, a Answer) {
	p := a.to
	if p.asking[a.Topic].pending--; a.routine {
		n.routines.pending--
	}
	if p.asking[a.Topic].settledAt = now; a.OK {
		p.asking[a.Topic].owedSince = 0
	}
	switch {
	case a.Topic == AboutAddress:
		n.identify(p, a)
	case a.Topic == AboutMembers && a.OK:
		n.takeRecords(now, a)
	case a.Topic == AboutCameras && a.OK:
		n.takeStatement(now, p, a.asked, a.Statement)
	case a.Topic == AboutCameras:
		if p.failedAt = max(p.failedAt, a.asked); p.standing == Retired {
			n.ask(now, p, AboutAddress, "", a.round)
		}
	}
	if round := a.round; round != nil {
		round.waiting--
		round.answered = round.answered || a.OK
		round.review(now)
	}
	n.finishJoining(now)
}

// Poll asks what is due. It is to be called every few tens of milliseconds.
func (n *Node) Poll(now units.Instant) {
	n.rounds = slices.DeleteFunc(n.rounds, func(r *Round) bool { return r.review(now) })
	n.reviewOutlook(now)
	n.reviewDoubtful(now)
	n.callRoll(now)
	n.gossip(now)
	for _, p := range n.unheard { // so that its dead cameras are forgotten, and an alias is found out, though nobody asks for a list
		if p.asking[AboutCameras].due(now, askEvery) {
			n.askInTurn(now, p, AboutCameras)
		}
	}
	for _, p := range n.doubted(now) {
		switch every := n.lookEvery(now, p); {
		case every == 0 || !p.asking[AboutAddress].due(now, every):
		case every < askEvery: // which lists wait for
			n.ask(now, p, AboutAddress, "", nil)
		default:
			n.askInTurn(now, p, AboutAddress)
		}
	}
	n.askRoutines(now)
}

// lookEvery returns how often to look at what listens at a peer's address, or zero.
func (n *Node) lookEvery(now units.Instant, p *peer) time.Duration {
	switch {
	case p.standing == Retired && n.overdue(now, p.heardAt), n.aliasOfOneEnded(p): // a list rests on the proof that it is still down
		return 500 * time.Millisecond
	case p.standing == Removed || n.current(now, p):
		return 0
	case n.state(now, p) >= Unreachable:
		return askEvery
	case p.listener == SomeRelay:
		return 30 * n.Beat()
	}
	return 2 * n.Beat()
}

// identify takes what listens at a peer's address. A refused connection proves that it has no cameras only
// if it had said goodbye: a firewall that cuts off a running relay may refuse in its name.
func (n *Node) identify(p *peer, a Answer) {
	p.listener = a.Listener
	n.anyStranger = p.listener == OtherServer || n.anyStranger && slices.ContainsFunc(n.all, func(p *peer) bool { return p.listener == OtherServer })
	switch {
	case a.asked < p.said.at:
	case a.Listener == Nobody && p.standing == Retired:
		if !p.said.down && n.recent(a.asked, p) { // those that it could not hand over are dialling again
			for _, claim := range p.claims {
				n.vanish(a.asked, p.Address, claim, true)
			}
		}
		p.said = said{at: a.asked, down: true}
	case p.said.down:
		p.said = said{}
	}
	if a.Listener == SomeRelay && !p.known && p.standing != Removed && p.aliasOf == "" { // after a long split, that one has stopped dialling too
		n.redial(p)
	}
}

// OneWay takes a Question's round trip, and returns how long the Answer was on its way: half the quickest
// of the last few. A single one may have waited for a peer that was paused, and one that is very long shows a busy peer.
func (ps *Peers) OneWay(relay session.Address, trip time.Duration) time.Duration {
	const kept, longest = 8, 200 * time.Millisecond
	p := ps.find(relay)
	if p.trips = append(p.trips[max(0, len(p.trips)+1-kept):], trip); len(p.trips) < 2 {
		return 0
	}
	return min(slices.Min(p.trips)/2, longest)
}
