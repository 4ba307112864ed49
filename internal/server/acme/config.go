// Package acme gets TLS certificates from an authority by ACME (RFC 8555), keeps them on disk, and renews them.
//
// Machines that share a name share no state. Their account's key is derived from the secret that they already have in
// common, and the answer to an HTTP-01 challenge is only its token and that key's thumbprint. So any of them answers
// a challenge that another has asked for, even before any has a certificate. journal/decisions/operations/certificates.md has the design.
package acme

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/mail"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/idna"
)

// mostNames is what public authorities put in one certificate.
const mostNames = 100

// Config is the settings of a relay or a gateway. The tags are as in server.Config. The zero Config asks no authority.
type Config struct {
	Directory string   `name:"acme" env:"ACME" placeholder:"URL" help:"Get and renew a TLS certificate from the authority with this ACME directory. By giving it, you accept that authority's terms."`
	Names     []string `name:"acme-names" env:"ACME_NAMES" placeholder:"NAME" help:"The names to certify, which several machines may share. A relay adds that of its --url."`
	Listen    string   `name:"acme-listen" env:"ACME_LISTEN" default:":80" placeholder:"HOST:PORT" help:"For the authority's challenges. Port 80 of each name must lead here (default: ${default})."`
	Email     string   `name:"acme-email" env:"ACME_EMAIL" placeholder:"ADDRESS" help:"Where the authority may write to you."`
	Binding   string   `name:"acme-eab" env:"ACME_EAB" placeholder:"ID:KEY" help:"The external account binding, if the authority has given you one."`

	// Transport, if set, carries the requests to the authority and to the names, for a test.
	Transport http.RoundTripper `kong:"-"`
}

// On reports whether an authority is to be asked.
func (c Config) On() bool { return c.Directory != "" }

// Check returns an error that names the flag at fault. If it were called Validate, kong would call it before a relay has added its own name.
func (c Config) Check() error {
	if !c.On() {
		if len(c.Names) > 0 || c.Email != "" || c.Binding != "" {
			return errors.New("--acme-names, --acme-email and --acme-eab need --acme, with the URL of your authority's directory")
		}
		return nil
	}
	if u, err := url.Parse(c.Directory); err != nil || u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return errors.New("--acme takes the https:// URL of your authority's directory, with no password")
	}
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("--acme-listen %q needs a colon before its port, as in :80", c.Listen)
	}
	if parsed, err := mail.ParseAddress(c.Email); c.Email != "" && (err != nil || parsed.Address != c.Email) {
		return fmt.Errorf("--acme-email %q is no plain address, such as ops@example.com", c.Email)
	}
	id, key := c.binding()
	if _, err := base64.RawURLEncoding.DecodeString(key); c.Binding != "" && (id == "" || key == "" || err != nil) {
		return errors.New("--acme-eab takes the key's ID, a colon, and the key in base64url, as the authority gave them")
	}
	_, err := c.names()
	return err
}

func (c Config) binding() (id, key string) {
	id, key, _ = strings.Cut(c.Binding, ":")
	return id, strings.TrimRight(key, "=")
}

// names returns Names as a certificate has them, each once.
func (c Config) names() (names []string, _ error) {
	for _, given := range c.Names {
		name, err := ParseName(given)
		if err != nil {
			return nil, fmt.Errorf("--acme-names: %w", err)
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 || len(names) > mostNames {
		return nil, fmt.Errorf("--acme-names has %d names; give from 1 to %d, such as gateway.example.com", len(names), mostNames)
	}
	return names, nil
}

var hostNames = idna.New(idna.MapForLookup(), idna.VerifyDNSLength(true))

// ParseName returns a host's name in lower-case ASCII, or why it cannot be certified.
func ParseName(text string) (string, error) {
	if _, err := netip.ParseAddr(text); err == nil {
		return "", fmt.Errorf("%s is an IP address, and --acme needs a name in DNS", text)
	}
	if strings.Contains(text, "*") {
		return "", fmt.Errorf("%q is a wildcard, which no challenge by HTTP can prove; list the names, or use --tls-cert", text)
	}
	name, err := hostNames.ToASCII(strings.TrimSuffix(strings.TrimSpace(text), "."))
	if err != nil {
		return "", fmt.Errorf("%q is no host's name; write one such as video.example.com, with no scheme or port", text)
	}
	return name, nil
}
