package upload

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send"
)

// A pull's packets come paced already, and most links between relays are far faster than they are.
// So they go on as they come, and the pacer and the governor have a say only once the link shows a limit.

const (
	// The signs of one are an overflow, a queue of congested, or a bottleneck under ample times the video.
	congested, ample = 30 * time.Millisecond, 2.5
	// governFor outlasts the time between two keyframes, which may be all that meets the limit.
	governFor = 30 * time.Second
)

// pull is what a Sender keeps only for a Pull session.
type pull struct {
	governedUntil   units.Instant // zero while the link has shown no limit
	random          *rand.Rand
	forwards        *Source             // nil unless the far end takes the session for a publisher's
	link            *control.SharedLink // nil unless it is an edge's
	shared, watched bool                // that has been short of room; the far end wants some layer
	waking          bool                // a forwarded base layer rests, or has yet to have a keyframe since
	// arrivalAge is how old each track's newest packet was when it came, and seen is where the track then ended.
	arrivalAge [media.MaxLayers]time.Duration
	seen       [media.MaxLayers]media.Index
}

// Serve returns the sender for a Pull session. It sends the layers that the far end wants and the link
// has room for: Advance it whenever one of their tracks has grown, or the camera's Ladder may have changed.
func Serve(c Config, camera *media.Camera) *Sender {
	s := newSender(c, camera)
	s.pull.random = rand.New(rand.NewPCG(uint64(c.Session), uint64(camera.Timeline)))
	s.governor, s.flight.Gauge.RTT = new(s.pull.newGovernor()), 0
	return s
}

func (p *pull) newGovernor() governor {
	g := newGovernor(p.random)
	g.pulled = true
	return g
}

// Expect gives a pull its round trip, until reports do.
func (s *Sender) Expect(rtt time.Duration) {
	if g := &s.flight.Gauge; g.Reported == 0 {
		g.RTT = rtt
	}
}

// governed reports whether packets wait for the pacer, and layers may be shed.
func (s *Sender) governed() bool { return s.source != nil || s.pull.governedUntil != 0 }

// serve is Advance for a Pull session.
func (s *Sender) serve(now units.Instant) units.Instant {
	ladder, g := s.camera.Ladder(now), s.governor
	if lowest := ladder.Highest(media.Base); int(lowest) >= g.carried() { // it is sent come what may
		g.selector.Resume(now, lowest, g.selector.Failures())
	}
	carried, sending := g.carried(), g.sending(now)
	video := needsOf(only(ladder, s.wanted))[sending].mean
	for i := range s.lanes {
		l, rung := &s.lanes[i], &ladder[i]
		rung.Earlier = rung.Withheld && s.pull.link != nil
		if rung.Live && i >= carried {
			rung.Live, rung.Resting, rung.Withheld = false, false, true
		}
		if i >= sending {
			l.stop()
		} else if !l.on && s.wanted.Has(l.layer) {
			l.start(nil)
		}
		if head := l.track.Head(); head != s.pull.seen[i] && l.track.At(head-1) != nil {
			s.pull.seen[i], s.pull.arrivalAge[i] = head, now.Sub(l.track.At(head-1).Captured)
		}
	}
	next := units.Never
	if s.pull.forwards != nil {
		next = s.restBase(now, &ladder)
	}
	next = min(next, s.tell(now, ladder), s.sendDeferred(now))
	s.planParity(now, &ladder, video)
	if s.governed() && s.Layers() != 0 {
		return min(next, s.sendPaced(now, &ladder, video))
	}
	s.held = 0
	for i := range s.lanes {
		for s.sendNext(now, &s.lanes[i]) > 0 {
		}
	}
	return next
}

// follow starts and stops a pull's lanes.
func (s *Sender) follow(now units.Instant, want *control.Want) {
	for i := range s.lanes {
		if l := &s.lanes[i]; !want.Layers.Has(l.layer) {
			l.on, l.asked = false, false
		} else if !l.on && i < s.governor.sending(now) {
			if l.start(want.Held[i]); want.Held[i] == nil {
				l.next = l.track.JustMissed()
			}
			s.planned = 0 // its first keyframe is the worst to lose
		}
	}
}

// pullLoad returns what a pull asks of its link. To offer a layer takes room for it beside those below that are wanted.
func (s *Sender) pullLoad(ladder media.Ladder) load {
	l := load{sent: needsOf(only(ladder, s.wanted)), resting: ^s.wanted}
	for top := range media.Layer(media.MaxLayers) {
		l.needs[top+1] = needsOf(only(ladder, s.wanted.With(ladder.Highest(top))))[top+1]
	}
	return l
}

// watchForLimit takes a reading of a pull's link, which carries video, and begins or ends its being governed.
func (s *Sender) watchForLimit(now units.Instant, r reading, ladder *media.Ladder, video units.Bitrate) {
	f, p := &s.flight, &s.pull
	switch {
	case f.losses.overflowing, r.queue > congested, f.bottleneck.ceiling() < video.Times(ample):
		p.governedUntil = now.Add(governFor)
	case s.governed() && now > p.governedUntil && ladder.Above(s.governor.selector.Layer()) == media.NoLayer:
		p.governedUntil, *s.governor = 0, p.newGovernor()
		f.Pacer = send.Pacer{}
	}
}

// only returns a ladder with no layers but those.
func only(ladder media.Ladder, layers media.LayerSet) media.Ladder {
	for l := range ladder {
		ladder[l].Live = ladder[l].Live && layers.Has(media.Layer(l))
	}
	return ladder
}

// State is how a link is doing, for operators.
type State struct {
	Layers   media.LayerSet `json:"layers"`   // being sent
	Withheld media.LayerSet `json:"withheld"` // for which it has no room
	Rate     units.Bitrate  `json:"rate"`
	RTT      time.Duration  `json:"rtt"`
	Loss     float64        `json:"loss"`   // the share of packets, by chance
	Parity   float64        `json:"parity"` // packets for each of its highest layer's
}

// State returns that of a pull's link.
func (s *Sender) State(now units.Instant) State {
	f := &s.flight
	state := State{Layers: s.Layers(), RTT: f.Gauge.RTT, Loss: f.losses.share()}
	for i := range s.lanes {
		if l := &s.lanes[i]; l.on {
			state.Rate, state.Parity = f.Gauge.Received(), l.parity.share
		} else if i >= s.governor.carried() && l.track.Rung(now).Live {
			state.Withheld = state.Withheld.With(l.layer)
		}
	}
	return state
}

// Doubt says that what was sent between from and until may have left late, which is not the link's doing.
func (s *Sender) Doubt(from, until units.Instant) { s.flight.Ledger.Doubt(from, until) }

// Stalled says that the sender has just been held up. The backlog that this leaves is no shortage.
func (s *Sender) Stalled(now units.Instant) {
	s.governor.interrupt(now)
	s.governor.shortage.resume()
}
