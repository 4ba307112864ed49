// Package publisher sends one camera's video across sessions: it connects,
// keeps a standby, and fails over. It does no I/O.
package publisher

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/keyframe"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Config is what a Publisher is made from.
type Config struct {
	Camera string
	Codec  media.Codec
	// OnCodec, if set, says that the encoders can make either codec, and is told each time that they are to change.
	// Each frame then has its own, and the Codec is H.264. It must not call the Publisher.
	OnCodec func(media.Codec)
	Layers  int         // one to media.MaxLayers
	Basis   media.Basis // what each frame's Captured is the time of
	// Rates are what the layers' encoders are set to, if that is known.
	Rates []units.Bitrate
	// SetRate, if set, is told each new rate of an encoder above the base, which a thin uplink holds under its
	// entry in Rates. Without it, such a layer is shed whole. It must not call the Publisher.
	SetRate func(layer media.Layer, rate units.Bitrate)
	// SetThin, if set, is told whenever the uplink comes to lack room for some layer's entry in Rates, or ceases to. It needs SetRate.
	SetThin func(thin bool)
	// Relays are some relays of the cluster, in any order. One is enough: it names others.
	Relays []session.Address
	// RequestKeyframe asks the encoder to make a layer's next frame a keyframe.
	// Requests are already merged and rationed. It must not call the Publisher.
	RequestKeyframe func(layer media.Layer)
	// MayRest are the layers that are sent only while a relay wants them.
	MayRest media.LayerSet
	// Pause, if set, is told whose encoders may pause, whenever that changes. None may at first. It reports
	// whether they heed it: a layer that does not, and yet has no frames, has stopped. It must not call the Publisher.
	Pause func(layers media.LayerSet) (heeded bool)
	Rand  *rand.Rand
}

// Stats is how publishing is going.
type Stats struct {
	Relay, Standby session.Address // empty while there is none
	Failovers      int
	// Displaced says that a later publisher has the camera's name, and is shown in place of this one.
	Displaced bool
	// Refusal is why the last offer failed, until one succeeds. After
	// session.Denied the publisher has given up.
	Refusal *session.Refusal
}

// Publisher is a session.Machine.
type Publisher struct {
	config  Config
	shell   session.Shell
	lines   *failover.Lines
	source  *upload.Source
	senders []*upload.Sender // one for each line
	// rations repeat the relay's, which knows nothing of the keyframes that the
	// relay before it asked for.
	rations [media.MaxLayers]keyframe.Ration
	meters  [media.MaxLayers]media.Meter
	broken  [media.MaxLayers]bool // a frame was too large to send, so none decodes until a keyframe
	stagger stagger
	paused  media.LayerSet                 // as the encoder was last told
	rates   [media.MaxLayers]units.Bitrate // likewise
	thin    bool                           // likewise
	vp8At   units.Instant                  // when that was last needed
	// ahead is the highest keyframe lately asked for, and when it will have left.
	ahead struct {
		layer media.Layer
		until units.Instant
	}

	epoch     control.Epoch
	confirmed units.Instant // the active sender's, when last read
	heardAt   units.Instant // when that last moved
	welcomeAt units.Instant // when the active relay was last not leaving
	parted    session.ID    // the line left by a handover, still open for repairs
	partedAt  units.Instant
	failovers int
	scouting
	pleas
	forwarding

	deliveredAt units.Instant // when the newest packet that any relay has confirmed was sent
	kept        []byte        // the last Keepsake
	keptAt      units.Instant
	nonce       string // the active relay's last, as in a control.Contender
}

// New returns a publisher that connects at its first Advance.
func New(c Config, shell session.Shell) *Publisher {
	source := upload.NewSource(c.Codec, c.Rand)
	source.SetBasis(c.Basis)
	source.AllowRest(c.MayRest & (1<<c.Layers - 1))
	request := session.Request{Role: session.Publish, Camera: c.Camera, Steered: true, Codec: c.Codec, Layers: c.Layers, Run: source.Timeline()}
	if c.OnCodec != nil {
		request = withEitherCodec(request)
		source.SetCodec(c.Codec)
	}
	p := &Publisher{config: c, shell: shell, lines: failover.New(request, c.Relays, shell, c.Rand), source: source}
	for l, rate := range c.Rates {
		p.source.Declare(media.Layer(l), rate)
		p.meters[l].Declare(rate)
		p.rates[l] = rate
	}
	if c.SetRate != nil {
		source.AllowTrim()
	}
	return p
}

