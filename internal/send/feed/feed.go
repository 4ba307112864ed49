// Package feed is one viewer's stream: the layer that its selector chose,
// switched on keyframes, paced, repaired, and given up where it would be late.
package feed

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/beat"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
	"github.com/steadycast/steadycast/internal/send/wayback"
)

// Config is what a Feed is made from.
type Config struct {
	Session  session.ID
	Terms    session.Terms
	Opened   units.Instant // when the session did; its viewer may refuse what was captured before
	Expected units.Instant // when a keyframe was asked for on its behalf, if one was
	Steered  bool          // silent until a Ping with an epoch grants the lease
	Out      session.Sender
	Trains   *probe.Quota // shared by all of a relay's feeds
	Lateness Lateness     // nil if Out writes at once
	TCP      TCP          // nil if Out has only datagrams
	Camera   *media.Camera
	Rand     *rand.Rand
	Beat     *beat.Clock // the relay's own
	Policy   NewPolicy   // nil, except for the lab's baselines
	Counts   *Counts     // shared by all of a relay's feeds

	Asymmetry wayback.Asymmetry
	Grace     time.Duration // zero unless its viewer has a delayed picture
}

// Counts is what feeds have sent, and what they have dropped and why.
type Counts struct {
	Packets                int64
	Video, Repair, Padding units.Bytes
	LateFrames             int64 // given up, with all that followed until a keyframe
	LateRepairs            int64 // not sent, since they could not arrive in time
	BadReports             int64 // malformed, or about packets never sent
}

// Demand is what a feed needs from its camera.
type Demand struct {
	// Layers are those being sent or about to be. The relay calls Advance
	// whenever one of their tracks has grown.
	Layers media.LayerSet
	// Keyframe is the layer on which the feed is waiting for one, or NoLayer.
	// It stays set until one comes: merging and retrying are the relay's job.
	Keyframe media.Layer
	// Urgent says that the viewer has no picture, or is losing it, until then.
	Urgent bool
}

// Feed is one viewer's stream.
type Feed struct {
	Config
	send.Link
	policy   Policy
	decision bwe.Decision
	heldBack bool // a Brief ceiling has lowered its layer
	view     bwe.View
	demand   Demand

	lease      lease
	pledge     pledge
	seam       seam
	move       move
	restart    restart
	timeline   timeline
	answerer   control.Answerer
	stream     stream
	repairs    repairs
	protection protection
	cover      cover
	padding    padding
	lag        lag
	asks       asks
	outlook    outlook
	crest      crest
	shortage   shortage
	lateLayer  lateLayer
	trial      trial
	leaving    leaving
	opening    opening
	silence    silence
	hoarding   hoarding
	reception  reception
	collapse   collapse
	overflow   overflow
	bottleneck bottleneck
	wayBack    *wayback.Bound // nil unless the operator has stated an Asymmetry
	credited   time.Duration  // what the viewer says that it holds of that
	waning     bool           // and that this feed does not renew
	retesting  bool           // and keeps a layer back until it has proved again
	detour     detour
	told       time.Duration // the Transit of its last Ping
	carrier    carrier
	connection connection
	subflows   *subflows // nil unless the session may have some

	switched bool          // and the new layer's first frame is not all sent
	drained  units.Instant // when a link that takes no more than its known rate will have served it
	refuted  units.Bitrate // a reading of the link that has proved too low

	proof        string
	proofChecked units.Instant
	proofRepeats int

	// Reused from one call to the next.
	head   []byte
	report wire.Report

	near near
}

// New returns a feed for a session that has just opened.
func New(now units.Instant, c Config) *Feed {
	f := &Feed{Config: c, lag: lag{awake: 1}, stream: newStream(c.Camera), proofChecked: now, reception: reception{began: now}}
	f.Link = send.NewLink(&f.Terms, c.Camera, nil)
	// A keyframe says its layer to a steered viewer, which may have lost every Pong that did.
	f.repairs.Stream = send.Stream{ID: 1, Ranked: c.Steered, Most: maxKept, Memory: f.deadline()}
	if streams := c.Terms.Streams; len(streams) > 0 {
		f.repairs.SSRC, f.repairs.RTX = streams[0].SSRC, streams[0].RTX
	}
	if c.Policy == nil {
		f.near.policy = *bwe.NewPolicy(c.Rand)
		f.policy = &f.near.policy
	} else {
		f.policy = c.Policy(c.Rand)
	}
	f.Ledger, f.repairs.Log = path.LedgerIn(f.near.ledger[:]), ring.In(f.near.log[:])
	f.view = bwe.View{Gauge: &f.Gauge, Beat: c.Beat}
	if c.Steered && c.Asymmetry != 0 && c.Terms.Paths == nil { // the statement is of one path, and a round trip may cross two
		f.wayBack = wayback.New(c.Asymmetry, c.Terms.Framing)
	}
	f.decision.Layer, f.demand.Keyframe = media.NoLayer, media.NoLayer
	f.timeline.asIs = c.Steered
	f.connection.f = f
	if shell, ok := c.TCP.(session.SubflowSender); ok && c.Terms.WebSocket {
		f.subflows = &subflows{datagrams: datagrams{f}, shell: shell}
	}
	f.chooseCarrier()
	return f
}

