// Package signintest publishes keys as an OpenID provider does, and signs whatever a test asks. The pages' tests have a real one.
package signintest

import (
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server/signin"
)

// Provider runs until its test ends.
type Provider struct {
	Config signin.Config // for a relay
	Down   atomic.Bool
	key    atomic.Pointer[ed25519.PrivateKey]
}

// Start takes the text of the file of groups.
func Start(t testing.TB, groups string) *Provider {
	p := &Provider{}
	p.ChangeKey()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch own := "http://" + r.Host; {
		case p.Down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path == "/keys":
			json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.key.Load().Public()}}})
		default:
			json.NewEncoder(w).Encode(map[string]string{"issuer": own, "jwks_uri": own + "/keys", "authorization_endpoint": own + "/auth", "token_endpoint": own + "/token"})
		}
	}))
	t.Cleanup(site.Close)
	p.Config = signin.Config{Issuer: site.URL, ClientID: "pages", Groups: filepath.Join(t.TempDir(), "groups.yaml")}
	if err := os.WriteFile(p.Config.Groups, []byte(groups), 0o600); err != nil {
		t.Fatal(err)
	}
	return p
}

// ChangeKey withdraws the one that it had.
func (p *Provider) ChangeKey() {
	_, key, _ := ed25519.GenerateKey(nil)
	p.key.Store(&key)
}

// Sign returns an ID token of ada, who is in the group drones, with some claims changed. One that is nil is left out.
func (p *Provider) Sign(changes jwt.MapClaims) string {
	now := time.Now().Unix()
	claims := jwt.MapClaims{
		"iss": p.Config.Issuer, "aud": p.Config.ClientID, "sub": "1", "email": "ada", "groups": []string{"drones"},
		"iat": now, "auth_time": now - 60, "exp": now + 3600,
	}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(*p.key.Load()))
}

// SignIn returns an ordinary ID token.
func (p *Provider) SignIn(name string, groups ...string) string {
	return p.Sign(jwt.MapClaims{"sub": name, "email": name, "groups": groups})
}