// WriteFrame sends a frame, whose Data it does not keep. All layers of one
// capture carry the same Timestamp and Captured. Call Advance after it.
func (p *Publisher) WriteFrame(now units.Instant, frame media.Frame) {
	size, meter := units.Bytes(len(frame.Data)), &p.meters[frame.Layer]
	meter.Add(now, frame.Timestamp, size, frame.Keyframe)
	p.rations[frame.Layer].Slow = slowness(now.Sub(frame.Captured))
	if frame.Keyframe {
		charged := min(frame.Captured, now) // or a source's wrong clock would put off the next until then
		// One that is too old to send answers nobody. By its capture it would be paid
		// for already, and each frame of a backlog would be made a keyframe in turn.
		if now.Sub(charged) >= media.Deadline {
			charged = now
		}
		p.rations[frame.Layer].Seen(charged, size, meter.Rung(now).Rate)
	}
	switch l := frame.Layer; {
	case size > media.MaxFrameSize:
		p.broken[l] = true
	case frame.Keyframe || !p.broken[l]:
		p.broken[l] = false
		p.source.Write(now, frame)
	}
}

// Fit says how large a datagram the path passes: see [upload.Source.Fit].
func (p *Publisher) Fit(datagram int) { p.source.Fit(datagram) }

// Explain tells the relay what the source's delay is made of: see [upload.Source.Explain].
// Call Advance after it.
func (p *Publisher) Explain(now units.Instant, clock media.Timestamp, delay media.SourceDelay) {
	if l := p.lines.Active; l != nil {
		if sender := p.sender(l.Session); sender != nil {
			delay = sender.Onward(now, delay)
		}
	}
	p.source.Explain(now, clock, delay)
}

// Alive says that the camera has pictures: see [upload.Source.Alive]. Call Advance after it.
func (p *Publisher) Alive(now units.Instant, clock media.Timestamp) { p.source.Alive(now, clock) }

// State gives the program's own measurement of a layer: see [upload.Stated]. Call Advance after it.
func (p *Publisher) State(l media.Layer, stated upload.Stated) { p.source.State(l, stated) }

// Delay returns the last such account, with what the uplink adds.
func (p *Publisher) Delay(now units.Instant) media.SourceDelay { return p.source.Delay(now) }

// Close ends all sessions, for good.
func (p *Publisher) Close() {
	p.closeParted()
	p.lines.Close()
}

// Stats returns how publishing is going.
func (p *Publisher) Stats() Stats {
	stats := Stats{Failovers: p.failovers, Displaced: p.source.Title.Displaced, Refusal: p.lines.Refusal()}
	if l := p.lines.Active; l != nil {
		stats.Relay = l.Relay
	}
	if l := p.lines.Standby(); l != nil {
		stats.Standby = l.Relay
	}
	return stats
}

// Late returns how far overdue the active relay's answer to a Ping is, or zero if there is no such relay.
func (p *Publisher) Late(now units.Instant) time.Duration {
	if l := p.lines.Active; l != nil {
		return l.Late(now)
	}
	return 0
}

// Informant returns a relay that may know of more than it has named, or "".
func (p *Publisher) Informant() session.Address { return p.lines.Informant() }

// Enlist takes all the cluster's relays.
func (p *Publisher) Enlist(relays []session.Address) { p.lines.Enlist(relays) }

// Opened implements session.Machine.
func (p *Publisher) Opened(now units.Instant, id session.ID, terms session.Terms) {
	if l := p.lines.Opened(now, id, terms); l != nil {
		p.senders = append(p.senders, upload.Publish(upload.Config{Session: id, Terms: terms, Out: p.shell}, p.source))
		p.endScouting(l)
		p.handBack(now, id) // before any video, so that the relay judges rightly from the start
	}
}

// Closed implements session.Machine.
func (p *Publisher) Closed(now units.Instant, id session.ID, why session.Refusal) {
	if id == p.parted {
		p.parted = 0
	}
	if l := p.lines.Active; l != nil && l.Session == id {
		p.sender(id).Stop()
	}
	p.lines.Closed(now, id, why)
}

