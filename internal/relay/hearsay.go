package relay

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// Two relays that cannot pull from each other may still have something between
// them: the Bus, or a publisher that stands by on the far side. Word of a rival
// goes by those too. Only what is known at first hand is passed on, or one that
// has gone could be kept alive by going round.

const (
	// rivalsSubject is where relays speak of publishers that share a name.
	rivalsSubject = "rivals"
	// hearsayEvery lets several words be lost before a publisher is taken to have gone.
	hearsayEvery = 200 * time.Millisecond
	// A rival that seems less than slowestBus later may owe that to the Bus. Its relay is given as long to say how things seem there.
	slowestBus = 5 * time.Second
)

// rumour is the message on rivalsSubject.
type rumour struct {
	Camera string `json:"camera"`
	report        // of a rival, or if it has an Encoder, of one that is to be known again
	// LeadsMs is how much later than the Contender each rival seems to have begun, by the Bus's word.
	LeadsMs map[control.Run]int64 `json:"leads_ms,omitempty"`
	// Asks is for what is remembered of the camera's encoders, and Kept is an answer.
	Asks bool     `json:"asks,omitempty"`
	Kept []report `json:"kept,omitempty"`
	// Arrears is how far a stock encoder is behind.
	Arrears *account `json:"arrears,omitempty"`
}

// hearsay is a camera's part in that.
type hearsay struct {
	spreadAt   units.Instant
	rumouredAt units.Instant // when the Bus last told of another publisher than the one here
	shared     bool          // several publishers have sessions here
}

func (c *camera) spreadWord(now units.Instant, latest contender) {
	var run control.Run
	c.shared = slices.ContainsFunc(c.sources, func(s *source) bool {
		if s.run == 0 || now.Sub(s.heard) > goneAfter {
			return false
		}
		other := run != 0 && s.run != run
		run = s.run
		return other
	})
	if now.Sub(c.spreadAt) < hearsayEvery {
		return
	}
	c.spreadAt = now
	for _, s := range c.sources {
		if c.shared && s.steered && s.epoch == control.Standby && now.Sub(s.heard) <= goneAfter {
			c.r.send(s.id, control.KindContender, c.rivalOf(now, s))
		}
		s.askOfEncoder(now)
		s.tellOfEncoder(now, false)
		s.tellOfArrears(now)
	}
	c.sendKeepsakes(now)
	s := c.sending(now)
	if s == nil {
		return
	}
	doubled := c.doubledSince != 0 && s.sentAt.Sub(c.doubledSince) > overlap
	if doubled || s.barred && latest.run == s.run || c.rumouredAt > c.goneBy(now) {
		c.r.spread(rumour{Camera: c.name, report: report{Contender: s.describe(now)}, LeadsMs: c.leads(s)})
	}
}

// rivalOf returns the best of the other publishers that are here, sending or standing by, or none.
func (c *camera) rivalOf(now units.Instant, s *source) control.Contender {
	var others observations
	for _, other := range c.sources {
		if o := other.contender; o.run != 0 && o.run != s.run {
			o.sentAt = max(o.sentAt, other.vouchedAt)
			others.merge(o.observation())
		}
	}
	if best, found := others.latest(c.goneBy(now)); found {
		return c.answering(s.nonces.brought, c.sealed(best.describe(now)))
	}
	return control.Contender{}
}

// hearContender takes a publisher's word: of itself if it stands by, or of a rival that its standby knows.
func (s *source) hearContender(now, arrived units.Instant, word control.Contender) {
	if word.Run == s.run {
		s.vouchedAt, s.nonces.brought = before(arrived, word.SilentMs), word.Nonce[:min(len(word.Nonce), maxNonceSize)]
		word.AgeMs, word.Name, word.Rank = arrived.Sub(s.began).Milliseconds(), s.name, s.rank
		if s.yieldsTo == 0 {
			s.yieldsTo = word.YieldsTo
		}
	} else if !s.camera.hasSeal(word) {
		word.Name, word.Rank = "", 0
	} else if s.needsProof(now, word) {
		if s.sendNonce(now); !s.hasProof(now, word) {
			return
		}
	}
	s.camera.hearOf(now, arrived, "", word)
}

