package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/streamkey"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// operatorAccess is how a command reaches the operator's API.
type operatorAccess struct {
	Access access `embed:""`
	Key    string `default:"steadycast.key" env:"STEADYCAST_SIGNING_KEY" placeholder:"FILE" help:"With no --token, an operator's is made with this signing key (default: ${default})."`
	At     string `placeholder:"EDGE" help:"--relay is of this edge, so make that token good only there."`
}

type revokeCommand struct {
	What      string `arg:"" optional:"" name:"token-or-key" help:"A whole token, or a stream key or its ID."`
	File      string `placeholder:"FILE" help:"Take that from a file instead."`
	Name      string `help:"Every token that has been made with this --name. Those made later work."`
	ID        string `name:"id" help:"The token that has this ID in the relays' logs, which is its jti; or the stream key that has it."`
	StreamKey string `placeholder:"KEY" help:"A stream key, or its ID."`
	Check     bool   `help:"Revoke nothing more, and say whether every relay has saved the earlier revocation of this."`

	Operator operatorAccess `embed:""`
	validAt  token.Places   // known only of a whole token
}

func (revokeCommand) Help() string {
	return `For example:

    steadycast token revoke --name ada --relay https://relay-1.example.com
    steadycast token revoke eyJhbGciOi...
    steadycast token revoke drone-1-1a7k3m9qx

The relays need --state-dir. The exit status is 0 once every relay has saved the revocation, and 3 if it is in force but some have not.
Then add --check to ask again: revoking a name again would also end the tokens made for it since.`
}

// entry returns what is to be revoked.
func (c *revokeCommand) entry() (e revocation.Entry, err error) {
	if len(slices.DeleteFunc([]string{c.What, c.File, c.Name, c.ID, c.StreamKey}, func(s string) bool { return s == "" })) != 1 {
		return e, errors.New("give one thing to revoke: a token, a stream key, --name NAME or --id ID; --token is for your own, an operator's")
	}
	text := []byte(cmp.Or(c.What, c.StreamKey, c.ID))
	switch {
	case c.Name != "":
		return revocation.Entry{Kind: revocation.Name, ID: c.Name}, nil
	case c.File != "":
		if text, err = textfile.Read(c.File); err != nil {
			return e, err
		}
	}
	if key, err := streamkey.Parse(string(text)); err == nil {
		return revocation.Entry{Kind: revocation.StreamKey, ID: key.ID, Expires: key.Expires.Unix()}, nil
	}
	if c.ID != "" {
		return revocation.Entry{Kind: revocation.Token, ID: strings.TrimSpace(c.ID)}, nil
	}
	if pass, err := token.Inspect(strings.TrimSpace(string(text))); err == nil {
		c.validAt = token.PlacesOf(string(text))
		return revocation.Entry{Kind: revocation.Token, ID: pass.ID, Expires: max(0, pass.Expires.Unix())}, nil
	}
	return e, errors.New("that is neither a whole token nor a stream key; for a name give --name, and for a token's ID --id")
}

func (c *revokeCommand) Run(ctx context.Context) error {
	e, err := c.entry()
	if err = cmp.Or(err, e.Validate()); err != nil {
		return badInput(err)
	}
	if c.ID != "" && e.Kind == revocation.StreamKey { // a jti can have the same form
		asToken := c.revoke(ctx, revocation.Entry{Kind: revocation.Token, ID: strings.TrimSpace(c.ID)})
		if !errors.Is(asToken, errOpenRelay) {
			return cmp.Or(c.revoke(ctx, e), asToken)
		}
	}
	return c.revoke(ctx, e)
}

var errOpenRelay = errors.New("no token can be revoked there")

