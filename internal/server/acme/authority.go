package acme

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/mholt/acmez/v3"
	"github.com/mholt/acmez/v3/acme"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	requestPatience = 30 * time.Second
	orderPatience   = 3 * time.Minute
)

// authority is the CA, as one account sees it.
type authority struct {
	config     Config
	client     acmez.Client
	key        *ecdsa.PrivateKey
	thumbprint string
}

func newAuthority(c Config, secret token.Secret) *authority {
	a := &authority{config: c, key: accountKey(secret)}
	a.thumbprint, _ = (&acme.Account{PrivateKey: a.key}).Thumbprint() // fails only for another kind of key
	a.client = acmez.Client{
		Client: &acme.Client{
			Directory: c.Directory, UserAgent: "steadycast",
			HTTPClient: &http.Client{Transport: c.Transport, Timeout: requestPatience},
		},
		ChallengeSolvers: map[string]acmez.Solver{acme.ChallengeTypeHTTP01: standingAnswer{}},
	}
	return a
}

// standingAnswer is a Solver with nothing to prepare, since Challenges answers any token.
type standingAnswer struct{}

func (standingAnswer) Present(context.Context, acme.Challenge) error { return nil }
func (standingAnswer) CleanUp(context.Context, acme.Challenge) error { return nil }

// account makes the account, or finds it: an authority gives the same one for the same key.
func (a *authority) account(ctx context.Context) (acme.Account, error) {
	account := acme.Account{PrivateKey: a.key, TermsOfServiceAgreed: true}
	if a.config.Email != "" {
		account.Contact = []string{"mailto:" + a.config.Email}
	}
	if id, key := a.config.binding(); id != "" {
		if err := account.SetExternalAccountBinding(ctx, a.client.Client, acme.EAB{KeyID: id, MACKey: key}); err != nil {
			return account, err
		}
	}
	return a.client.NewAccount(ctx, account)
}

// order returns a new key and its chain, as PEM. Authorities spare an order their limits if it names what it replaces.
func (a *authority) order(ctx context.Context, names []string, replaces *x509.Certificate) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	account, err := a.account(ctx)
	if err != nil {
		return nil, fmt.Errorf("opening the account: %w", err)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	request, err := acmez.NewCSR(key, names)
	if err != nil {
		return nil, err
	}
	parameters, err := acmez.OrderParametersFromCSR(account, request)
	if err != nil {
		return nil, err
	}
	parameters.Replaces = replaces
	chains, err := a.client.ObtainCertificate(ctx, parameters)
	// The authority may not know the old one, or it was another account's, from before the secret was changed.
	if _, said := errors.AsType[acme.Problem](err); said && replaces != nil && kindOf(err) != counted {
		parameters.Replaces = nil
		chains, err = a.client.ObtainCertificate(ctx, parameters)
	}
	if err != nil {
		return nil, err
	}
	if len(chains) == 0 {
		return nil, errors.New("the authority sent no certificate")
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), chains[0].ChainPEM...), err
}

// advice returns when the authority would have a certificate renewed (RFC 9773), or zero if it does not say.
func (a *authority) advice(ctx context.Context, leaf *x509.Certificate) time.Time {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	info, _ := a.client.GetRenewalInfo(ctx, leaf) // without advice, the certificate's own dates decide
	return info.SelectedTime
}

// failure is a kind of error from an order.
type failure int

const (
	unanswered failure = iota // the authority is down, or out of reach
	refused                   // it said no, as when another machine has just used the account's challenge
	counted                   // a challenge failed, or too many have: it allows only a few in an hour
)

func kindOf(err error) failure {
	problem, said := errors.AsType[acme.Problem](err)
	_, ofChallenge := problem.Resource.(acme.Authorization)
	switch {
	case !said || problem.Status >= 500:
		return unanswered
	case ofChallenge || problem.Type == acme.ProblemTypeRateLimited:
		return counted
	}
	return refused
}
