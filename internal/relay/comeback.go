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
	// holderEvery is how often one that has always had the name is told of. Every stock camera is such a one.
	holderEvery = 10 * time.Second
	// sameClock allows for an uplink's queue. A random clock is as near once in 24,000 times.
	sameClock = time.Second
	// maxClocks is enough for four layers and their repairs.
	maxClocks = 8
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

	namesake    namesake
	guessedFrom units.Instant // if it was known only by its looks, the time of the word that this rested on
	twin        control.Run   // the first run of an encoder that it has proved not to be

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
	// Relays of different versions compare these, so the IDs are those that every version agrees to.
	e := terms.Extensions
	extensions := struct{ TransportSeq, MID, RID, RepairedRID uint8 }{e.TransportSeq, e.MID, e.RID, e.RepairedRID}
	fmt.Fprint(digest, terms.Remote.Addr().Unmap(), terms.Formats, extensions, len(terms.Streams))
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
	word := observation{contender: s.contender, encoder: known, at: now}.report(now)
	word.From = r.config.Address
	s.camera.encoders.merge(word.observation(now))
	r.spread(rumour{Camera: s.camera.name, report: word})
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
func (m *machine) dropEncoders(now units.Instant) {
	for _, c := range m.camerasByName() {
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
	var best observation
	surest := byLooks
	all := s.camera.remembered(now)
	own := func(e observation) bool {
		return e.encoder.First != s.first && e.encoder.Looks == s.looks && s.badge.Token != 0 && e.encoder.Badge.Token == s.badge.Token
	}
	for _, e := range all {
		var grounds int
		switch looks, goesOn := e.encoder.Looks == s.looks, e.goesOn(now, clock); {
		case e.encoder.First == s.first: // this very session
		case e.encoder.First == s.twin, e.rank != s.rank, differ(e.encoder.Badge.Holder, s.badge.Holder):
		case differ(e.encoder.Badge.Token, s.badge.Token) && slices.ContainsFunc(all, func(o observation) bool {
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
	if s.first = s.run; best.encoder.First == 0 {
		return
	}
	s.first, s.began, s.yieldsTo = best.encoder.First, best.began, best.yieldsTo
	if !best.encoder.Left && !best.encoder.Dropped && best.relay != r.config.Address && (best.holds() || surest != byBoth) {
		s.namesake = namesake{run: best.run, relay: best.relay, since: now}
	}
	if surest == byLooks {
		s.guessedFrom = best.at
	}
	s.camera.contenders.forget(best.contender) // or it could yield to its own old session
	if s.displaced = best.encoder.Displaced; s.displaced {
		s.bar(now)
	}
	s.toldAt = 0
	s.tellOfEncoder(now, false) // so that no other is taken for it
}

// recallAgain is recall for the sources that were taken for new since then, before word came.
// All are judged again, even one that has yielded: the other may prove older than it seemed.
func (c *camera) recallAgain(now, since units.Instant) {
	for _, s := range c.sources {
		if !s.steered && s.first == s.run && s.began > since && len(s.clocks) > 0 {
			if s.recall(now, s.clocks[0].reading.Add(now.Sub(s.clocks[0].at))); s.first != s.run {
				s.renumber(now)
			}
		}
	}
}

// renumber gives a source that was misjudged another run, since others hold the old one to its age, or have yielded to it.
func (s *source) renumber(now units.Instant) {
	c, old := s.camera, s.contender
	c.contenders.forget(old)
	if s.run = c.r.newRun(); c.announced.Run == old.run {
		c.announced.Run = s.run
	}
	c.contenders.merge(s.observation()) // or until its next packet it would seem gone, and yield for good to any other
	c.reviewNow(now)
}

// differ reports whether two digests are both known, and not the same.
func differ(a, b uint32) bool { return a != 0 && b != 0 && a != b }

// dropped reports whether an encoder lost its session through no act of its own.
func (r *Relay) dropped(now units.Instant, e observation) bool {
	if e.encoder.Left || e.encoder.Dropped {
		return e.encoder.Dropped
	}
	if e.relay == r.config.Address {
		return e.at < max(r.reach.began, r.lag.wokeAt) // before this relay restarted, or woke
	}
	// Its relay has stopped speaking of it. That means nothing if it is the Bus that has stopped.
	contact := r.cluster.Contact(e.relay)
	return now.Sub(e.at) > 3*hearsayEvery &&
		(r.cluster.SilentSince() > e.at.Add(3*hearsayEvery) || contact.Since != 0 && now.Sub(contact.AnsweredAt) > 3*hearsayEvery)
}

func (e observation) goesOn(now units.Instant, clock media.Timestamp) bool {
	return slices.ContainsFunc(e.encoder.Clocks, func(was media.Timestamp) bool {
		return clock.Sub(was.Add(now.Sub(e.at))).Abs() < sameClock
	})
}

// holds reports whether it had always had the name, and was sending. It may be still, since such word is seldom renewed.
func (e observation) holds() bool { return e.yieldsTo == 0 && !e.encoder.Left }

// stillSends reports whether its old session has had video too lately for it to have dialled from somewhere else.
func (e observation) stillSends(now units.Instant) bool {
	return !e.encoder.Left && !e.encoder.Dropped && now.Sub(e.sentAt) < 3*hearsayEvery
}

// mistakenFor reports whether a session has been given the place of an encoder that had left by itself, though it has a new clock.
func (e observation) mistakenFor(now units.Instant, old observation) bool {
	goesOn := slices.ContainsFunc(e.encoder.Clocks, func(clock media.Timestamp) bool { return old.goesOn(now, clock) })
	return e.id() == old.id() && e.run != old.run && old.encoder.Left && !goesOn
}
