package token

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Secret is what the relays of one cluster share. It never crosses the network:
// they show each other only what is derived from it.
type Secret string

const (
	minSecret       = 20
	clusterAudience = "steadycast-cluster"
	// credentialLife is long only to forgive relays whose clocks disagree.
	credentialLife = 10 * time.Minute
)

// NewSecret returns a random Secret.
func NewSecret() Secret { return Secret(rand.Text()) }

// Validate returns an error if s could be guessed.
func (s Secret) Validate() error {
	if len(s) < minSecret {
		return fmt.Errorf("the cluster secret has %d characters and needs %d; make one with: steadycast token secret", len(s), minSecret)
	}
	return nil
}

// Credential returns a short-lived token with which a relay may ask another
// for one thing, its scope. Overheard, it is good for nothing else.
func (s Secret) Credential(scope string, now time.Time) string {
	text, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.RegisteredClaims{
		Subject: scope, Audience: jwt.ClaimStrings{clusterAudience}, ExpiresAt: jwt.NewNumericDate(now.Add(credentialLife)),
	}).SignedString(s.derive("credential")) // HMAC fails only for a key that is not bytes
	return text
}

// Mark returns a few letters for a text, which only a holder of the secret can work out.
func (s Secret) Mark(text string) string {
	return base32.StdEncoding.EncodeToString(s.derive("mark " + text)[:10])
}

// ErrStranger is returned for a credential or certificate from outside the cluster.
var ErrStranger = errors.New("this is only for the cluster's relays, which must share one cluster secret and agree on the time")

// Check returns nil if text is a Credential for the scope.
func (s Secret) Check(text, scope string, now time.Time) error {
	_, err := s.Pass(text, scope, now)
	return err
}

// Pass is Check for a session, which lasts only as long as the Credential.
func (s Secret) Pass(text, scope string, now time.Time) (Pass, error) {
	var c jwt.RegisteredClaims
	if s == "" || parse(text, &c, s.derive("credential"), now, clusterAudience, "HS256") != nil || c.Subject != scope {
		return Pass{}, ErrStranger
	}
	return Pass{Subject: "relay", Expires: c.ExpiresAt.Time}, nil
}

// TLS returns a configuration, for either end, that connects only to another
// holder of the secret. All derive the same key pair, and each end pins it.
func (s Secret) TLS() (*tls.Config, error) { return s.tlsToward(Secrets{s}) }

func (s Secret) tlsKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.derive("tls")) }

func (s Secret) tlsToward(peers Secrets) (*tls.Config, error) {
	private := s.tlsKey()
	public := private.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // there is no chain and no name; VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			for _, peer := range peers {
				if len(state.PeerCertificates) > 0 && peer.tlsKey().Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
					return nil
				}
			}
			return ErrStranger
		},
	}, nil
}

func (s Secret) derive(purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, []byte(s), nil, "steadycast "+purpose, 32) // fails only for far longer keys
	return key
}
