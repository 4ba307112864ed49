package token

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/asn1"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/golang-jwt/jwt/v5"
)

// Keys are the public keys that a relay trusts. There are two during a rotation.
type Keys []key

type key struct {
	id     string
	public crypto.PublicKey
}

// ParseKeys reads public keys, as PEM or a JWKS: Ed25519, or for a firm's own issuer also
// ECDSA P-256 or RSA. A Blank text gives no keys, which accept no token.
// With ErrPassedOver it returns the keys that can be used.
func ParseKeys(text []byte) (Keys, error) {
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		return parseJWKS(text)
	}
	var keys Keys
	var passedOver []error
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		public, err := x509.ParsePKIXPublicKey(block.Bytes)
		if block.Type != "PUBLIC KEY" {
			err = fmt.Errorf("found a %s; a relay wants only public keys, as in the .pub file from: steadycast token keygen", block.Type)
		} else if err != nil {
			err = fmt.Errorf("key %d: %w", len(keys)+len(passedOver)+1, err)
		}
		switch more, damage := asn1.Unmarshal(block.Bytes, &asn1.RawValue{}); {
		case err == nil:
			keys = append(keys, key{keyID(public), public})
		case damage != nil || len(more) > 0 || strings.Contains(block.Type, "PRIVATE"):
			return nil, err
		default: // it is whole, but of a kind that cannot be used
			passedOver = append(passedOver, err)
		}
	}
	// pem.Decode passes over a damaged block in silence, which would withdraw its key.
	// Zeros are what a crash leaves of a write.
	if boundaries(text) != 2*(len(keys)+len(passedOver)) || bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("a key is cut off or damaged, beside %d that are whole; write the file again", len(keys))
	}
	if len(passedOver) > 0 {
		return keys, fmt.Errorf("%w: %w", ErrPassedOver, passedOver[0])
	}
	if len(keys) == 0 && !Blank(text) {
		return nil, errors.New("no PEM public key; make one with: steadycast token keygen")
	}
	return keys, nil
}

// boundaries counts the lines that are a block's BEGIN or END, or what is left of one.
func boundaries(text []byte) (n int) {
	for line := range bytes.Lines(text) {
		line = bytes.TrimSpace(line)
		for _, boundary := range [][]byte{[]byte("-----BEGIN"), []byte("-----END")} {
			if len(line) > 0 && (bytes.HasPrefix(line, boundary) || bytes.HasPrefix(boundary, line)) {
				n++
				break
			}
		}
	}
	return n
}

// Blank reports whether a text has nothing but white space, and lines that start with #.
func Blank(text []byte) bool {
	for line := range bytes.Lines(text) {
		if line = bytes.TrimSpace(line); len(line) > 0 && line[0] != '#' {
			return false
		}
	}
	return true
}

// Has reports whether the key that signed a Pass is still trusted.
func (ks Keys) Has(id string) bool {
	return slices.ContainsFunc(ks, func(k key) bool { return k.id == id })
}

// Why a token is refused. None repeats any of the token, so all may be logged.
var (
	ErrMissing   = errors.New("no token; send one as \"Authorization: Bearer TOKEN\", or as ?token=TOKEN")
	ErrMalformed = errors.New("the token is not a JWT; was it cut short when it was copied?")
	ErrUntrusted = errors.New("the token was not signed by a key that this relay trusts")
	ErrExpired   = errors.New("the token has expired; ask for a new one")
	ErrClaims    = errors.New("the token needs an \"exp\", the \"aud\" " + audience + ", and no \"nbf\" in the future")
)

// Check returns what a token allows at now.
func (ks Keys) Check(text string, now time.Time) (Pass, error) { return ks.CheckAt("", text, now) }

// CheckAt is Check for a relay of the edge with that name, or with none, of the cluster.
func (ks Keys) CheckAt(edge, text string, now time.Time) (Pass, error) {
	if text == "" {
		return Pass{}, ErrMissing
	}
	for _, k := range ks {
		var c struct {
			claims
			Rank json.RawMessage `json:"rank"`
		}
		switch err := parse(text, &c, k.public, now, audienceAt(edge), "EdDSA", "ES256", "RS256"); err {
		case nil:
			c.Operate = c.Operate && c.Edge == ""
			bad := c.Rank != nil && json.Unmarshal(c.Rank, &c.Grant.Rank) != nil
			pass := describe(text, c.RegisteredClaims)
			pass.Grant, pass.KeyID, pass.BadRank = c.Grant, k.id, bad
			return pass, nil
		case ErrUntrusted: // try the next
		case ErrClaims:
			return Pass{}, misplaced(c.Audience, edge)
		default:
			return Pass{}, err
		}
	}
	return Pass{}, ErrUntrusted
}

// exactly reads claims by their exact names (RFC 7519 §7.3). encoding/json would let "Operate" override "operate".
type exactly struct{ jwt.Claims }

func (e *exactly) UnmarshalJSON(text []byte) error { return josejson.Unmarshal(text, e.Claims) }

func parse(text string, into jwt.Claims, key any, now time.Time, audience string, methods ...string) error {
	_, err := jwt.ParseWithClaims(text, &exactly{into}, func(*jwt.Token) (any, error) { return key, nil },
		jwt.WithValidMethods(methods), jwt.WithAudience(audience), jwt.WithExpirationRequired(),
		jwt.WithTimeFunc(func() time.Time { return now }))
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrRecordings):
		return ErrRecordings
	case errors.Is(err, jwt.ErrTokenMalformed):
		return ErrMalformed
	case errors.Is(err, jwt.ErrTokenExpired):
		return ErrExpired
	case errors.Is(err, jwt.ErrTokenInvalidClaims):
		return ErrClaims
	default:
		return ErrUntrusted
	}
}
