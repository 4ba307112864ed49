package token

import (
	"crypto/ed25519"
	"crypto/tls"
	"time"
)

// Secrets are those that a relay accepts: the one that it uses, and while the cluster's is being changed, another.
type Secrets []Secret

// Pass is Secret.Pass for any of them.
func (ss Secrets) Pass(text, scope string, now time.Time) (Pass, error) {
	for _, s := range ss {
		if pass, err := s.Pass(text, scope, now); err == nil {
			return pass, nil
		}
	}
	return Pass{}, ErrStranger
}

// Marks returns each one's Mark of a text.
func (ss Secrets) Marks(text string) (marks []string) {
	for _, s := range ss {
		marks = append(marks, s.Mark(text))
	}
	return marks
}

// TLS is Secret.TLS with the first, toward a holder of any.
func (ss Secrets) TLS() (*tls.Config, error) { return ss[0].tlsToward(ss) }

// ProofKey returns the first one's, endorsed by the second's. So a client that knows only the old key can learn the new.
func (ss Secrets) ProofKey() ProofKey {
	key := ss[0].ProofKey()
	if len(ss) > 1 {
		key.endorsement = ed25519.Sign(ss[1].ProofKey().private, endorsed(key.Public()))
	}
	return key
}

// EndorsedBy reports whether the holder of a key has vouched for p's.
func (p Proof) EndorsedBy(key ed25519.PublicKey) bool {
	return ed25519.Verify(key, endorsed(p.Key), p.Endorsement)
}

func endorsed(key ed25519.PublicKey) []byte {
	return append([]byte("steadycast endorsement 1 "), key...)
}