func (c *revokeCommand) revoke(ctx context.Context, e revocation.Entry) error {
	e.At = time.Now().Unix() // tokens are dated by the signer's clock, which is more likely this one than a relay's
	method, path, parameters, body := http.MethodPost, revocation.Path, url.Values{"valid_at": c.validAt}, any(e)
	note := c.Operator.noteOf(c.Name)
	unconfirmed := note.date()
	if c.Check {
		method, path, body = http.MethodGet, revocation.CheckPath, nil
		parameters.Set("kind", string(e.Kind))
		parameters.Set("id", e.ID)
	} else {
		note.set(e.At) // the answer may never come
	}
	receipt := revocation.Receipt{Sessions: -1} // unless the relay counts them
	if _, err := c.Operator.call(ctx, method, path+"?"+parameters.Encode(), body, &receipt); err != nil {
		_, refused := errors.AsType[exitError](err)
		if _, notSent := errors.AsType[unsent](err); refused || notSent && unconfirmed != 0 {
			note.set(unconfirmed)
		}
		return err
	}
	if receipt.Entry.ID != e.ID {
		return whip.ErrNoRelay
	}
	switch {
	case c.Check && receipt.Entry.At < unconfirmed:
		return badInput(fmt.Errorf("this relay has the revocation of %q that is dated %s, but not the one that you made at %s; ask the relay that took it, or revoke it again",
			e.ID, dateOf(receipt.Entry.At), dateOf(unconfirmed)))
	case receipt.Confirmed:
		note.set(0)
	case !c.Check:
		note.set(receipt.Entry.At)
	}
	if e.Kind == revocation.Name && !c.Check { // so that a token which is made next has a later date
		time.Sleep(min(time.Until(time.Unix(receipt.Entry.At+1, 0)), 2*time.Second))
	}
	relays := slices.DeleteFunc(slices.Concat(receipt.Unsaved, receipt.Unreached), func(f revocation.Failure) bool { return strings.HasPrefix(string(f.Relay), revocation.EdgePrefix) })
	fmt.Printf("Revoked %s %q. Saved on %d of %d relays.\n", kindOf(e), e.ID, len(receipt.Saved), len(receipt.Saved)+len(relays))
	switch {
	case c.Check && e.Kind == revocation.Name:
		fmt.Printf("It covers the tokens that were made until %s.\n", dateOf(receipt.Entry.At))
	case c.Check || e.Kind == revocation.StreamKey:
	case receipt.Sessions > 0:
		fmt.Printf("Sessions ended: %d.\n", receipt.Sessions)
	case receipt.Sessions == 0 && c.Name+c.ID != "":
		fmt.Println("It had no session on those relays. If it should have, check how it is spelt.")
	}
	for _, f := range receipt.Unsaved {
		fmt.Printf("%s enforces it, but has not saved it: %s\n", f.Relay, f.Why)
	}
	for _, f := range receipt.Unreached {
		fmt.Printf("%s was not reached, and will learn of it from the others: %s\n", f.Relay, f.Why)
	}
	if !receipt.KnowsAll {
		fmt.Println("The relay that was asked has yet to learn of all the others. They will learn of it once they meet.")
	}
	if !receipt.Confirmed {
		return exitError{3, errors.New("not every relay has confirmed it; run this again with --check to see whether they have")}
	}
	return nil
}

func dateOf(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }

func kindOf(e revocation.Entry) string { return strings.ReplaceAll(string(e.Kind), "_", " ") }

type revokedCommand struct {
	Operator operatorAccess `embed:""`
}

func (c *revokedCommand) Run(ctx context.Context) error {
	var listing revocation.Listing
	relay, err := c.Operator.call(ctx, http.MethodGet, revocation.Path, nil, &listing)
	if err != nil || listing.Revoked == nil {
		return cmp.Or(err, whip.ErrNoRelay)
	}
	fmt.Fprintf(os.Stderr, "In force on %s. A relay that is cut off from it may know of more.\n", relay)
	for _, e := range listing.Revoked.Entries() {
		if _, err := fmt.Printf("%s  %-10s  %q\n", dateOf(e.At), kindOf(e), e.ID); err != nil {
			return err
		}
	}
	return nil
}

