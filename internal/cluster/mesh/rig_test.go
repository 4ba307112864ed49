package mesh

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const ms = time.Millisecond

// world is some meshes, the network between them, and a broker that is down unless brokerDelay is set.
type world struct {
	now           units.Instant
	nodes         []*node
	events        []event
	random        *rand.Rand
	delay, jitter time.Duration
	loss          float64
	brokerDelay   time.Duration
	aliases       map[session.Address]session.Address
	lastID        session.ID
}

type event struct {
	at units.Instant
	do func()
}

type node struct {
	*Mesh
	w        *world
	name     session.Address
	sessions map[session.ID]*node // to their far ends, which use the same ID
	mute     bool                 // what it sends is lost
	shut     bool                 // it cannot be dialled
	dials    int
	heard    []string
	joined   []session.Address
	stamped  []byte // the last that it gave the broker
}

func newWorld(seed uint64) *world {
	return &world{now: units.Instant(time.Hour), random: rand.New(rand.NewPCG(seed, 1)), delay: 5 * ms}
}

// start starts a node, in the place of any that had its name.
func (w *world) start(name session.Address, peers ...session.Address) *node {
	n := &node{w: w, name: name, sessions: map[session.ID]*node{}}
	n.Mesh = New(w.now, Config{Self: name, Shell: n, Broker: broker{n}, Heard: n.hear, Joined: func(_ units.Instant, peer session.Address) {
		n.joined = append(n.joined, peer)
	}})
	n.Subscribe("all")
	n.SetPeers(w.now, peers)
	if old := w.find(name); old != nil {
		clear(old.sessions)
		w.nodes = slices.DeleteFunc(w.nodes, func(o *node) bool { return o == old })
	}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) find(address session.Address) *node {
	for _, n := range w.nodes {
		if n.name == address || n.name == w.aliases[address] {
			return n
		}
	}
	return nil
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	w.events = slices.Insert(w.events, sort.Search(len(w.events), func(i int) bool { return w.events[i].at > at }), event{at, do})
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); ; {
		next := units.Never
		for _, n := range w.nodes {
			next = min(next, n.Advance(w.now))
		}
		switch {
		case len(w.events) > 0 && w.events[0].at <= min(next, end):
			e := w.events[0]
			w.now, w.events = e.at, w.events[1:]
			e.do()
		case next <= w.now:
			panic("Advance left work that was due")
		case next <= end:
			w.now = next
		default:
			w.now = end
			return
		}
	}
}

func (n *node) say(subject, text string) {
	message, _ := json.Marshal(struct{ Text string }{text})
	n.Publish(subject, message)
}

func (n *node) hear(_ units.Instant, _ string, message []byte) {
	var m struct{ Text string }
	if err := json.Unmarshal(message, &m); err != nil {
		m.Text = err.Error()
	}
	n.heard = append(n.heard, m.Text)
}

func (n *node) Dial(address session.Address) session.ID {
	w := n.w
	w.lastID++
	n.dials++
	id := w.lastID
	w.after(4*w.delay, func() {
		switch far := w.find(address); {
		case far == nil || far.shut:
			n.Closed(w.now, id)
		case !n.mute && !far.mute && n.byID[id] != nil:
			farID := id
			if far == n {
				farID = ^id
			}
			n.sessions[id], far.sessions[farID] = far, n
			n.Opened(w.now, id)
			far.Opened(w.now, farID)
		}
	})
	return id
}

func (n *node) Send(id session.ID, head, _ []byte) {
	datagram := bytes.Clone(head)
	n.transmit(id, func(far *node, id session.ID) { far.Receive(n.w.now, id, datagram) })
}

func (n *node) Close(id session.ID) {
	n.transmit(id, func(far *node, id session.ID) {
		delete(far.sessions, id)
		far.Closed(n.w.now, id)
	})
	delete(n.sessions, id)
}

func (n *node) transmit(id session.ID, arrive func(far *node, id session.ID)) {
	w, far := n.w, n.sessions[id]
	if far == nil || n.mute || w.random.Float64() < w.loss {
		return
	}
	if far == n {
		id = ^id
	}
	w.after(w.delay+time.Duration(w.random.Float64()*float64(w.jitter)), func() {
		if far.sessions[id] != nil {
			arrive(far, id)
		}
	})
}

type broker struct{ from *node }

func (broker) Subscribe(string)   {}
func (broker) Unsubscribe(string) {}

func (b broker) Publish(subject string, message []byte) {
	w := b.from.w
	b.from.stamped = message
	for _, to := range w.nodes {
		if w.brokerDelay != 0 && to != b.from && to.subscriptions[subject] != nil {
			w.after(w.brokerDelay, func() {
				if to.IsNews(w.now, subject, message) {
					to.hear(w.now, subject, message)
				}
			})
		}
	}
}
