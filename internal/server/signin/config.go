// Package signin admits people by OpenID Connect.
//
// A page gets and renews its ID token at the provider, as a public client with PKCE, and shows it to relays as it
// would any token. So a relay holds no secret of the provider's, sees no refresh token, and keeps nothing of a
// sign-in. It checks the ID token with the issuer's public keys, and gives the person the rights of their groups.
package signin

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Config is a relay's settings for signing in. The tags are as in server.Config.
type Config struct {
	Issuer      string `name:"oidc-issuer" env:"OIDC_ISSUER" placeholder:"URL" help:"Let people sign in to the pages at this OpenID Connect provider. Give every relay the same."`
	ClientID    string `name:"oidc-client-id" env:"OIDC_CLIENT_ID" placeholder:"ID" help:"What the provider calls the pages, which are a public client (a single-page application)."`
	Groups      string `name:"oidc-groups" env:"OIDC_GROUPS" placeholder:"FILE" help:"A YAML file of what each group may do. Changes apply without a restart."`
	Scope       string `name:"oidc-scope" env:"OIDC_SCOPE" placeholder:"'SCOPE...'" help:"What the pages ask the provider for (default: openid email offline_access, and groups if the provider lists it)."`
	NameClaim   string `name:"oidc-name-claim" env:"OIDC_NAME_CLAIM" placeholder:"CLAIM" help:"The claim by which a person is listed and revoked (default: email). They must not be able to change it."`
	GroupsClaim string `name:"oidc-groups-claim" env:"OIDC_GROUPS_CLAIM" placeholder:"CLAIM" help:"The claim that lists a person's groups (default: groups)."`
}

// Validate returns an error that names the flag at fault. The zero Config is valid, and lets nobody sign in.
func (c Config) Validate() error {
	switch {
	case c == Config{}:
		return nil
	case c.Issuer == "" || c.ClientID == "" || c.Groups == "":
		return errors.New("signing in needs --oidc-issuer, --oidc-client-id and --oidc-groups together")
	case c.Scope != "" && !slices.Contains(strings.Fields(c.Scope), "openid"):
		return errors.New("--oidc-scope must have openid among its words, as in 'openid email groups offline_access'")
	case strings.ContainsAny(c.Issuer, "?#@"):
		return errors.New("--oidc-issuer has no query, fragment or password; give it exactly as it is in the provider's tokens")
	case strings.Contains(c.Issuer, "/.well-known/"):
		return fmt.Errorf("--oidc-issuer is the provider's own URL; leave out %s", discoveryPath)
	}
	if _, err := secureURL(c.Issuer); err != nil {
		return fmt.Errorf("--oidc-issuer: %w", err)
	}
	return nil
}

func (c Config) nameClaim() string   { return cmp.Or(c.NameClaim, "email") }
func (c Config) groupsClaim() string { return cmp.Or(c.GroupsClaim, "groups") }

// scope takes those that the provider lists. Some refuse one that they do not know, and others name no groups without it.
func (c Config) scope(supported []string) string {
	usual := "openid email offline_access"
	if slices.Contains(supported, "groups") {
		usual += " groups"
	}
	return cmp.Or(c.Scope, usual)
}

// secureURL refuses one where somebody on the way could answer instead.
func secureURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err == nil && u.Host != "" {
		if u.Scheme == "https" || u.Scheme == "http" && whip.IsLoopback(u.Hostname()) {
			return u, nil
		}
	}
	return nil, fmt.Errorf("%.200q is no https:// URL, nor an http:// one on this machine", text)
}
