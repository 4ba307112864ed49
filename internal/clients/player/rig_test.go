package player

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const ms, roundTrip = time.Millisecond, 40 * time.Millisecond

// fault is what a browser, or its network, does to one carrier.
type fault struct {
	missing bool // the browser cannot make it at all
	stuckAt Step // if it gets no further than that
	slowICE time.Duration
	// slowAnswer is what the relay's answer takes beyond a round trip, as for TCP, TLS and a preflight.
	slowAnswer time.Duration
	largest    int // the most bytes that reach the page, if not zero
}

var (
	blocked   = fault{stuckAt: Answered}
	swallowed = fault{largest: 1}
)

// rig is a Player in virtual time, with a Browser whose connections lead to a relay
// that answers Pings, and sends a large packet behind each Pong of an active session.
type rig struct {
	*Player
	now     units.Instant
	network Network
	faults  map[Carrier]fault
	status  int // the relay's answer to every offer, if it is a refusal
	detail  string
	pong    control.Pong // what it says
	source  *media.SourceDelay
	silent  bool
	ahead   time.Duration // its clock, of the player's

	events []event
	dials  []Carrier // by connection, less one
	open   map[session.ID]bool
	wishes []string
	told   State
}

type event struct {
	at units.Instant
	do func()
}

func newRig(faults map[Carrier]fault) *rig {
	r := &rig{now: units.Instant(time.Hour), faults: faults, open: map[session.ID]bool{}}
	r.restart()
	return r
}

// restart puts a new player in the same page.
func (r *rig) restart() {
	if r.Player != nil {
		r.Player.Close()
	}
	r.Player = New(r.now, Config{Camera: "mast", Relays: []session.Address{"relay"}, Network: &r.network, Rand: rand.New(rand.NewPCG(1, 1))}, r)
}

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(ms) {
		for i := 0; i < len(r.events); i++ {
			if e := r.events[i]; e.at == r.now {
				e.do()
			}
		}
		r.Advance(r.now)
	}
}

func (r *rig) after(d time.Duration, do func()) { r.events = append(r.events, event{r.now.Add(d), do}) }

// carrier returns the name of the one that the viewer is using.
func (r *rig) carrier() string {
	if r.told.Connection == 0 {
		return "none"
	}
	return r.dials[r.told.Connection-1].String()
}

func (r *rig) Dial(carrier Carrier, _ session.Address, _ session.Request) session.ID {
	r.dials = append(r.dials, carrier)
	id, f := session.ID(len(r.dials)), r.faults[carrier]
	r.open[id] = true
	step := func(after time.Duration, s Step) {
		if f.stuckAt == 0 || s <= f.stuckAt {
			r.after(after, func() { r.Stepped(r.now, id, s) })
		}
	}
	if f.missing {
		r.after(ms, func() { r.Ended(r.now, id) })
		return id
	}
	switch step(ms, Offered); {
	case r.status != 0:
		r.after(roundTrip, func() { r.Refused(r.now, id, r.status, r.detail, "", 0) })
	case carrier == WebSocket:
		step(2*roundTrip, Ready)
	default:
		step(roundTrip+f.slowAnswer, Answered)
		slow := f.slowAnswer + f.slowICE
		step(2*roundTrip+slow, Connected)
		r.reply(4*roundTrip+slow, id, control.Pong{Sent: control.StampAt(r.now), Layer: media.NoLayer}.Append(nil))
		step(5*roundTrip+slow, Ready)
	}
	return id
}

func (r *rig) reply(after time.Duration, id session.ID, datagram []byte) {
	if f := r.faults[r.dials[id-1]]; !r.silent && f.stuckAt == 0 && (f.largest == 0 || len(datagram) <= f.largest) {
		r.after(after, func() { r.Receive(r.now, r.now, id, datagram) })
	}
}

func (r *rig) Send(id session.ID, head, _ []byte) {
	switch kind, body, _ := control.Parse(head); kind {
	case control.KindPing:
		ping, _ := control.ParsePing(body)
		pong := r.pong
		pong.Sent, pong.Echo, pong.Epoch = control.StampAt(r.now.Add(r.ahead)), ping.Sent, ping.Epoch
		r.reply(roundTrip, id, pong.Append(nil))
		if ping.Epoch != control.Standby && pong.Layer != media.NoLayer {
			r.reply(roundTrip, id, append(wire.Header{}.Append(nil, session.Extensions{}), make([]byte, 1000)...))
		}
	case control.KindStatus:
		r.reply(roundTrip, id, control.AppendJSON(nil, control.KindStatus, control.Status{Source: r.source}))
	case control.KindWish:
		r.wishes = append(r.wishes, string(body))
	}
}

func (r *rig) Close(id session.ID)     { delete(r.open, id) }
func (r *rig) Decode(media.Frame) bool { return true }
func (r *rig) Tell(s State)            { r.told = s }
func (r *rig) Report([]byte)           {}