func (r *Relay) spread(word rumour) {
	word.From = r.config.Address
	message, _ := json.Marshal(word)
	r.bus.Publish(rivalsSubject, message)
}

func (r *Relay) heardRumour(now units.Instant, message []byte) error {
	var word rumour
	if err := json.Unmarshal(message, &word); err != nil {
		return err
	}
	r.within(now, cameraNamed{r.machine, word.Camera}, func(now units.Instant) {
		r.config.Guard.Try(0, func() { word.tell(now, r) }) // every relay is sent the same message
	})
	return nil
}

func (word rumour) tell(now units.Instant, r *Relay) {
	switch c := r.cameras[word.Camera]; {
	case word.Encoder.First != 0:
		rec, o := r.record(now, word.Camera), word.observation(now)
		if slices.ContainsFunc(rec.encoders, func(e observation) bool { return o.mistakenFor(now, e) }) {
			r.remind(now, word.Camera) // its relay cannot have heard that it left, and this word is about to replace that
		}
		if rec.encoders.merge(o); !o.encoder.Displaced && (c == nil || c.sending(now) == nil) {
			rec.announced = o.identity() // if its relay dies, the next to have the name may come to this one
		}
	case word.Arrears != nil:
		if word.Arrears.Own {
			word.Arrears.from = word.From
		}
		r.hearOfArrears(now, word.Camera, *word.Arrears)
	case word.Asks:
		r.remind(now, word.Camera)
		r.remindOfArrears(now, word.Camera)
	case word.Kept != nil:
		r.learn(now, now, word.Camera, word.Kept)
	case c != nil:
		if s := c.sending(now); s != nil && s.run != word.Contender.Run {
			if c.rumouredAt = now; c.borneOut(now, &word.Contender) && !c.disputed(now, s, word) {
				c.hearOf(now, now, word.From, word.Contender)
			}
		}
	}
}

// borneOut reports whether the Bus's word of a rival may be believed. What has waited, in the Bus or while
// this relay stood still, makes a publisher seem to have begun that much later, and whoever yields to it does so for
// good. But it comes in a burst, in which each word moves that beginning back. So the beginning must first stand.
func (c *camera) borneOut(now units.Instant, word *control.Contender) bool {
	const stands = hearsayEvery / 2
	if _, known := c.contenders.find(word.Run); known { // its beginning can only move back
		return true
	}
	began := before(now, word.AgeMs)
	if first, ok := c.rumoured.find(word.Run); ok && first.began.Sub(began) < stands {
		word.AgeMs = max(word.AgeMs, now.Sub(first.began).Milliseconds())
		return now.Sub(first.sentAt) >= stands
	}
	c.rumoured.expire(now.Add(-goneAfter))
	c.rumoured.merge(contender{run: word.Run, began: began, sentAt: now}.observation())
	return false
}

func (c *camera) leads(s *source) map[control.Run]int64 {
	leads := map[control.Run]int64{}
	for _, o := range c.rumoured {
		leads[o.run] = o.began.Sub(s.began).Milliseconds()
	}
	return leads
}

// disputed reports whether a rival may only seem later than s. Where the Bus delays all word by more than
// lay between two beginnings, each seems the later to the other's relay. The one that is seems so by more.
func (c *camera) disputed(now units.Instant, s *source, word rumour) bool {
	rival := word.Contender
	first, heard := c.rumoured.find(rival.Run)
	if _, known := c.contenders.find(rival.Run); known || !heard || rival.Rank != s.rank || rival.YieldsTo == s.run || s.yieldsTo == rival.Run {
		return false
	}
	lead := first.began.Sub(s.began).Milliseconds()
	theirs, said := word.LeadsMs[s.run]
	switch {
	case lead < 0, lead > slowestBus.Milliseconds():
		return false
	case !said:
		return now.Sub(first.sentAt) < slowestBus
	}
	return theirs > lead || theirs == lead && s.run > rival.Run
}