// Receive takes RTCP from the viewer, control messages included. It answers
// Ping and Status, takes Proof and Wish, and ignores other kinds. Call Advance
// after it.
func (f *Feed) Receive(now, arrived units.Instant, datagram []byte) {
	f.chooseCarrier()
	if kind, body, ok := control.Parse(datagram); ok {
		f.receiveControl(now, arrived, kind, body)
		return
	}
	f.prefetchForReport()
	for kind, packet := range wire.Compound(datagram) {
		switch kind {
		case wire.KindReport:
			f.receiveReport(now, arrived, packet)
		case wire.KindReceiverReport:
			f.receiveReception(now, arrived, packet)
		case wire.KindNACK:
			for seq := range wire.NACKed(packet) {
				if !f.Overtaken(&f.repairs.Stream, seq) {
					f.carrier.nacked(arrived, seq)
					f.repeatPadding(now, seq)
				}
				f.countNACK(now, seq)
			}
		case wire.KindPLI, wire.KindFIR:
			f.noteLate(now)
			// A keyframe that the viewer cannot have seen yet is the answer already.
			if sent := f.stream.keyframeSent; f.Ledger.Acked() >= sent || sent.Add(f.Gauge.RTT*3/4+f.Gauge.Queue) < arrived {
				f.heedRequest(now)
			}
		}
	}
}

// Advance sends what is due, and returns when to call it again.
func (f *Feed) Advance(now units.Instant) units.Instant {
	if f.Steered && f.lease.epoch == control.Standby {
		return units.Never
	}
	f.chooseCarrier()
	f.watchConnection(now)
	f.followTimeline(now)
	if now >= f.decision.Next || f.decision.Layer == media.NoLayer {
		f.decide(now)
	}
	f.lookAhead(now)
	f.holdBack(now)
	if f.stream.want(f.decision.Layer) && !f.stream.begun {
		f.stream.rewind(max(f.datable(now), f.oldestToOpenWith(now)))
		if f.Expected != 0 {
			f.stream.rewindToKeyframe(max(f.Expected.Add(-f.Camera.ArrivalAge), now.Add(-f.Camera.ArrivalAge-longestKept), f.oldestToOpenWith(now)))
		}
	}
	next := min(f.sendDeferred(now), f.send(now), f.decision.Next, f.watchLease(now))
	if f.Several() {
		next = min(next, f.rescue(now))
	}
	f.demand = f.seam.add(f.need(now), f.stream.layer)
	return next
}

// Demand returns what the feed needs, as of the last Advance.
func (f *Feed) Demand() Demand { return f.demand }

// Begun reports whether it has sent any video.
func (f *Feed) Begun() bool { return f.restart.last != 0 }

// Epoch returns the viewer's epoch in force, which is Standby until activation.
func (f *Feed) Epoch() control.Epoch { return f.lease.epoch }

// Status returns the feed's view of the link.
func (f *Feed) Status() control.Status {
	const ms = float32(time.Millisecond)
	s := control.Status{
		Layer: f.stream.layer, Why: f.why(),
		QueueMs: float32(f.Gauge.Queue) / ms, RTTMs: float32(f.Gauge.RTT) / ms, Loss: float32(f.Gauge.Loss.Recent()),
	}
	if s.Why == control.LateSource {
		s.Source = new(f.sourceDelay())
	}
	f.policy.Describe(&s)
	return s
}

func (f *Feed) receiveReport(now, arrived units.Instant, packet []byte) {
	room := scratches.Get().(*scratch)
	defer scratches.Put(room)
	f.report.Arrivals = room.arrivals
	ok := f.report.Parse(packet) == nil
	room.arrivals = f.report.Arrivals
	if ok {
		f.carrier.read(now, &f.report)
		room.samples, ok = f.Settle(now, arrived, room.samples[:0], &f.report)
	}
	if !ok {
		f.Counts.BadReports++
		return
	}
	if f.lag.read(now, arrived) {
		for i := range room.samples {
			room.samples[i].Doubtful = true
		}
	}
	if f.discountLateness(room.samples); f.wayBack != nil {
		f.watchConnection(now)
		f.wayBack.Report(now, room.samples, &f.Gauge)
	}
	f.silence.reported(now, now.Sub(f.Gauge.Reported), room.samples)
	f.hoarding.reported(now, now.Sub(f.Gauge.Reported))
	f.Gauge.Rebase(arrived, room.samples)
	f.Gauge.Take(now, arrived, room.samples)
	f.silence.returned(arrived.Sub(f.Ledger.Acked()) - f.Gauge.RTT - f.Gauge.Queue)
	f.takeOpening(now, room.samples)
	f.watchForCollapse(now, room.samples)
	f.overflow.reported(now, room.samples, f.Gauge.Received())
	f.lookBack(now, f.repairs.reported(room.samples))
	f.protection.count(room.samples, &f.Gauge, now.Sub(arrived))
	f.carrier.learn(now, room.samples)
	f.Pacer.Reported(room.samples)
	f.policy.Report(now, room.samples, &f.Gauge)
	f.decision.Next = now
}

