package signin

import (
	"context"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// ErrSignedOut is why every token of a sign-in is refused, once its person has ended it. The pages look for these words.
var ErrSignedOut = errors.New("you have signed out; sign in again")

// Signer returns a Pass that allows nothing, and says whose an ID token is. Its Issued is zero if that does not say when they gave their password.
// The token may have expired, and needs no rights: another address may still be able to renew its sign-in.
func (p *Provider) Signer(ctx context.Context, text string) (token.Pass, error) {
	var said jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &said); err != nil || said.ExpiresAt == nil {
		return token.Pass{}, token.ErrMalformed
	}
	at := time.Now()
	if !at.Before(said.ExpiresAt.Time) {
		at = said.ExpiresAt.Add(-time.Second)
	}
	identity, err := p.identify(ctx, text, func() time.Time { return at })
	if err != nil {
		return token.Pass{}, err
	}
	name, err := p.config.nameIn(identity.Claims)
	session, _ := identity.Claims["sid"].(string)
	return token.Pass{Subject: name, Issued: identity.Issued, Person: &token.Person{Session: session}}, err
}
