package relay_test

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// A lying viewer is in one of these moods for a few seconds at a time. The rest are honest.
const (
	stopsItsClock = 1 + iota
	makesUpJitter
	drifts
	tellsAnyTime
	reportsNothing
	onlyForges
	alsoForges
	nacksAll
	wantsKeyframes
	pingsOddly
	viewerMoods = 16
)

// viewer follows the protocol well enough to get deep into a relay, and dials again if it is closed.
type viewer struct {
	*world
	relay        *node
	camera       string
	id           session.ID
	terms        session.Terms
	steered, bad bool
	mood, ticks  int
	player       *playout.Session // is given all that comes, and is not listened to

	// Its link.
	delay time.Duration
	loss  float64
	rate  units.Bitrate
	free  units.Instant

	second     units.Instant
	inSecond   units.Bytes
	earned     units.Bytes // the busiest second of its camera
	overdrawn  units.Bytes // padding beyond what time and video have earned
	drawnAt    units.Instant
	frameAt    units.Instant
	longestGap time.Duration // between the ends of two frames

	arrivals          wire.Recorder
	offset            time.Duration // of its clock
	transportSeq, seq uint16        // the newest
	reference         uint32        // of forged reports
	winding           *winding
	echo              control.Stamp
	epoch             control.Epoch
	ticket            uint32
	proof             []byte
}

// winding moves a clock by a stride with each report, which grows until it overflows.
type winding struct {
	stride, growth int64
	direction      uint32
}

type nowhere struct{}

func (nowhere) Send(session.ID, []byte, []byte) {}

func (w *world) startViewer(n *node, camera string, bad bool) *viewer {
	v := &viewer{world: w, relay: n, camera: camera, bad: bad, terms: session.TunnelTerms(), steered: w.chance(0.6) || w.calm, epoch: 1}
	if !w.calm {
		v.offerOddly()
	}
	v.terms.Remote, v.ticket = netip.AddrPortFrom(address(w.IntN(w.sites)), uint16(w.lastID)), w.Uint32()%4
	v.changeLink()
	v.player = playout.New(w.now, playout.Config{Terms: v.terms, Out: nowhere{}, Gate: new(playout.Gate), Deliver: func(units.Instant, media.Frame) bool { return true }})
	v.id = n.open(session.Request{Role: session.Watch, Camera: camera, Steered: v.steered, Insist: true}, v.terms, v.carry)
	if bad && w.chance(0.6) {
		v.forgeProof()
	}
	if bad && w.chance(0.4) {
		v.mood = w.IntN(pingsOddly + 1)
	}
	winds, growth := bad && w.chance(w.winders), pick[int64](w, 2, 5, 12)
	if winds {
		v.winding = &winding{stride: 20, growth: growth, direction: 1}
	}
	v.tick()
	return v
}

func address(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}) }

func (v *viewer) offerOddly() {
	switch t := &v.terms; v.IntN(6) {
	case 0:
		v.terms, v.steered = session.WebSocketTerms(), true
	case 1:
		t.Streams[0].RTX, t.Formats[0].RTX, t.Formats[1].RTX = 0, 0, 0
	case 2:
		f := &t.Formats[v.IntN(2)]
		*f = pick(v.world, session.Format{}, session.Format{Media: f.Media}, session.Format{Media: f.Media, Parity: f.Parity})
	case 3:
		if v.chance(0.3) {
			t.Extensions.TransportSeq = 0
		}
	}
}

func (v *viewer) changeLink() {
	if v.calm {
		v.delay, v.rate = 10*milli, 100*units.Mbps
		return
	}
	v.delay, v.loss = pick(v.world, milli, 10*milli, 40*milli, 100*milli, 150*milli), pick(v.world, 0, 0, 0.005, 0.02, 0.1, 0.4)
	v.rate = pick[units.Bitrate](v.world, 200, 400, 1000, 1600, 3000, 4500, 100_000, 1_000_000) * units.Kbps
}

func (v *viewer) send(datagram []byte) { v.after(v.delay, func() { v.relay.deliver(v.id, datagram) }) }

func (v *viewer) say(kind control.Kind, message any) { v.send(control.AppendJSON(nil, kind, message)) }

// carry takes a datagram over the link.
func (v *viewer) carry(datagram []byte) {
	v.meter(datagram)
	if v.free = max(v.free, v.now); v.chance(v.loss) || v.free.Sub(v.now) > 300*milli {
		return
	}
	v.free = v.free.Add(v.rate.TimeFor(units.Bytes(len(datagram)) + session.Overhead))
	v.after(v.free.Sub(v.now)+v.delay, func() { v.receive(datagram) })
}