// call is callEach. A token that the shell has exported may be a camera's, so if that is refused, the signing key is tried.
func (o operatorAccess) call(ctx context.Context, method, path string, body, into any) (session.Address, error) {
	relay, err := o.callEach(ctx, method, path, body, into)
	exported := o.Access.Token == os.Getenv("STEADYCAST_TOKEN") && o.Access.TokenFile == os.Getenv("STEADYCAST_TOKEN_FILE")
	if _, refused := errors.AsType[wrongToken](err); refused && exported && o.Access.Token+o.Access.TokenFile != "" {
		if _, noKey := readSigner(o.Key); noKey == nil {
			o.Access.Token, o.Access.TokenFile = "", ""
			return o.callEach(ctx, method, path, body, into)
		}
	}
	return relay, err
}

// wrongToken is an error that another token could mend.
type wrongToken struct{ error }

func (e wrongToken) Unwrap() error { return e.error }

// unsent is an error of a request that no relay was sent.
type unsent struct{ error }

func (e unsent) Unwrap() error { return e.error }

// callEach asks one relay after another about revocations, until one answers or finds fault with the request. It returns the one that answered.
func (o operatorAccess) callEach(ctx context.Context, method, path string, body, into any) (session.Address, error) {
	if err := o.Access.check(); err != nil {
		return "", badInput(err)
	}
	dialer, relays := o.Access.dialer()
	defer dialer.Close()
	bearer, noToken := o.token() // a relay that runs open needs none
	var failures []error
	var sent bool
	for _, relay := range relays {
		limited, cancel := context.WithTimeout(ctx, 8*time.Second)
		status, err := dialer.Call(limited, http.MethodGet, string(relay)+revocation.Path+"?brief=true", "", nil, &struct{}{})
		if status == http.StatusUnauthorized && strings.Contains(err.Error(), token.ThisIsTheEdge) && slices.Contains(token.PlacesOf(bearer), "") {
			cancel()
			return "", wrongToken{badInput(fmt.Errorf("%s is of an edge, which must not see a token for the cluster; give --at with the edge's name", relay))}
		}
		if status != 0 && status != http.StatusServiceUnavailable {
			sent = true
			status, err = dialer.CallUntilSilent(ctx, 20*time.Second, method, string(relay)+path, bearer, body, into)
		}
		switch cancel(); {
		case err == nil:
			return relay, nil
		case status == http.StatusUnauthorized && noToken != nil:
			return "", badInput(fmt.Errorf("the relay asks for an operator's token; give it as --token, or the signing key as --key (%w)", noToken))
		case (status == http.StatusUnauthorized || status == http.StatusForbidden) && !errors.Is(err, whip.ErrNoRelay):
			return "", wrongToken{badInput(fmt.Errorf("%s: %w", relay, err))}
		case status == http.StatusConflict:
			return "", badInput(fmt.Errorf("%s: %w: %w", relay, errOpenRelay, err))
		case (status/100 == 4 && status != http.StatusTooManyRequests || status == http.StatusNotImplemented) && !errors.Is(err, whip.ErrNoRelay):
			return "", badInput(fmt.Errorf("%s: %w", relay, err))
		}
		failures = append(failures, fmt.Errorf("%s: %w", relay, err))
	}
	if !sent {
		return "", unsent{errors.Join(failures...)}
	}
	return "", errors.Join(failures...)
}

func (o operatorAccess) token() (string, error) {
	if given, err := o.Access.token(); given != "" || err != nil {
		return given, err
	}
	signer, err := readSigner(o.Key)
	if err != nil {
		return "", err
	}
	return signer.Sign("", token.Grant{Operate: true, At: o.At}, time.Now().Add(10*time.Minute))
}

// dialer returns one that sends the token only to the cluster's relays, and those to begin with. check must have passed.
func (a access) dialer() (*whip.Dialer, []session.Address) {
	relays, _ := whip.ParseAddresses(a.Relay)
	return whip.NewDialer(whip.TrustGiven(relays, a.plainHTTP()).Guard(nil), nil), relays
}

func (a access) plainHTTP() bool {
	return a.PlainHTTP || slices.Contains([]string{"true", "1", "yes"}, strings.ToLower(os.Getenv("STEADYCAST_PLAIN_HTTP")))
}
