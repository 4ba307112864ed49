package token

import (
	"crypto/ed25519"
	"encoding/json"
)

// Proof is a relay's answer to a challenge. Over plain HTTP it does the work of a certificate.
type Proof struct {
	Relay string `json:"relay"` // its own URL
	// Direct says that the challenge came on the very connection that it names, and so through no proxy or NAT.
	Direct    bool              `json:"direct"`
	Key       ed25519.PublicKey `json:"key"` // the same on all relays of a cluster
	Signature []byte            `json:"signature"`
	// Endorsement, while the cluster's secret is being changed, is the other secret's signature of Key.
	Endorsement []byte `json:"endorsement,omitempty"`
	// Marks and NextMarks are for a page that can check no signature. It learns those of its next challenge in advance.
	Marks     []string `json:"marks,omitempty"`
	NextMarks []string `json:"next_marks,omitempty"`
}

// ProofKey returns the key with which a cluster's relays sign their Proofs. Anybody can work out that of no Secret.
func (s Secret) ProofKey() ProofKey {
	return ProofKey{private: ed25519.NewKeyFromSeed(s.derive("proof"))}
}

// BusKey returns the key with which a cluster's relays sign what they publish on NATS.
func (s Secret) BusKey() []byte { return s.derive("bus") }

// ProofKey signs Proofs.
type ProofKey struct {
	private     ed25519.PrivateKey
	endorsement []byte
}

// Public returns what its Proofs have as their Key.
func (k ProofKey) Public() ed25519.PublicKey { return k.private.Public().(ed25519.PublicKey) }

// Prove answers a challenge.
func (k ProofKey) Prove(challenge, relay string, direct bool) Proof {
	p := Proof{Relay: relay, Direct: direct, Key: k.Public(), Endorsement: k.endorsement}
	p.Signature = ed25519.Sign(k.private, p.signed(challenge))
	return p
}

// Answers reports whether the holder of p's Key made it, for this challenge.
func (p Proof) Answers(challenge string) bool {
	return len(p.Key) == ed25519.PublicKeySize && ed25519.Verify(p.Key, p.signed(challenge), p.Signature)
}

func (p Proof) signed(challenge string) []byte {
	text, _ := json.Marshal([]any{"steadycast proof 1", p.Relay, p.Direct}) // strings and a bool cannot fail
	return append(text, challenge...)
}