// meter panics if the viewer is sent too much in all, or padding beyond the ceiling.
func (v *viewer) meter(datagram []byte) {
	size := units.Bytes(len(datagram))
	if v.now.Sub(v.second) > time.Second {
		v.second, v.inSecond = v.now, 0
	}
	v.inSecond += size
	if v.peak = max(v.peak, v.inSecond.Over(time.Second)); v.peak > mostToAViewer {
		panic("a flood: one viewer is sent over " + mostToAViewer.String())
	}
	var p wire.Packet
	if wire.IsRTCP(datagram) || p.Parse(datagram, v.terms.Extensions) != nil {
		return
	}
	rate := paddingRate
	if v.asymmetric {
		rate += wayBackRate
	}
	v.overdrawn, v.drawnAt = max(0, v.overdrawn-rate.In(min(v.now.Sub(v.drawnAt), time.Minute))), v.now
	if len(p.Payload) == 0 {
		v.overdrawn += size
	} else if p.SSRC == v.terms.Streams[0].SSRC {
		v.overdrawn -= paddingPerVideo * (size + session.Overhead + v.terms.Framing)
	}
	// What a camera sent and the relay threw away earns nothing.
	v.earned = max(v.earned, min(v.fastest[v.camera], v.relay.BusiestSecond(v.now, v.camera)))
	if v.overdrawn > min(max(leastBurst, burstSeconds*v.earned), deepestBurst)+wayBackBurst {
		panic("a flood: one viewer is sent padding beyond the ceiling")
	}
}

func (v *viewer) receive(datagram []byte) {
	v.player.Receive(v.now, v.now, datagram)
	v.player.Advance(v.now)
	var p wire.Packet
	switch kind, body, _ := control.Parse(datagram); {
	case kind == control.KindPong:
		pong, _ := control.ParsePong(body)
		v.echo = pong.Sent
	case kind == control.KindProof:
		proof, _ := control.ParseProof(body)
		v.proof = proof.Link
	case !wire.IsRTCP(datagram) && p.Parse(datagram, v.terms.Extensions) == nil:
		if v.transportSeq = p.TransportSeq; p.SSRC == v.terms.Streams[0].SSRC {
			if v.seq = p.Seq; p.Marker {
				v.longestGap, v.frameAt = max(v.longestGap, v.now.Sub(v.frameAt)), v.now
			}
		}
		v.arrivals.Record(p.TransportSeq, v.clock())
	}
}

func (v *viewer) clock() units.Instant {
	at := v.now.Add(v.offset)
	switch v.mood {
	case stopsItsClock:
		return units.Instant(time.Hour)
	case makesUpJitter:
		return at.Add(v.within(pick(v.world, milli, 30*milli, time.Second)))
	case drifts:
		v.offset += pick(v.world, milli, -milli, 5*milli)
	case tellsAnyTime:
		return units.Instant(v.Int64N(1 << 45))
	}
	return at
}

func (v *viewer) tick() {
	if v.relay.ends[v.id] == nil {
		if !v.calm {
			v.after(time.Second, func() { v.startViewer(pick(v.world, v.nodes...), v.camera, v.bad) })
		}
		return
	}
	if v.ticks++; v.chance(0.003) {
		v.changeLink()
	}
	if v.bad && v.chance(0.01) {
		v.mood, v.offset = v.IntN(viewerMoods), v.offset+pick(v.world, 0, 0, 0, time.Second, -time.Second, time.Hour)
	}
	v.report()
	if v.mood == nacksAll {
		var seqs []uint16
		for i := range uint16(v.IntN(100)) {
			seqs = append(seqs, v.seq-90+i)
		}
		v.send(wire.AppendNACK(nil, 1, seqs))
	}
	if v.mood == wantsKeyframes && v.chance(0.2) {
		v.send(wire.AppendPLI(nil, 1))
	}
	if v.steered && v.ticks%4 == 0 {
		v.ping()
	}
	if v.bad && v.chance(0.05) {
		v.meddle()
	}
	v.after(50*milli, v.tick)
}

func (v *viewer) report() {
	for v.mood != reportsNothing && v.mood != onlyForges && v.winding == nil && v.arrivals.Pending() {
		v.send(v.arrivals.Append(nil, 1))
	}
	if v.mood == onlyForges || v.mood == alsoForges {
		count := 1 + v.IntN(pick(v.world, 3, 30, 200))
		v.reference += pick(v.world, 0, 0, 1, 1, 1<<23-1, v.Uint32())
		for range pick(v.world, 1, 1, 1, 20) {
			v.send(v.forgeReport(v.transportSeq-uint16(count)+1, count))
		}
	}
	if v.winding != nil {
		v.wind()
	}
}

