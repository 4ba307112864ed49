package token

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// MaxID is the longest ID of a token, in bytes.
const MaxID = 256

// lastDate is the latest that a Pass has, since JSON has no year after 9999, in any zone. A later exp, as one in milliseconds
// is, stands for this. A later iat says nothing of when the token was made.
var lastDate = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// ErrRevoked is why a token is refused once an operator has revoked it, or its name.
var ErrRevoked = errors.New("the token has been revoked; ask for a new one")

// Inspect returns what a token says of itself, without checking its signature. The Pass allows nothing.
func Inspect(text string) (Pass, error) {
	if id, ok := LinkID(text); ok {
		return Pass{ID: id}, nil
	}
	text, c, err := unverified(text)
	if err != nil {
		return Pass{}, ErrMalformed
	}
	pass := describe(text, c)
	if id, ok := signInID(text); ok {
		pass.ID, pass.Expires = id, time.Time{} // its renewals and its links outlast it
	}
	return pass, nil
}

func unverified(pasted string) (text string, c jwt.RegisteredClaims, err error) {
	text = strings.Join(strings.Fields(pasted), "") // mail wraps it into lines
	_, _, err = jwt.NewParser().ParseUnverified(text, &exactly{&c})
	return text, c, err
}

// describe takes a token that has parsed. One from a firm's own issuer may have no jti, and then goes by a hash of what
// was signed: its signature can be respelt without the key.
func describe(text string, c jwt.RegisteredClaims) Pass {
	pass := Pass{ID: c.ID, Subject: c.Subject}
	if c.ID == "" || len(c.ID) > MaxID {
		pass.ID = fmt.Sprintf("%.16x", sha256.Sum256([]byte(text[:strings.LastIndexByte(text, '.')])))
	}
	if c.IssuedAt != nil && c.IssuedAt.Unix() >= 0 && c.IssuedAt.Unix() <= lastDate.Unix() {
		pass.Issued = c.IssuedAt.Time
	}
	if c.ExpiresAt != nil {
		pass.Expires = c.ExpiresAt.Time
	}
	if pass.Expires.Unix() > lastDate.Unix() {
		pass.Expires = lastDate
	}
	return pass
}
