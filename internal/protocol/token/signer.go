package token

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Signer makes tokens. It belongs with whoever hands them out, not on a relay.
type Signer struct{ key ed25519.PrivateKey }

// NewSigner returns a Signer with a fresh Ed25519 key.
func NewSigner() *Signer {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return &Signer{ed25519.NewKeyFromSeed(seed)}
}

// ParseSigner reads what PrivatePEM wrote.
func ParseSigner(text []byte) (*Signer, error) {
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return &Signer{key}, nil
		}
	}
	return nil, errors.New("not an Ed25519 private key in PEM form; make one with: steadycast token keygen")
}

// PrivatePEM returns the signing key.
func (s *Signer) PrivatePEM() []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(s.key) // fails only for other types of key
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// PublicPEM returns the key that relays check tokens with.
func (s *Signer) PublicPEM() []byte {
	der, _ := x509.MarshalPKIXPublicKey(s.key.Public())
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})
}

// Sign returns a token that gives the grant to subject until it expires.
func (s *Signer) Sign(subject string, grant Grant, expires time.Time) (string, error) {
	if err := grant.Validate(); err != nil {
		return "", err
	}
	text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{
		RegisteredClaims: jwt.RegisteredClaims{
			Subject: subject, Audience: jwt.ClaimStrings{audienceAt(grant.At)}, ExpiresAt: jwt.NewNumericDate(expires),
			IssuedAt: jwt.NewNumericDate(time.Now()), // so that it outlives an earlier revocation of its name
			ID:       rand.Text()[:12],               // or two that are made in one second would share one count of sessions
		},
		Grant: grant,
	}).SignedString(s.key)
	if err := cmp.Or(err, CheckSize(text)); err != nil {
		return "", err
	}
	return text, nil
}

// keyID names a public key by its hash.
func keyID(key crypto.PublicKey) string {
	der, _ := x509.MarshalPKIXPublicKey(key)
	sum := sha256.Sum256(der)
	return base64.RawURLEncoding.EncodeToString(sum[:9])
}