// wind moves the clock with reports of no packets, and then reports one.
func (v *viewer) wind() {
	const longestStride, longestStep = 1 << 38, 1<<23 - 1
	w := v.winding
	if w.stride = max(w.stride+w.stride/w.growth, 1); v.chance(0.01) {
		w.stride = v.Int64N(1 << v.IntN(38))
	}
	var datagram []byte
	for left := min(w.stride, longestStride); left > 0; left -= longestStep {
		v.reference += uint32(min(left, longestStep)) * w.direction
		if datagram = append(datagram, v.forgeReport(v.transportSeq, 0)...); len(datagram) > 1900 {
			v.send(datagram)
			datagram = nil
		}
	}
	v.send(append(datagram, v.forgeReport(v.transportSeq, 1)...))
	if w.stride > longestStride || v.chance(0.003) {
		w.stride, w.direction = 1, pick[uint32](v.world, 1, 1, 1<<32-1)
	}
}

// forgeReport makes a report from nothing.
func (v *viewer) forgeReport(base uint16, count int) []byte {
	be := binary.BigEndian
	b := []byte{0x8f, 205, 0, 0, 0, 0, 0, 1, 0, 0, 0, 1}
	b = be.AppendUint32(be.AppendUint16(be.AppendUint16(b, base), uint16(count)), v.reference<<8)
	var deltas []byte
	style := v.IntN(5)
	for left := count; left > 0; {
		run, status := 1+v.IntN(left), pick(v.world, 0, 1, 1, 2, 2)
		b, left = be.AppendUint16(b, uint16(status<<13|run)), left-run
		for range run {
			delta := [...]int{0, 1, v.IntN(256), v.IntN(1 << 16), pick(v.world, 0x7fff, 0x8000, 0xffff, 0)}[style]
			deltas = append(deltas, be.AppendUint16(nil, uint16(delta))[2-status:]...) // a status is also its delta's size
		}
	}
	b = append(b, deltas...)
	b = append(b, make([]byte, -len(b)&3)...)
	be.PutUint16(b[2:], uint16(len(b)/4-1))
	return b
}

func (v *viewer) ping() {
	ping := control.Ping{Sent: control.StampAt(v.now), Epoch: v.epoch, Echo: v.echo, Lease: time.Second, Pledge: 400 * milli}
	if v.mood == pingsOddly {
		v.epoch++
		odd := func() time.Duration { return time.Duration(v.odd()) * milli }
		ping = control.Ping{
			Sent: control.Stamp(v.odd()), Epoch: v.epoch, Echo: v.echo - control.Stamp(pick(v.world, 0, v.odd())),
			Lease: odd(), Pledge: odd(), Wait: pick(v.world, 0, odd()), WayBack: odd(),
		}
	}
	v.send(ping.Append(nil))
}

func (v *viewer) forgeProof() {
	link := slices.Clone(v.proof)
	if link == nil || v.chance(0.5) {
		link = make([]byte, 18)
	}
	for range v.IntN(14) {
		link[v.IntN(len(link))] = pick(v.world, 0, 1, 2, 3, 9, 0x7f, 0xff, byte(v.Uint32()))
	}
	v.say(control.KindProof, control.Proof{
		Layer: media.Layer(v.IntN(5) - 1), Link: link, Refused: v.chance(0.3), PacketRate: int(v.odd()), RTTMs: int(v.odd()),
	})
}

// meddle sends a control message that is out of place, or changes address.
func (v *viewer) meddle() {
	w, n := v.world, v.relay
	other := pick(w, pick(w, w.nodes...).name, "", "stranger")
	switch w.IntN(8) {
	case 0:
		v.say(control.KindWish, control.Wish{Cap: pick[media.Layer](w, 0, 1, 2, 2, 2, 2, -5)})
	case 1:
		v.forgeProof()
	case 2:
		v.say(control.KindStanding, control.Standing{Route: uint32(w.odd()), Partner: other, Seeking: w.chance(0.5)})
	case 3:
		v.say(control.KindHandover, control.Handover{
			Ticket: v.ticket, To: other, Layer: media.Layer(w.IntN(3)), Epoch: v.epoch, Echo: v.echo, LeaseMs: pick(w, 1000, -1, int(w.odd()), 1<<62),
		})
	case 4:
		if w.chance(0.1) && !v.terms.WebSocket && n.ends[v.id] != nil {
			to := netip.AddrPortFrom(address(w.IntN(3)), uint16(w.Uint32()))
			if n.Moving(w.now, v.id, to); w.chance(0.7) {
				n.Moved(w.now, v.id, to)
			}
			n.advance()
		}
	case 5:
		if w.chance(0.02) {
			v.send(control.Ping{Sent: 1, Epoch: control.Farewell}.Append(nil))
			w.after(time.Second, func() { n.hangUp(v.id) })
		}
	default:
		v.say(control.KindStatus, control.Query{})
	}
}
