package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// operatorAccess is how a command reaches the operator's API.
type operatorAccess struct {
	Access access `embed:""`
	Key    string `default:"steadycast.key" env:"STEADYCAST_SIGNING_KEY" placeholder:"FILE" help:"With no --token, an operator's is made with this signing key (default: ${default})."`
}

type revokeCommand struct {
	What      string `arg:"" optional:"" name:"token-or-key" help:"A whole token, or a stream key or its ID."`
	File      string `placeholder:"FILE" help:"Take that from a file instead."`
	Name      string `help:"Every token that has been made with this --name. Those made later work."`
	ID        string `name:"id" help:"The token that has this ID in the relays' logs, which is its jti; or the stream key that has it."`
	StreamKey string `placeholder:"KEY" help:"A stream key, or its ID."`

	Operator operatorAccess `embed:""`
}

func (revokeCommand) Help() string {
	return `For example:

    steadycast token revoke --name ada --relay https://relay-1.example.com
    steadycast token revoke eyJhbGciOi...
    steadycast token revoke drone-1-1a7k3m9qx

The relays need --state-dir. The exit status is 0 once every relay has saved the revocation, and 3 if it is in force but some have not.`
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
	if id, expires, err := gateway.IdentifyKey(string(text)); err == nil {
		return revocation.Entry{Kind: revocation.StreamKey, ID: id, Expires: expires.Unix()}, nil
	}
	if c.ID != "" {
		return revocation.Entry{Kind: revocation.Token, ID: strings.TrimSpace(c.ID)}, nil
	}
	if pass, err := token.Inspect(strings.TrimSpace(string(text))); err == nil {
		return revocation.Entry{Kind: revocation.Token, ID: pass.ID, Expires: max(0, pass.Expires.Unix())}, nil
	}
	return e, errors.New("that is neither a whole token nor a stream key; for a name give --name, and for a token's ID --id")
}

func (c *revokeCommand) Run(ctx context.Context) error {
	e, err := c.entry()
	if err = cmp.Or(err, e.Validate()); err != nil {
		return badInput(err)
	}
	e.At = time.Now().Unix() // tokens are dated by the signer's clock, which is more likely this one than a relay's
	var receipt revocation.Receipt
	if _, err := c.Operator.call(ctx, http.MethodPost, e, &receipt); err != nil {
		return err
	}
	if receipt.Entry.ID != e.ID {
		return whip.ErrNoRelay
	}
	if e.Kind == revocation.Name { // so that a token which is made next has a later date
		time.Sleep(min(time.Until(time.Unix(receipt.Entry.At+1, 0)), 2*time.Second))
	}
	fmt.Printf("Revoked %s %q. Saved on %d of %d relays.\n", kindOf(e), e.ID, len(receipt.Saved), len(receipt.Saved)+len(receipt.Unsaved)+len(receipt.Unreached))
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
		return exitError{3, errors.New("not every relay has confirmed it; run this again to see whether they have")}
	}
	return nil
}

func kindOf(e revocation.Entry) string { return strings.ReplaceAll(string(e.Kind), "_", " ") }

type revokedCommand struct {
	Operator operatorAccess `embed:""`
}

func (c *revokedCommand) Run(ctx context.Context) error {
	var listing revocation.Listing
	relay, err := c.Operator.call(ctx, http.MethodGet, nil, &listing)
	if err != nil || listing.Revoked == nil {
		return cmp.Or(err, whip.ErrNoRelay)
	}
	fmt.Fprintf(os.Stderr, "In force on %s. A relay that is cut off from it may know of more.\n", relay)
	for _, e := range listing.Revoked.Entries() {
		if _, err := fmt.Printf("%s  %-10s  %q\n", time.Unix(e.At, 0).UTC().Format(time.RFC3339), kindOf(e), e.ID); err != nil {
			return err
		}
	}
	return nil
}

// call asks one relay after another about revocations, until one answers or finds fault with the request. It returns the one that answered.
func (o operatorAccess) call(ctx context.Context, method string, body, into any) (session.Address, error) {
	if err := o.Access.check(); err != nil {
		return "", badInput(err)
	}
	dialer, relays := o.Access.dialer()
	defer dialer.Close()
	bearer, noToken := o.token() // a relay that runs open needs none
	var failures []error
	for _, relay := range relays {
		limited, cancel := context.WithTimeout(ctx, 8*time.Second)
		status, err := dialer.Call(limited, method, string(relay)+revocation.Path, bearer, body, into)
		switch cancel(); {
		case err == nil:
			return relay, nil
		case status == http.StatusUnauthorized && noToken != nil:
			return "", badInput(fmt.Errorf("the relay asks for an operator's token; give it as --token, or the signing key as --key (%w)", noToken))
		case (status/100 == 4 && status != http.StatusTooManyRequests || status == http.StatusNotImplemented) && !errors.Is(err, whip.ErrNoRelay):
			return "", badInput(fmt.Errorf("%s: %w", relay, err))
		}
		failures = append(failures, fmt.Errorf("%s: %w", relay, err))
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
	return signer.Sign("", token.Grant{Operate: true}, time.Now().Add(10*time.Minute))
}

// dialer returns one that sends the token only to the cluster's relays, and those to begin with. check must have passed.
func (a access) dialer() (*whip.Dialer, []session.Address) {
	relays, _ := whip.ParseAddresses(a.Relay)
	return whip.NewDialer(whip.TrustGiven(relays, a.plainHTTP()).Guard(nil), nil), relays
}

func (a access) plainHTTP() bool {
	return a.PlainHTTP || slices.Contains([]string{"true", "1", "yes"}, strings.ToLower(os.Getenv("STEADYCAST_PLAIN_HTTP")))
}
