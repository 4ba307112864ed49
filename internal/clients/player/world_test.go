package player_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/player"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	ms                      = time.Millisecond
	tick, oneWay, frameTime = 10 * ms, 20 * ms, 30 * ms
	bond                    = control.Bond(77)
)

// world is a Player and three relays, a, b and c, that keep the protocol, in virtual time.
type world struct {
	*player.Player
	config   player.Config
	now      units.Instant
	a, b, c  *relay
	linkDown bool
	layer    media.Layer // that they send

	state     player.State
	lines     []*line // by connection, less one
	events    []event
	sent      []message
	frames    []frame // as the relays sent them
	decoded   int
	noCascade bool // a relay cannot pull the camera from another
}

type relay struct {
	name                          session.Address
	dead, leaving, adrift, cutOff bool
	skips                         bool // its next frame
	refusal                       int  // an HTTP status
	better                        session.Address
}

// line is a session, as its relay has it.
type line struct {
	*relay
	id                                session.ID
	insist, closed, released, seeking bool
	epoch                             control.Epoch
	from, until                       units.Instant // it may send
	handover                          control.Handover
	seq                               uint16
}

type event struct {
	at units.Instant
	do func()
}

type message struct {
	to   *relay
	kind control.Kind
	body []byte
}

type frame struct {
	at   units.Instant
	from *relay
}

// newWorld returns one whose player is told of so many relays, counting back from c.
func newWorld(told int) *world {
	w := &world{now: units.Instant(time.Hour), a: &relay{name: "a"}, b: &relay{name: "b"}, c: &relay{name: "c"}}
	relays, camera := []session.Address{"a", "b", "c"}, "mast"
	for !slices.IsSorted(placement.Order(camera, slices.Clone(relays))) {
		camera += "'" // until it is one that belongs on a, and then b
	}
	w.config = player.Config{Camera: camera, Relays: relays[3-told:], Network: new(player.Network), Rand: rand.New(rand.NewPCG(1, 1))}
	w.start()
	return w
}

func (w *world) start() { w.Player = player.New(w.now, w.config, (*browser)(w)) }

func (w *world) relays() []*relay { return []*relay{w.a, w.b, w.c} }

func (w *world) run(d time.Duration) *world {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(tick) {
		for len(w.events) > 0 && w.events[0].at <= w.now {
			e := w.events[0]
			w.events = w.events[1:]
			e.do()
		}
		for _, l := range w.lines {
			w.feed(l)
		}
		w.Advance(w.now)
	}
	return w
}

func (w *world) cross(l *line, delay time.Duration, do func()) {
	if !w.linkDown && !l.dead {
		w.events = append(w.events, event{w.now.Add(delay), func() {
			if !l.closed {
				do()
			}
		}})
		slices.SortStableFunc(w.events, func(x, y event) int { return int(x.at.Sub(y.at)) })
	}
}

func (w *world) reply(l *line, datagram []byte) {
	w.cross(l, oneWay, func() { w.Receive(w.now, w.now, l.id, datagram) })
}

func (w *world) clock() media.Timestamp { return media.Timestamp(0).Add(time.Duration(w.now)) }

func (w *world) feed(l *line) {
	if l.seeking && !w.c.adrift && !w.noCascade {
		l.adrift = false // it has found the camera there, and pulls it
	}
	if time.Duration(w.now)%frameTime != 0 || w.now < l.from || w.now >= l.until || l.released || l.dead || l.adrift {
		return
	}
	if l.skips {
		l.skips = false
		return
	}
	w.frames, l.seq = append(w.frames, frame{w.now, l.relay}), l.seq+1
	header := wire.Header{PayloadType: 96, Marker: true, Seq: l.seq, TransportSeq: l.seq, Timestamp: w.clock()}
	vp8 := append([]byte{0x10, 1}, make([]byte, 1000)...)
	if l.seq%10 == 1 {
		vp8[1], header.Rank = 0, uint8(w.layer)+1 // a keyframe
	}
	w.reply(l, append(header.Append(nil, session.TunnelTerms().Extensions), vp8...))
}

