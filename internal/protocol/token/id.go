package token

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// MaxID is the longest ID of a token, in bytes.
const MaxID = 256

// ErrRevoked is why a token is refused once an operator has revoked it, or its name.
var ErrRevoked = errors.New("the token has been revoked; ask for a new one")

// Inspect returns what a token says of itself, without checking its signature. The Pass allows nothing.
func Inspect(text string) (Pass, error) {
	var c jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &c); err != nil {
		return Pass{}, ErrMalformed
	}
	return describe(text, c), nil
}

// describe takes a token that has parsed. One from a firm's own issuer may have no jti, and then goes by a hash of what
// was signed: its signature can be respelt without the key.
func describe(text string, c jwt.RegisteredClaims) Pass {
	pass := Pass{ID: c.ID, Subject: c.Subject}
	if c.ID == "" || len(c.ID) > MaxID {
		pass.ID = fmt.Sprintf("%.16x", sha256.Sum256([]byte(text[:strings.LastIndexByte(text, '.')])))
	}
	if c.IssuedAt != nil {
		pass.Issued = c.IssuedAt.Time
	}
	if c.ExpiresAt != nil {
		pass.Expires = c.ExpiresAt.Time
	}
	return pass
}
