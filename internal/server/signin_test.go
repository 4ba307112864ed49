package server_test

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/signin"
	"github.com/steadycast/steadycast/lab/footage"
)

const someGroups = `
turbines: {watch: [turbine-*], recordings: all}
drones: {watch: [drone*]}
lately: {watch: [drone*], recordings: 1h}
since the 10th: {watch: [drone*], recordings: "2027-01-10T00:00:00Z"}
archivists: {watch: [drone*], recordings: all}
operators: {operate: true}
`

// provider publishes keys as an OpenID provider does, and signs whatever a test asks. The pages' tests have a real one.
type provider struct {
	config signin.Config
	key    atomic.Pointer[ed25519.PrivateKey]
	down   atomic.Bool
}

func (f *firm) provider() *provider {
	p := &provider{}
	p.changeKey()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch own := "http://" + r.Host; {
		case p.down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path == "/keys":
			json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.key.Load().Public()}}})
		default:
			json.NewEncoder(w).Encode(map[string]string{"issuer": own, "jwks_uri": own + "/keys", "authorization_endpoint": own + "/auth", "token_endpoint": own + "/token"})
		}
	}))
	f.Cleanup(site.Close)
	p.config = signin.Config{Issuer: site.URL, ClientID: "pages", Groups: filepath.Join(f.TempDir(), "groups.yaml")}
	f.write(p.config.Groups, []byte(someGroups))
	return p
}

func (p *provider) changeKey() {
	_, key, _ := ed25519.GenerateKey(nil)
	p.key.Store(&key)
}

// sign returns an ID token of ada's, with some claims changed. One that is nil is left out.
func (p *provider) sign(changes jwt.MapClaims) string {
	now := time.Now().Unix()
	claims := jwt.MapClaims{"iss": p.config.Issuer, "aud": p.config.ClientID, "sub": "1", "email": "ada", "groups": []string{"drones"}, "iat": now, "auth_time": now - 60, "exp": now + 3600}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(*p.key.Load()))
}

func (p *provider) signIn(name string, groups ...string) string {
	return p.sign(jwt.MapClaims{"sub": name, "email": name, "groups": groups})
}

func (f *firm) wantAnswer(rule string, got response, status int, text string) {
	f.Helper()
	if got.StatusCode != status || !strings.Contains(got.body, text) {
		f.Errorf("%s: got %d %.300s, want %d with %q", rule, got.StatusCode, got.body, status, text)
	}
}

func TestOnlyTheIssuersOwnIDTokensForOurClientSignIn(t *testing.T) {
	f := newFirm(t)
	p, stranger := f.provider(), f.provider()
	r := f.start(server.Config{SignIn: p.config})
	for _, tc := range []struct {
		rule, text string
		status     int
		said       string
	}{
		{"an ordinary one", p.sign(nil), 200, `"watch":["drone*"]`},
		{"one group, as a text", p.sign(jwt.MapClaims{"groups": "operators"}), 200, `"operate":true`},
		{"several audiences, asked for by ours", p.sign(jwt.MapClaims{"aud": []string{"pages", "x"}, "azp": "pages"}), 200, "ada"},
		{"a token of the firm's own", f.token(watching("mast")), 200, `"watch":["mast"]`},
		{"another issuer with the same key", p.sign(jwt.MapClaims{"iss": stranger.config.Issuer}), 401, "not signed by"},
		{"the issuer's name with another key", stranger.sign(jwt.MapClaims{"iss": p.config.Issuer}), 401, "not signed by"},
		{"another client", p.sign(jwt.MapClaims{"aud": "payroll"}), 401, "another issuer or application"},
		{"asked for by another client", p.sign(jwt.MapClaims{"aud": []string{"pages", "payroll"}, "azp": "payroll"}), 401, "another issuer or application"},
		{"our own audience and claims", p.sign(jwt.MapClaims{"aud": "steadycast", "operate": true}), 401, "another issuer or application"},
		{"expired", p.sign(jwt.MapClaims{"exp": time.Now().Unix() - 1}), 401, "expired"},
		{"never expiring", p.sign(jwt.MapClaims{"exp": nil}), 401, ""},
		{"rights of its own, and no group", p.sign(jwt.MapClaims{"groups": []any{"guests", 7}, "operate": true}), 403, "ada is in no group"},
		{"no claim of groups", p.sign(jwt.MapClaims{"groups": nil}), 403, "names no groups"},
		{"no name", p.sign(jwt.MapClaims{"email": nil}), 403, "no name"},
		{"a name too long to revoke", p.sign(jwt.MapClaims{"email": strings.Repeat("a", 257)}), 403, "no name"},
		{"an address that anybody may have typed", p.sign(jwt.MapClaims{"email_verified": false}), 403, "not verified"},
	} {
		f.wantAnswer(tc.rule, call("GET", r.url+"/api/me", tc.text, ""), tc.status, tc.said)
	}
	f.wantAnswer("another group's camera", call("POST", r.url+"/whep/turbine-1", p.sign(nil), offer("player")), 403, "none of your groups may watch turbine-1")
	f.wantAnswer("publishing", call("POST", r.url+"/whip/drone", p.sign(nil), offer("obs")), 403, "none of your groups may publish")
	f.wantAnswer("operating", call("GET", r.url+"/api/cluster", p.sign(jwt.MapClaims{"operate": true}), ""), 403, "")
}

