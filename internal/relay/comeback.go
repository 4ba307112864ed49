package relay

import (
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// A stock encoder does not say when it began, so each of its sessions would be
// the latest publisher of all. One that has been displaced is therefore remembered,
// by every relay that hears the Bus. A new session is taken for it on either ground:
//
//   - its RTP clock goes on from the old session's. One that starts anew is random (RFC 3550 §5.1).
//   - it is from the same address, on the same terms, and the old session was lost with its relay.
//
// Neither holds against a token in another's name, or of another rank. A token may be renewed, so otherwise it only decides between twins.
// An encoder that left by itself and has a new clock may have been restarted, and is new.
// One that goes while it has the name is remembered too, by its clock alone: another may begin in its absence.
// Its relay may die with no time to say so, and therefore tells of it now and then beforehand.

const (
	// rememberFor covers a relay's restart, and an encoder's wait before it tries again.
	rememberFor = time.Minute
	// holderEvery is how often one that has always had the name is told of. Every stock camera is such a one.
	holderEvery = 10 * time.Second
	// sameClock allows for an uplink's queue. A random clock is as near once in 24,000 times.
	sameClock = time.Second
	// maxClocks is enough for four layers and their repairs.
	maxClocks = 8
	// So many names are remembered, with so many encoders each.
	maxNames, maxEncoders = 4096, 4
)

// likeness is what a stock encoder is known by.
type likeness struct {
	First     control.Run       `json:"first"`  // the run of its first session, which names it in all
	Looks     uint32            `json:"looks"`  // a digest of its address and terms
	Clocks    []media.Timestamp `json:"clocks"` // what its streams' clocks read now
	Badge     session.Badge     `json:"badge,omitzero"`
	Displaced bool              `json:"displaced,omitempty"`
	// Left says that it hung up or fell silent, and Dropped that its relay is ending the session.
	Left    bool `json:"left,omitempty"`
	Dropped bool `json:"dropped,omitempty"`
}

// stockSource is a stock source's part in that.
type stockSource struct {
	first    control.Run
	looks    uint32
	badge    session.Badge
	clocks   []streamClock
	owing    bool   // as far as other relays were last told
	accounts uint32 // how often they have been

	namesake namesake
	twin     control.Run // the first run of an encoder that it has proved not to be

	offeredAt units.Instant
	toldAt    units.Instant // when other relays were last told of it
	askedAt   units.Instant // when an offer for its name last came, to any relay
	askingAt  units.Instant // when it last asked only because it had no video yet
	unheardAt units.Instant // when the Bus was last silent
}

type streamClock struct {
	ssrc    uint32
	reading media.Timestamp
	at      units.Instant
}

func looksOf(terms session.Terms) uint32 {
	digest := fnv.New32a()
	fmt.Fprint(digest, terms.Remote.Addr().Unmap(), terms.Formats, terms.Extensions, len(terms.Streams))
	return digest.Sum32()
}

// readClock notes the timestamp of a stock source's packet, and reports whether that is video.
// Sound and padding tell neither which encoder it is, nor that its picture goes on.
func (s *source) readClock(now, arrived units.Instant, datagram []byte) bool {
	var p wire.Packet
	if p.Parse(datagram, s.ingest.Terms.Extensions) != nil || len(p.Payload) == 0 {
		return false
	}
	if _, _, ok := codec.Identify(s.ingest.Terms.Formats, p.PayloadType); !ok {
		return false
	}
	if s.first == 0 {
		s.recall(now, p.Timestamp)
	}
	clock := streamClock{p.SSRC, p.Timestamp, arrived}
	if i := slices.IndexFunc(s.clocks, func(c streamClock) bool { return c.ssrc == p.SSRC }); i >= 0 {
		s.clocks[i] = clock
	} else if len(s.clocks) < maxClocks {
		s.clocks = append(s.clocks, clock)
	}
	return true
}

// tellOfEncoder tells all relays of a stock source, and whether its session is over.
// It says no more of one that has long been silent, which may have come back elsewhere.
func (s *source) tellOfEncoder(now units.Instant, over bool) {
	r, silent := s.camera.r, now.Sub(s.heard)
	over = over || silent > goneAfter || r.Drained()
	if s.first == 0 || s.yieldsTo == 0 && !over && !s.dueAsHolder(now) || silent > 2*goneAfter {
		return
	}
	s.toldAt = now
	dropped := s.yieldsTo != 0 && (over && r.draining() || s.stranded())
	known := likeness{First: s.first, Looks: s.looks, Badge: s.badge, Displaced: s.displaced, Left: over && !dropped, Dropped: dropped}
	for _, c := range s.clocks {
		known.Clocks = append(known.Clocks, c.reading.Add(now.Sub(c.at)))
	}
	word := rumour{Camera: s.camera.name, From: r.config.Address, Contender: s.describe(now), Encoder: &known}
	word.Contender.Name = "" // the Badge has its digest
	r.encoders.note(now, remembered{rumour: word, at: now})
	r.spread(word)
}

// dueAsHolder reports whether it is time to tell of one that has always had the name.
func (s *source) dueAsHolder(now units.Instant) bool {
	if s.toldAt == 0 { // one that is taken for new may yet prove not to be
		return s.first != s.run || now.Sub(max(s.offeredAt, s.unheardAt)) > askFor
	}
	return now.Sub(s.toldAt) >= holderEvery || now.Sub(s.askedAt) < dialTimeout
}

// stranded reports whether a session has yet to show that it outlived a pause of this relay. What waited to be read shows nothing.
func (s *source) stranded() bool {
	woke := s.camera.r.lag.wokeAt
	return s.offeredAt < woke && s.heard.Sub(woke) < goneAfter
}

// dropEncoders says, at the end of a drain, that the stock sources are about to lose their sessions.
func (r *Relay) dropEncoders(now units.Instant) {
	for _, c := range r.camerasByName() {
		for _, s := range c.sources {
			s.tellOfEncoder(now, true)
		}
		c.sendKeepsakes(now)
	}
}

// recall gives a source, at its first packet, the place of the encoder that it is, if any.
func (s *source) recall(now units.Instant, clock media.Timestamp) {
	r := s.camera.r
	const byLooks, byClock, byBoth = 1, 2, 3 // two that stamp by the time of day have one clock
	var best remembered
	surest := byLooks
	all := r.encoders.of(now, s.camera.name)
	own := func(e remembered) bool {
		return e.Encoder.First != s.first && e.Encoder.Looks == s.looks && s.badge.Token != 0 && e.Encoder.Badge.Token == s.badge.Token
	}
	for _, e := range all {
		var grounds int
		switch looks, goesOn := e.Encoder.Looks == s.looks, e.goesOn(now, clock); {
		case e.Encoder.First == s.first: // this very session
		case e.Encoder.First == s.twin, e.Contender.Rank != s.rank, differ(e.Encoder.Badge.Holder, s.badge.Holder):
		case differ(e.Encoder.Badge.Token, s.badge.Token) && slices.ContainsFunc(all, func(o remembered) bool {
			return own(o) && !o.stillSends(now) && (!goesOn || o.goesOn(now, clock))
		}):
		case e.holds():
			if goesOn && looks && !e.stillSends(now) {
				grounds = byBoth
			}
		case goesOn && looks:
			grounds = byBoth
		case goesOn && !e.stillSends(now):
			grounds = byClock
		case looks && r.dropped(now, e):
			grounds = byLooks
		}
		if grounds >= surest {
			best, surest = e, grounds
		}
	}
	if s.first = s.run; best.Encoder == nil {
		return
	}
	s.first, s.began, s.yieldsTo = best.Encoder.First, before(best.at, best.Contender.AgeMs), best.Contender.YieldsTo
	if !best.Encoder.Left && !best.Encoder.Dropped && best.From != r.config.Address && (best.holds() || surest != byBoth) {
		s.namesake = namesake{run: best.Contender.Run, relay: best.From, since: now}
	}
	s.camera.contenders.forget(best.Contender.Run) // or it could yield to its own old session
	if s.displaced = best.Encoder.Displaced; s.displaced {
		s.bar(now)
	}
	s.toldAt = 0
	s.tellOfEncoder(now, false) // so that no other is taken for it
}

// differ reports whether two digests are both known, and not the same.
func differ(a, b uint32) bool { return a != 0 && b != 0 && a != b }

// dropped reports whether an encoder lost its session through no act of its own.
func (r *Relay) dropped(now units.Instant, e remembered) bool {
	if e.Encoder.Left || e.Encoder.Dropped {
		return e.Encoder.Dropped
	}
	if e.From == r.config.Address {
		return e.at < max(r.reach.began, r.lag.wokeAt) // before this relay restarted, or woke
	}
	// Its relay has stopped speaking of it. That means nothing if it is the Bus that has stopped.
	n := r.neighbours[e.From]
	return now.Sub(e.at) > 3*hearsayEvery &&
		(r.cluster.SilentSince() > e.at.Add(3*hearsayEvery) || n != nil && now.Sub(n.answered) > 3*hearsayEvery)
}

// remembered is the last word of an encoder.
type remembered struct {
	rumour
	at units.Instant
}

func (e remembered) goesOn(now units.Instant, clock media.Timestamp) bool {
	return slices.ContainsFunc(e.Encoder.Clocks, func(was media.Timestamp) bool {
		return clock.Sub(was.Add(now.Sub(e.at))).Abs() < sameClock
	})
}

// holds reports whether it had always had the name, and was sending. It may be still, since such word is seldom renewed.
func (e remembered) holds() bool { return e.Contender.YieldsTo == 0 && !e.Encoder.Left }

// stillSends reports whether its old session has had video too lately for it to have dialled from somewhere else.
func (e remembered) stillSends(now units.Instant) bool {
	return !e.Encoder.Left && !e.Encoder.Dropped && now.Sub(before(e.at, e.Contender.SilentMs)) < 3*hearsayEvery
}

// encoders are those that a relay remembers, by camera. The one last heard of comes last.
type encoders map[string][]remembered

func (es encoders) of(now units.Instant, camera string) []remembered {
	all := slices.DeleteFunc(es[camera], func(e remembered) bool { return now.Sub(e.at) > rememberFor })
	if len(all) == 0 {
		delete(es, camera)
	} else {
		es[camera] = all
	}
	return all
}

func (w rumour) isOf(e remembered) bool { return e.Encoder.First == w.Encoder.First }

func (es encoders) note(now units.Instant, e remembered) {
	if es[e.Camera] == nil {
		for camera := range es {
			es.of(now, camera)
		}
		if len(es) == maxNames {
			return
		}
	}
	all := append(slices.DeleteFunc(es[e.Camera], e.isOf), e)
	es[e.Camera] = all[max(len(all)-maxEncoders, 0):]
}
