package relay

import (
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A publisher carries word of its rivals between relays, and may lie. A seal shows that a rival has had a name and rank,
// but can be repeated. That is enough against the carrier and those that it could displace anyway.
// Against a higher rank than its own, word must answer a nonce of the relay that hears it.

// A nonce is replaced after nonceEvery, and is good for twice that. Its answer takes two round trips and hearsayEvery.
const nonceEvery = 2 * time.Second

// maxNonceSize keeps the answer within a datagram.
const maxNonceSize = 32

type nonce struct {
	text string
	at   units.Instant
}

// nonces are those that one publisher carries.
type nonces struct {
	given   [2]nonce // by this relay, the newer first
	brought string   // from its active relay
}

// sealed vouches for the name and rank in word that a publisher is to carry to another relay.
func (c *camera) sealed(word control.Contender) control.Contender {
	if word.Seal = ""; c.r.config.Seal != nil && (word.Name != "" || word.Rank != 0) {
		word.Seal = c.r.config.Seal(fmt.Sprintf("publisher %s %d %d %s", c.name, word.Run, word.Rank, word.Name))
	}
	return word
}

func (c *camera) hasSeal(word control.Contender) bool {
	return sealsAgree(c.sealed(word).Seal, word.Seal)
}

// sealsAgree asks for one part in common. While the cluster's secret is being changed, a seal has one for each secret.
func sealsAgree(a, b string) bool {
	for own := range strings.FieldsSeq(a) {
		for shown := range strings.FieldsSeq(b) {
			if subtle.ConstantTimeCompare([]byte(shown), []byte(own)) == 1 {
				return true
			}
		}
	}
	return false
}

// answering vouches for all of word, as said after nonce was made.
func (c *camera) answering(nonce string, word control.Contender) control.Contender {
	if word.Nonce, word.Proof = "", ""; nonce != "" && word.Seal != "" {
		word.Nonce, word.Proof = nonce, c.r.config.Seal(fmt.Sprintf("answer %s %d %d %d %d %d %t %q",
			c.name, word.Run, word.Rank, word.AgeMs, word.SilentMs, word.YieldsTo, word.Withheld, nonce))
	}
	return word
}

// needsProof reports whether sealed word could take the name from a publisher that outranks its carrier.
func (s *source) needsProof(now units.Instant, word control.Contender) bool {
	return word.Rank > s.rank && slices.ContainsFunc(s.camera.contenders, func(o observation) bool {
		return o.rank > s.rank && o.sentAt > s.camera.goneBy(now) && (o.run != word.Run || o.withheld || word.Withheld)
	})
}

// hasProof reports whether sealed word answers a nonce that the source was lately given.
func (s *source) hasProof(now units.Instant, word control.Contender) bool {
	recent := slices.ContainsFunc(s.nonces.given[:], func(n nonce) bool { return n.text == word.Nonce && now.Sub(n.at) < 2*nonceEvery })
	return recent && sealsAgree(s.camera.answering(word.Nonce, word).Proof, word.Proof)
}

// sendNonce gives the source one to take to its standby. It is made with the cluster's secret, so it cannot be foreseen.
func (s *source) sendNonce(now units.Instant) {
	r, given := s.camera.r, &s.nonces.given
	if given[0].text == "" || now.Sub(given[0].at) >= nonceEvery {
		text, _, _ := strings.Cut(r.config.Seal(fmt.Sprintf("nonce %s %d %d", r.config.Address, s.id, now)), " ")
		given[0], given[1] = nonce{text, now}, given[0]
	}
	r.send(s.id, control.KindContender, control.Contender{Nonce: given[0].text})
}
