package relay_test

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/send/wayback"
)

const milli = time.Millisecond

// world is two relays in virtual time, and the one source of their clients' luck.
type world struct {
	*rand.Rand
	now    units.Instant
	events events
	serial int
	nodes  []*node
	lastID session.ID
	sends  int // in the relay's present call

	asymmetric bool          // the relays test their viewers' way back
	calm       bool          // links are clean, and cameras never pause
	boast      units.Bitrate // the most that a camera claims
	sites      int           // how many addresses the viewers have between them
	winders    float64       // the share of lying viewers who wind their clocks
	peak       units.Bitrate // the most that any viewer was sent in a second

	fastest map[string]units.Bytes // by camera, the most that one layer has really sent in any second

	// sabotage may panic. It is called whenever a relay calls out of itself.
	sabotage func(n *node, call string, id session.ID)
}

// startRelays starts both, and reads their state once a second, as an operator's page does.
func (w *world) startRelays(seed uint64, asymmetry wayback.Asymmetry, guard contain.Guard) {
	names := []session.Address{"a", "b"}
	w.asymmetric = asymmetry != 0
	for _, name := range names {
		w.nodes = append(w.nodes, &node{w: w, name: name, ends: map[session.ID]*end{}, subscribed: map[string]bool{}})
	}
	for _, n := range w.nodes {
		n.Relay = relay.New(w.now, relay.Config{
			Address: n.name, Peers: names, Rand: rand.New(rand.NewPCG(seed, 2)), TCP: n, Asymmetry: asymmetry, Guard: guard,
		}, n, n)
		n.OnSeats(func() { n.calls("hold", 0) })
		n.SetWallClock(w.now, time.Unix(1_800_000_000, 0))
	}
	for _, n := range w.nodes {
		n.advance()
		n.sample()
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(d), w.serial, do})
}

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) within(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d) + 1)) }