// Receive implements session.Machine.
func (p *Publisher) Receive(now, _ units.Instant, id session.ID, datagram []byte) {
	if kind, body, ok := control.Parse(datagram); ok {
		if l := p.lines.Line(id); l != nil {
			p.lines.Receive(now, l, kind, body)
			var title control.Title
			switch {
			case kind == control.KindTitle && l == p.lines.Active && json.Unmarshal(body, &title) == nil:
				p.source.Title = title
			case kind == control.KindContender:
				p.hearOfRival(now, l, body)
			case kind == control.KindPlea:
				p.passPlea(now, l, body)
			case kind == control.KindKeepsake:
				p.keep(now, body)
			case kind == control.KindPong:
				p.handBack(now, id)
			}
		}
	}
	if sender := p.sender(id); sender != nil {
		sender.Receive(now, datagram)
	}
}

// Advance implements session.Machine.
func (p *Publisher) Advance(now units.Instant) units.Instant {
	p.lines.Grace = p.source.Grace()
	next := p.steer(now)
	next = min(next, p.lines.Advance(now))
	p.senders = slices.DeleteFunc(p.senders, func(s *upload.Sender) bool {
		return s.Session != p.parted && p.lines.Line(s.Session) == nil
	})
	for _, sender := range p.senders {
		next = min(next, sender.Advance(now))
	}
	p.trimEncoder(now)
	p.pauseEncoder(now)
	p.chooseCodec(now)
	return min(next, p.askEncoder(now))
}

func (p *Publisher) trimEncoder(now units.Instant) {
	if p.config.SetRate == nil {
		return
	}
	for l, rate := range p.source.Rates(now) {
		if rate != p.rates[l] {
			p.rates[l] = rate
			p.config.SetRate(media.Layer(l), rate)
		}
	}
	if thin := p.lacksRoom(now, p.config.Layers); thin != p.thin && p.config.SetThin != nil {
		p.thin = thin
		p.config.SetThin(thin)
	}
}

func (p *Publisher) pauseEncoder(now units.Instant) {
	if layers := p.source.Needless(now); layers != p.paused && p.config.Pause != nil {
		if p.paused = layers; p.config.Pause(layers) {
			p.source.Paused(layers)
		}
	}
}

func (p *Publisher) sender(id session.ID) *upload.Sender {
	if i := slices.IndexFunc(p.senders, func(s *upload.Sender) bool { return s.Session == id }); i >= 0 {
		return p.senders[i]
	}
	return nil
}

// queueKeyframe holds back the keyframes of higher layers while this one has the
// uplink. They would leave no sooner for being made at once, and would be that
// much older: on a tight uplink, too old.
func (p *Publisher) queueKeyframe(now units.Instant, layer media.Layer) {
	var all units.Bitrate
	for l := range p.meters {
		all += p.meters[l].Rung(now).Rate
	}
	if rung := p.meters[layer].Rung(now); layer > media.Base && all > 0 {
		p.ahead.layer, p.ahead.until = layer, now.Add(all.TimeFor(rung.Keyframe))
	}
}

// askEncoder passes on the requests for keyframes that the rations allow.
func (p *Publisher) askEncoder(now units.Instant) units.Instant {
	next := units.Never
	if p.lines.Active == nil {
		return next
	}
	sender := p.sender(p.lines.Active.Session)
	waiting := sender.Keyframes()
	p.stagger.keepTo(sender.Layers())
	for l := range media.Layer(p.config.Layers) {
		need := keyframe.None
		if waiting.Has(l) {
			need = keyframe.Again // the relay keeps its requests apart, where it should
		} else if p.stagger.movesAt(l) <= now || p.broken[l] {
			need = keyframe.Wanted
		} else {
			next = min(next, p.stagger.movesAt(l))
		}
		if need != keyframe.None && l > p.ahead.layer && now < p.ahead.until {
			next = min(next, p.ahead.until)
			continue
		}
		ask, again := p.rations[l].Ask(now, need)
		if ask {
			p.queueKeyframe(now, l)
			p.config.RequestKeyframe(l)
			p.stagger.note(now, l, p.config.Rand)
		}
		next = min(next, again)
	}
	return next
}
