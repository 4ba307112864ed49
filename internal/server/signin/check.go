package signin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

var (
	// ErrNoRights is wrapped by the refusal of a person who is rightly signed in.
	ErrNoRights = errors.New("ask whoever runs this site")

	errKeyWithdrawn = errors.New("the provider has withdrawn the key of this sign-in; sign in again")
)

// MayHaveMade reports whether a token names p as its issuer. p may be nil.
func (p *Provider) MayHaveMade(text string) bool {
	return p != nil && token.IssuerOf(text) == p.config.Issuer
}

// Check returns what an ID token allows.
func (p *Provider) Check(ctx context.Context, text string) (token.Pass, error) {
	identity, err := p.identify(ctx, text, time.Now)
	if err != nil {
		return token.Pass{}, err
	}
	if identity.Subject, err = p.config.nameIn(identity.Claims); err != nil {
		return token.Pass{}, err
	}
	groups, listed := identity.Claims[p.config.groupsClaim()]
	switch pass := p.shell.Groups().Entitle(identity.Pass, wordsIn(groups), time.Now()); {
	case !listed:
		return token.Pass{}, fmt.Errorf("the provider names no groups for %s, in the claim %s; %w", identity.Subject, p.config.groupsClaim(), ErrNoRights)
	case pass.Grant.Empty():
		return token.Pass{}, fmt.Errorf("the account %s is in no group that has rights here; %w", identity.Subject, ErrNoRights)
	default:
		pass.Person.Renewed = identity.Renewed
		pass.Person.Session, _ = identity.Claims["sid"].(string)
		return pass, nil
	}
}

func (p *Provider) identify(ctx context.Context, text string, now func() time.Time) (token.Identity, error) {
	identity, err := p.verify(text, now)
	if err == token.ErrUntrusted { // a provider may sign with a key as soon as it has published it
		read := p.reread(ctx)
		if identity, err = p.verify(text, now); err == token.ErrUntrusted && !read {
			err = ErrUnreached
		}
	}
	return identity, err
}

func (p *Provider) verify(text string, now func() time.Time) (token.Identity, error) {
	p.shell.Checking <- struct{}{}
	defer func() { <-p.shell.Checking }()
	return p.current().keys.CheckIdentity(text, p.config.Issuer, p.config.ClientID, now())
}

// Groups returns what each may do now.
func (p *Provider) Groups() Groups { return p.shell.Groups() }

// Lapsed returns an error if the key that signed a person's Pass is no longer the provider's.
func (p *Provider) Lapsed(pass token.Pass) error {
	if !p.current().keys.Has(pass.KeyID) {
		return errKeyWithdrawn
	}
	return nil
}

// nameIn falls back on no other claim. A person chooses their own scopes, and could then shed a name that is revoked.
func (c Config) nameIn(claims map[string]any) (string, error) {
	name, _ := claims[c.nameClaim()].(string)
	verified, said := claims["email_verified"]
	switch {
	case name == "" || len(name) > token.MaxID:
		return "", fmt.Errorf("the provider gives you no name of 1 to %d bytes, in the claim %s; %w", token.MaxID, c.nameClaim(), ErrNoRights)
	case c.nameClaim() == "email" && said && !strings.EqualFold(fmt.Sprint(verified), "true"): // some providers quote it
		return "", fmt.Errorf("the provider has not verified that %s is your address; %w", name, ErrNoRights)
	}
	return name, nil
}

// wordsIn reads a claim that is a list of texts, or one text.
func wordsIn(claim any) (words []string) {
	switch claim := claim.(type) {
	case string:
		words = append(words, claim)
	case []any:
		for _, item := range claim {
			if word, ok := item.(string); ok {
				words = append(words, word)
			}
		}
	}
	return words
}