func TestAnIssuerThatAlsoMakesOurTokensKeepsThemWorking(t *testing.T) {
	f := newFirm(t)
	p := f.provider()
	p.config.ClientID = "steadycast"
	r := f.start(server.Config{SignIn: p.config, Keys: []string{p.config.Issuer + "/keys"}})
	f.wantAnswer("a token", call("GET", r.url+"/api/me", p.sign(jwt.MapClaims{"watch": []string{"mast"}}), ""), 200, `"watch":["mast"]`)
	f.wantAnswer("a sign-in", call("GET", r.url+"/api/me", p.sign(nil), ""), 200, `"watch":["drone*"]`)
}

func TestEachGroupOpensItsOwnTimeOfItsOwnCamerasWheneverTheTokenWasMade(t *testing.T) {
	f := newFirm(t)
	p, store := f.provider(), t.TempDir()
	if err := os.CopyFS(store, os.DirFS("../archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	f.write(p.config.Groups, []byte(strings.Replace(someGroups, "1h", "1s", 1)))
	r := f.start(server.Config{SignIn: p.config, Store: store})
	const clip = "/api/recordings/drone-1/clip?from=2027-01-08T23:59:46.5Z&to=2027-01-10T00:00:00Z&part=1"
	for groups, opens := range map[string]bool{
		"archivists": true, "drones,archivists,since the 10th": true,
		"drones": false, "drones,turbines": false, "lately": false, "since the 10th,turbines": false,
	} {
		for _, made := range []int64{1, time.Now().Unix()} {
			text := p.sign(jwt.MapClaims{"groups": strings.Split(groups, ","), "iat": made, "auth_time": made})
			got, listed := call("GET", r.url+clip, text, ""), call("GET", r.url+"/api/recordings", text, "")
			if (got.StatusCode == http.StatusOK) != opens || strings.Contains(listed.body, "drone-1") != opens {
				t.Errorf("%s, with a token of %d, gets %d %.80q and the list %s", groups, made, got.StatusCode, got.body, listed.body)
			}
		}
	}
}

func TestNoRenewalOutlivesTheRevocationOfItsNameOrOfItsSignIn(t *testing.T) {
	f := newFirm(t)
	p := f.provider()
	r, now := f.start(server.Config{SignIn: p.config, StateDir: t.TempDir()}), time.Now().Unix()
	f.publish(r, "drone", footage.Pipeline())
	of := func(name string, signedIn any, renewed int64) string {
		return p.sign(jwt.MapClaims{"sub": name, "email": name, "auth_time": signedIn, "iat": renewed})
	}
	revoke := func(kind, id string) {
		f.wantAnswer("revoking", call("POST", r.url+"/api/revocations", f.token(token.Everything), `{"kind": "`+kind+`", "id": "`+id+`"}`), 200, `"confirmed":true`)
	}
	v, other := f.watch(r, "drone", client.WatchConfig{Token: of("ada", now, now)}), f.watch(r, "drone", client.WatchConfig{Token: of("di", now, now)})
	v.awaitVideo()
	other.awaitVideo()
	f.wantAnswer("a provider whose clock is ahead", call("GET", r.url+"/api/me", of("bo", now+900, now+900), ""), 200, "")
	revoke("name", "ada")
	revoke("name", "bo")
	revoke("token", testkit.Must(token.Inspect(of("cy", now, now))).ID)
	for rule, text := range map[string]string{
		"a name": of("ada", now, now+1000), "one that does not say when it signed in": of("ada", nil, now+1000),
		"a name that was seen before its date": of("bo", now+900, now+1000), "one token": of("cy", now, now+1000),
	} {
		f.wantAnswer(rule, call("GET", r.url+"/api/cameras", text, ""), 401, "revoked")
	}
	f.wantAnswer("a later sign-in", call("GET", r.url+"/api/cameras", of("ada", now+1000, now+1000), ""), 200, "")
	eventually(t, "the session ends", func() bool { return v.Err() != nil })
	other.awaitSameSession()
}

func TestAProviderThatFailsOrChangesItsKeyLocksNobodyOutByMistake(t *testing.T) {
	f := newFirm(t)
	p := f.provider()
	p.down.Store(true)
	r := f.start(server.Config{SignIn: p.config})
	f.publish(r, "drone", footage.Pipeline())
	f.wantAnswer("before the first reading", call("GET", r.url+"/api/me", p.sign(nil), ""), 503, "provider")
	f.wantAnswer("a page, then", call("GET", r.url+"/api/signin", "", ""), 503, "provider")

	p.down.Store(false)
	old := p.sign(nil)
	v := f.watch(r, "drone", client.WatchConfig{Token: old})
	v.awaitVideo()
	p.down.Store(true)
	p.changeKey()
	f.wantAnswer("a key that cannot be looked up", call("GET", r.url+"/api/me", p.sign(nil), ""), 503, "provider")
	f.wantAnswer("a known key, meanwhile", call("GET", r.url+"/api/me", old, ""), 200, "")
	v.awaitSameSession()

	p.down.Store(false)
	if got := call("GET", r.url+"/api/me", p.sign(nil), ""); got.StatusCode == http.StatusUnauthorized {
		t.Errorf("a new key is refused: %s", got.body)
	}
	eventually(t, "the withdrawn key's session ends", func() bool { return v.Err() != nil })

	f.write(p.config.Groups, []byte("operators: {operate: true}"))
	eventually(t, "a group that has left the file has no rights", func() bool { return call("GET", r.url+"/api/me", p.sign(nil), "").StatusCode == http.StatusForbidden })
}

func TestBadSettingsForSigningInSayWhatToDo(t *testing.T) {
	f := newFirm(t)
	good := f.provider().config
	refused := func(c server.Config, said string) {
		t.Helper()
		s, err := server.Start(c)
		if err == nil {
			s.Close()
		}
		if !errors.Is(err, server.ErrConfig) || !strings.Contains(err.Error(), said) {
			t.Errorf("%+v: %v, want %q", c.SignIn, err, said)
		}
	}
	refused(server.Config{Open: true, SignIn: good}, "give --keys instead")
	refused(server.Config{Keys: []string{f.keys}, SignIn: good, Upstream: []string{"https://a"}, EdgeToken: "x", StateDir: t.TempDir()}, "an edge is not trusted")
	for said, change := range map[string]func(*signin.Config){
		"together":    func(c *signin.Config) { c.ClientID = "" },
		"no https://": func(c *signin.Config) { c.Issuer = "http://login.example.com" },
		"leave out":   func(c *signin.Config) { c.Issuer += "/.well-known/openid-configuration" },
		"openid":      func(c *signin.Config) { c.Scope = "email" },
	} {
		c := good
		change(&c)
		refused(server.Config{Keys: []string{f.keys}, SignIn: c}, said)
	}
	for text, said := range map[string]string{
		"a: {wach: [x]}": "wach", "a: {watch: x}": "write each group", "a: {}": "may do nothing", "a: {watch: [a b]}": "no camera pattern",
		"a: {watch: [x], recordings: 3 days}": "720h", "a: {operate: true, recordings: all}": "give it watch", "a: {operate: true}\na: {operate: true}": "already defined",
	} {
		f.write(good.Groups, []byte(text))
		refused(server.Config{Keys: []string{f.keys}, SignIn: good}, said)
	}
}