func (f *Feed) decide(now units.Instant) {
	if f.Terms.Formats[f.Camera.Codec].Media == 0 { // the session may be older than the camera, so its offer was not refused
		f.decision = bwe.Decision{Layer: media.NoLayer, Why: control.NoCodec, Next: now.Add(time.Second)}
		return
	}
	v := &f.view
	v.Ceilings.Lift(selector.Brief)
	f.heldBack = false
	v.Ladder, v.Sending = f.Camera.Ladder(now), f.stream.layer
	v.Backlog, v.Missed, v.Deaf = f.backlog(now), f.stream.missed, f.lag.habitual()
	v.Room = f.room()
	v.Reserved = f.protection.reserves(v.Room)
	v.Hold = f.mayCredit() && f.wayBack.Testing() || f.resumesFromAfar() || f.Trains.Spent() || f.padding.scarce(now)
	v.Fragile = f.connection.timeout.recent(now)
	v.Rationed, v.Padding = f.padding.outgrown, f.Pacer.Train().ID != 0
	v.Spare = v.Room - v.Backlog - f.Gauge.Queue
	f.budgetTime(now)
	last := f.decision.Train.ID
	if f.decision = f.policy.Decide(now, v); f.decision.Train.ID != 0 && f.decision.Train.ID != last {
		f.Trains.Take()
	}
	f.checkTime(now)
	f.Pacer.Even = f.decision.Even
	f.planParity(now)
	f.modelBottleneck()
	if f.Steered && !f.lease.lapsed { // silence says nothing of the link, and nobody may be there to keep it
		f.sendProof(now)
	}
}

// heedRequest gets a viewer the keyframe that it asks for. For a plain player that has lost nothing the stream goes on
// meanwhile. GStreamer takes a stop for a loss, asks again at the keyframe that ends it, and so would never have a picture.
func (f *Feed) heedRequest(now units.Instant) {
	if f.Steered || f.stream.layer == media.NoLayer || f.repairs.missing() {
		f.giveUp(now)
		return
	}
	f.outlook.doubt(f.stream.captured, units.Never)
}

// giveUp stops the stream until a keyframe.
func (f *Feed) giveUp(now units.Instant) {
	if f.stream.layer == media.NoLayer {
		return
	}
	f.noteLate(now)
	f.refuteLimit(now)
	f.stream.stop()
	f.decision.Next, f.restart.since = now, 0
	f.Counts.LateFrames++
	if !f.lag.recent(now) && f.leased(now) {
		f.view.Broken = now
	}
}

func (f *Feed) need(now units.Instant) Demand {
	s := &f.stream
	d := Demand{Layers: media.LayerSet(0).With(s.layer).With(f.decision.Layer) | f.evidence(now), Keyframe: media.NoLayer}
	// A keyframe that could not be sent in time would cost the camera for nothing.
	doubted := f.outlook.inDoubt(now) && s.layer != media.NoLayer && !s.switching()
	waiting := (s.needsKeyframe() || doubted) && (f.leased(now) || now.Sub(f.Gauge.Reported) < overdue) && f.blockedUntil(now) <= now.Add(f.stream.age)
	if f.asks.allow(now, s.wanted, waiting) {
		d.Keyframe, d.Urgent = s.wanted, s.layer == media.NoLayer || f.decision.Urgent || doubted
		if f.lag.recent(now) {
			f.asks.habit = 0 // the relay is to blame
		}
		d.Urgent = d.Urgent && !f.asks.chronic(now, s.wanted, &f.view.Ladder[s.wanted])
	}
	if f.shortage.on && (f.decision.Why == control.LateSource || f.decision.Why == control.FarCamera) {
		return f.watchSource(now, d)
	}
	return d
}

// sourceDelay returns the camera's account of its source, as of when the viewer was last heard.
func (f *Feed) sourceDelay() media.SourceDelay { return f.Camera.Delay(f.leaseBegins()) }
