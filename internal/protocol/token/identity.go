package token

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// Identity is an ID token that has been checked (OpenID Connect Core §3.1.3.7).
type Identity struct {
	// Pass allows nothing yet. Its Issued is when the person last proved who they are, and zero if the token does not say.
	// No renewal changes that or its ID, so none gets past a revocation.
	Pass
	Renewed time.Time // its "iat"
	Claims  map[string]any
}

// ErrOtherClient is why an ID token with a good signature is refused.
var ErrOtherClient = errors.New("this sign-in is for another issuer or application, or is not valid yet by this relay's clock")

// IssuerOf returns what a token says of its issuer, without checking its signature.
func IssuerOf(text string) string {
	_, c, _ := unverified(text)
	return c.Issuer
}

// CheckIdentity returns who an issuer's ID token says has signed in to a client.
func (ks Keys) CheckIdentity(text, issuer, clientID string, now time.Time) (Identity, error) {
	for _, k := range ks {
		var c identityClaims
		switch err := parse(text, &c, k.public, now, clientID, "EdDSA", "ES256", "RS256"); {
		case err == ErrUntrusted: // try the next
		case err == ErrClaims, err == nil && !c.isFor(issuer, clientID):
			return Identity{}, ErrOtherClient
		case err != nil:
			return Identity{}, err
		default:
			return c.identity(text, k.id)
		}
	}
	return Identity{}, ErrUntrusted
}

type identityClaims struct {
	jwt.RegisteredClaims
	AuthTime *jwt.NumericDate `json:"auth_time"`
	Party    string           `json:"azp"`
}

// providerLead is how far a provider's clock may be ahead of this one. No expiry has such leeway.
const providerLead = 2 * time.Minute

// GetNotBefore implements jwt.Claims.
func (c identityClaims) GetNotBefore() (*jwt.NumericDate, error) {
	if c.NotBefore == nil {
		return nil, nil
	}
	return jwt.NewNumericDate(c.NotBefore.Add(-providerLead)), nil
}

func (c identityClaims) isFor(issuer, clientID string) bool {
	askedByClient := c.Party == clientID || c.Party == "" && len(c.Audience) == 1
	return c.Issuer == issuer && c.Subject != "" && askedByClient
}

func (c identityClaims) identity(text, keyID string) (Identity, error) {
	all := jwt.MapClaims{}
	if _, _, err := jwt.NewParser().ParseUnverified(text, all); err != nil {
		return Identity{}, ErrMalformed
	}
	renewed := describe(text, c.RegisteredClaims).Issued
	c.IssuedAt = c.AuthTime
	pass := describe(text, c.RegisteredClaims)
	pass.KeyID = keyID
	if id, ok := signInID(text); ok {
		pass.ID = id
	}
	return Identity{pass, renewed, all}, nil
}

// signInID returns the ID that all the tokens of one sign-in share. A token with a grant of its own is of no sign-in.
func signInID(text string) (id string, ok bool) {
	var c struct {
		identityClaims
		Grant
	}
	_, _, err := jwt.NewParser().ParseUnverified(text, &exactly{&c})
	if err != nil || c.AuthTime == nil || !c.Grant.Empty() {
		return "", false
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q %d", c.Issuer, c.Subject, c.AuthTime.Unix()))), true
}