// odd returns a number that is likely to be at the edge of something.
func (w *world) odd() int64 {
	return pick[int64](w, 0, 1, 2, 3, 7, 100, 1000, 1<<16, 1<<20, 1<<30, 1<<31-1, 1<<32-1, w.Int64N(1<<w.IntN(34)))
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

type event struct {
	at     units.Instant
	serial int
	do     func()
}

// events is a heap, soonest first.
type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() (last any) {
	last, *e = (*e)[len(*e)-1], (*e)[:len(*e)-1]
	return last
}

// node is a relay with its shell and Bus. It panics if the relay spins or floods.
type node struct {
	*relay.Relay
	w          *world
	name       session.Address
	ends       map[session.ID]*end
	subscribed map[string]bool
	due        units.Instant
}

// end is the far end of an open session.
type end struct {
	session.Request
	dialled bool // by this relay
	tcp     bool
	receive func([]byte)
	hangUp  func() // nil unless it is the other relay
}

func (n *node) calls(call string, id session.ID) {
	if n.w.sabotage != nil {
		n.w.sabotage(n, call, id)
	}
}

func (n *node) Subscribe(subject string)   { n.subscribed[subject] = true }
func (n *node) Unsubscribe(subject string) { delete(n.subscribed, subject) }

func (n *node) Publish(subject string, message []byte) {
	n.calls("publish "+subject, 0)
	message = slices.Clone(message)
	for _, other := range n.w.nodes {
		if other != n {
			n.w.after(milli, func() {
				if other.subscribed[subject] {
					other.Heard(n.w.now, subject, message)
					other.advance()
				}
			})
		}
	}
}

func (n *node) OverTCP(id session.ID) bool {
	n.calls("tcp", id)
	return n.ends[id] != nil && n.ends[id].tcp
}

func (n *node) Backlog(id session.ID) time.Duration {
	if n.OverTCP(id) && (n.w.now/units.Instant(300*milli)+units.Instant(id))%7 == 0 {
		return 70 * milli
	}
	return 0
}

func (n *node) Connection(session.ID) session.Connection {
	return session.Connection{RoundTrip: 20 * milli}
}
func (n *node) Unsent(session.ID) bool                          { return false }
func (*node) Perish(session.ID, media.Timestamp, units.Instant) {}

func (n *node) Expire(session.ID, units.Instant, time.Duration, time.Duration) {}
func (n *node) Stalled(session.ID) time.Duration                               { return 0 }

func (n *node) Close(id session.ID) {
	if e := n.ends[id]; e != nil && e.hangUp != nil {
		n.w.after(milli, e.hangUp)
	}
	delete(n.ends, id)
	n.calls("close", id)
}

func (n *node) Send(id session.ID, head, body []byte) {
	if n.w.sends++; n.w.sends > 50_000 {
		panic("a flood: 50,000 datagrams in one call")
	}
	if n.calls("send", id); n.ends[id] != nil {
		n.ends[id].receive(slices.Concat(head, body))
	}
}

func (n *node) Dial(to session.Address, request session.Request) session.ID {
	n.calls("dial", 0)
	w := n.w
	w.lastID += 2
	mine, theirs := w.lastID, w.lastID-1
	n.ends[mine] = &end{Request: request, dialled: true, receive: func([]byte) {}}
	w.after(3*milli, func() {
		other := w.nodes[slices.IndexFunc(w.nodes, func(other *node) bool { return other.name == to })]
		if n.ends[mine] == nil {
			return
		}
		if other.Admit(w.now, theirs, request) != nil {
			n.hangUp(mine)
			return
		}
		terms := session.WebSocketTerms()
		terms.WebSocket, terms.Framing, terms.Streams = false, 0, cameraStreams
		n.ends[mine], other.ends[theirs] = other.backbone(theirs, request), n.backbone(mine, request)
		n.ends[mine].dialled = true
		other.Opened(w.now, theirs, terms)
		n.Opened(w.now, mine, terms)
		other.advance()
		n.advance()
	})
	return mine
}

// backbone returns one of this relay's sessions, as the other relay sees it.
func (n *node) backbone(id session.ID, request session.Request) *end {
	return &end{Request: request, receive: func(d []byte) { n.w.after(milli, func() { n.deliver(id, d) }) }, hangUp: func() { n.hangUp(id) }}
}

// open returns zero if the client is refused.
func (n *node) open(request session.Request, terms session.Terms, receive func([]byte)) session.ID {
	n.w.lastID++
	id := n.w.lastID
	if n.Admit(n.w.now, id, request) != nil {
		return 0
	}
	n.ends[id] = &end{Request: request, tcp: terms.WebSocket, receive: receive}
	n.Opened(n.w.now, id, terms)
	n.advance()
	return id
}

func (n *node) hangUp(id session.ID) {
	if n.ends[id] != nil {
		delete(n.ends, id)
		n.Closed(n.w.now, id, session.Refusal{})
		n.advance()
	}
}

// deliver lets through what the real shell would.
func (n *node) deliver(id session.ID, datagram []byte) {
	if n.ends[id] != nil && len(datagram) >= 8 && len(datagram) <= 2048 && datagram[0]>>6 == 2 {
		n.w.sends = 0
		n.Receive(n.w.now, n.w.now, id, datagram)
		n.advance()
	}
}

func (n *node) advance() {
	w := n.w
	next := w.now
	for spins := 0; next <= w.now; spins++ {
		if w.sends = 0; spins > 2000 {
			panic("a spin: Advance never asks for a later time")
		}
		next = n.Advance(w.now)
	}
	if next != units.Never && (n.due <= w.now || next < n.due) {
		n.due = next
		w.after(max(next.Sub(w.now), 200*time.Microsecond), func() {
			if n.due == next {
				n.advance()
			}
		})
	}
}

func (n *node) sample() {
	w := n.w
	if err := n.Audit(); err != nil {
		panic(err)
	}
	control.AppendJSON(nil, control.KindStatus, []any{n.Snapshot(w.now), n.Viewers()})
	if !w.calm && w.chance(0.05) {
		n.Delayed(w.now.Add(-w.within(200*milli)), w.now)
	}
	w.after(time.Second, n.sample)
}