func (w *world) hear(l *line, m message) {
	var h control.Handover
	switch ping, _ := control.ParsePing(m.body); {
	case m.kind == control.KindPing:
		w.answer(l, ping)
	case m.kind == control.KindStanding && bytes.Contains(m.body, []byte("seeking")):
		l.seeking = true
	case m.kind != control.KindHandover || json.Unmarshal(m.body, &h) != nil:
	case h.To == l.name:
		l.handover = h
		w.reply(l, control.AppendJSON(nil, control.KindHandover, h))
	default:
		heir := w.lines[slices.IndexFunc(w.lines, func(l *line) bool { return l.handover.Ticket == h.Ticket })]
		echoed, _ := h.Echo.Instant(w.now)
		l.released, heir.epoch, heir.until = true, h.Epoch, echoed.Add(time.Duration(h.LeaseMs)*ms)
	}
}

func (w *world) answer(l *line, ping control.Ping) {
	if echoed, _ := ping.Echo.Instant(w.now); ping.Epoch != control.Standby {
		if l.from == 0 {
			l.from = w.now.Add(ping.Wait)
		}
		l.epoch, l.until, l.released = ping.Epoch, echoed.Add(ping.Lease), l.released || ping.Epoch == control.Farewell
	}
	if w.reply(l, w.pong(l, w.now, ping).Append(nil)); l.epoch != control.Standby {
		others := slices.DeleteFunc([]session.Address{"a", "b", "c"}, func(name session.Address) bool { return name == l.name })
		w.reply(l, control.AppendJSON(nil, control.KindRoute, control.Route{Version: 1, Relays: others, Leaving: l.leaving, Dry: l.adrift, Adrift: l.adrift, CutOff: l.cutOff}))
	}
}

func (w *world) pong(l *line, sent units.Instant, ping control.Ping) control.Pong {
	pong := control.Pong{Sent: control.StampAt(sent), Echo: ping.Sent, Epoch: l.epoch, Clock: w.clock(), HasClock: true, Layer: w.layer, CutOff: l.cutOff}
	if ping.Pledge != 0 {
		pong.Bond = bond
	}
	if l.adrift {
		pong.Why, pong.Layer = control.NoCamera, media.NoLayer
	}
	return pong
}

func (w *world) longestGap() (longest time.Duration) {
	for i := 1; i < len(w.frames); i++ {
		longest = max(longest, w.frames[i].at.Sub(w.frames[i-1].at))
	}
	return longest
}

// senders returns the relays that sent video, in turn. One that sent beside another comes up more than once.
func (w *world) senders() (names string) {
	for i, f := range w.frames {
		if i == 0 || f.from != w.frames[i-1].from {
			names += string(f.from.name)
		}
	}
	return names
}

// browser is a world as its Player sees it.
type browser world

func (b *browser) Dial(_ player.Carrier, name session.Address, request session.Request) session.ID {
	w := (*world)(b)
	l := &line{relay: w.relays()[name[0]-'a'], id: session.ID(len(w.lines) + 1), insist: request.Insist}
	w.lines = append(w.lines, l)
	if status := l.refusal; status != 0 {
		w.cross(l, oneWay, func() {
			w.Stepped(w.now, l.id, player.Offered)
			w.Refused(w.now, l.id, status, "no", l.better, 0)
		})
		return l.id
	}
	w.cross(l, 10*oneWay, func() {
		w.Receive(w.now, w.now, l.id, w.pong(l, w.now.Add(-oneWay), control.Ping{}).Append(nil))
		w.Stepped(w.now, l.id, player.Ready)
	})
	return l.id
}

func (b *browser) Send(id session.ID, head, _ []byte) {
	w, l := (*world)(b), b.lines[id-1]
	if kind, body, ok := control.Parse(slices.Clone(head)); ok {
		m := message{l.relay, kind, body}
		w.sent = append(w.sent, m)
		w.cross(l, oneWay, func() { w.hear(l, m) })
	}
}

func (b *browser) Close(id session.ID)     { b.lines[id-1].closed = true }
func (b *browser) Decode(media.Frame) bool { b.decoded++; return true }
func (b *browser) Tell(s player.State)     { b.state = s }
func (b *browser) Report([]byte)           {}
