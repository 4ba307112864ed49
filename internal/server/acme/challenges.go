package acme

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/connlimit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	challengePath = "/.well-known/acme-challenge/"
	// challengePatience is for a whole request, either way.
	challengePatience = 5 * time.Second
	// vantagePoints is from how many places an authority asks. A balancer may give each to another machine.
	vantagePoints = 5
	// mostChallengers bounds the connections to the port.
	mostChallengers = 256
)

// challengeToken is base64url (RFC 8555 §8.3). Nothing else is echoed.
var challengeToken = regexp.MustCompile(`^[\w-]{1,256}$`)

// accountKey returns the same key to every holder of the secret.
func accountKey(secret token.Secret) *ecdsa.PrivateKey {
	for try := 0; ; try++ { // one scalar in 2³² is out of range
		scalar, _ := hkdf.Key(sha256.New, []byte(secret), nil, fmt.Sprint("steadycast acme account ", try), 32) // fails only for far longer keys
		if key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar); err == nil {
			return key
		}
	}
}

// Challenges returns the server for Config.Listen. It answers the challenges of any machine that has the secret.
// If there is a site, it sends browsers there, since they try http:// for a name that is typed.
func (k *Keeper) Challenges(site *url.URL) *http.Server {
	answer := func(w http.ResponseWriter, r *http.Request) {
		asked, isChallenge := strings.CutPrefix(r.URL.Path, challengePath)
		switch {
		case isChallenge && challengeToken.MatchString(asked):
			w.Header().Set("Content-Type", "text/plain")
			w.Header().Set("X-Content-Type-Options", "nosniff")
			io.WriteString(w, k.authority.answerTo(asked))
		case isChallenge || site == nil:
			http.NotFound(w, r)
		case r.Method != http.MethodGet && r.Method != http.MethodHead || r.Header.Get("Authorization") != "":
			// A client that was redirected would go on sending its token in the clear first.
			http.Error(w, "this port is not encrypted; use https://", http.StatusForbidden)
		default:
			http.Redirect(w, r, k.secured(r, site), http.StatusFound)
		}
	}
	server := &http.Server{
		Handler: http.HandlerFunc(answer), ConnState: connlimit.ConnState(mostChallengers),
		ReadTimeout: challengePatience, WriteTimeout: challengePatience, MaxHeaderBytes: 8 << 10,
	}
	server.SetKeepAlivesEnabled(false)
	return server
}

// secured returns a request's address at the site, under the name that it came by if that is one of ours.
func (k *Keeper) secured(r *http.Request, site *url.URL) string {
	to := url.URL{Scheme: site.Scheme, Host: site.Host, Path: r.URL.Path, RawQuery: r.URL.RawQuery}
	if name := strings.ToLower(r.Host); name != site.Hostname() && slices.Contains(k.all.names, name) {
		to.Host = name
	}
	return to.String()
}

func (a *authority) answerTo(token string) string { return token + "." + a.thumbprint }

// rehearse puts a challenge to each name, as the authority would. Authorities allow only a few that fail in an hour.
func (a *authority) rehearse(ctx context.Context, names []string) error {
	for _, name := range names {
		for range vantagePoints {
			if err := a.challenge(ctx, name); err != nil {
				return fmt.Errorf("port 80 of %s does not lead to --acme-listen: %w", name, err)
			}
		}
	}
	return nil
}

func (a *authority) challenge(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, challengePatience)
	defer cancel()
	token := rand.Text()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+name+challengePath+token, nil)
	if err != nil {
		return err
	}
	response, err := a.client.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	if err == nil && string(answer) != a.answerTo(token) {
		return fmt.Errorf("the answer (%s) is from another program, or a machine with another secret", response.Status)
	}
	return err
}
