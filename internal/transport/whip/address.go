package whip

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// NameHeader, in the answer to an offer, is the relay's own URL, whichever one it was reached by.
const NameHeader = "Steadycast-Relay"

// ParseAddress reads a relay's URL as a person wrote it. Addresses are compared
// and hashed as text, so this is where they get their one spelling.
func ParseAddress(text string) (session.Address, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.Trim(u.Path, "/")+u.RawQuery != "" {
		shown, _, _ := strings.Cut(text, "?") // the rest may be a token
		return "", fmt.Errorf("%q is no relay's URL; write one such as https://relay.example.com or http://localhost:8080, with nothing after it", shown)
	}
	usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return session.Address(u.Scheme + "://" + strings.TrimSuffix(strings.ToLower(u.Host), usualPort)), nil
}

// ParseAddresses is ParseAddress for a list.
func ParseAddresses(texts []string) ([]session.Address, error) {
	addresses := make([]session.Address, len(texts))
	for i, text := range texts {
		var err error
		if addresses[i], err = ParseAddress(text); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}
