package server_test

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/signin"
	"github.com/steadycast/steadycast/internal/server/signin/signintest"
	"github.com/steadycast/steadycast/lab/footage"
)

const someGroups = `
turbines: {watch: [turbine-*], recordings: all}
drones: {watch: [drone*]}
lately: {watch: [drone*], recordings: 1h}
since the 10th: {watch: [drone*], recordings: "2027-01-10T00:00:00Z"}
archivists: {watch: [drone*], recordings: all}
operators: {operate: true}
hosts: {watch: [drone*], recordings: all, share: true}
live hosts: {watch: [drone*], share: true}
`

func (f *firm) provider() *signintest.Provider { return signintest.Start(f.T, someGroups) }

func (f *firm) wantAnswer(rule string, got response, status int, text string) {
	f.Helper()
	if got.StatusCode != status || !strings.Contains(got.body, text) {
		f.Errorf("%s: got %d %.300s, want %d with %q", rule, got.StatusCode, got.body, status, text)
	}
}

func TestOnlyTheIssuersOwnIDTokensForOurClientSignIn(t *testing.T) {
	f := newFirm(t)
	p, stranger := f.provider(), f.provider()
	r := f.start(server.Config{SignIn: p.Config})
	for _, tc := range []struct {
		rule, text string
		status     int
		said       string
	}{
		{"an ordinary one", p.Sign(nil), 200, `"watch":["drone*"]`},
		{"one group, as a text", p.Sign(jwt.MapClaims{"groups": "operators"}), 200, `"operate":true`},
		{"several audiences, asked for by ours", p.Sign(jwt.MapClaims{"aud": []string{"pages", "x"}, "azp": "pages"}), 200, "ada"},
		{"a token of the firm's own", f.token(watching("mast")), 200, `"watch":["mast"]`},
		{"another issuer with the same key", p.Sign(jwt.MapClaims{"iss": stranger.Config.Issuer}), 401, "not signed by"},
		{"the issuer's name with another key", stranger.Sign(jwt.MapClaims{"iss": p.Config.Issuer}), 401, "not signed by"},
		{"another client", p.Sign(jwt.MapClaims{"aud": "payroll"}), 401, "another issuer or application"},
		{"asked for by another client", p.Sign(jwt.MapClaims{"aud": []string{"pages", "payroll"}, "azp": "payroll"}), 401, "another issuer or application"},
		{"our own audience and claims", p.Sign(jwt.MapClaims{"aud": "steadycast", "operate": true}), 401, "another issuer or application"},
		{"expired", p.Sign(jwt.MapClaims{"exp": time.Now().Unix() - 1}), 401, "expired"},
		{"never expiring", p.Sign(jwt.MapClaims{"exp": nil}), 401, ""},
		{"rights of its own, and no group", p.Sign(jwt.MapClaims{"groups": []any{"guests", 7}, "operate": true}), 403, "ada is in no group"},
		{"no claim of groups", p.Sign(jwt.MapClaims{"groups": nil}), 403, "names no groups"},
		{"no name", p.Sign(jwt.MapClaims{"email": nil}), 403, "no name"},
		{"a name too long to revoke", p.Sign(jwt.MapClaims{"email": strings.Repeat("a", 257)}), 403, "no name"},
		{"an address that anybody may have typed", p.Sign(jwt.MapClaims{"email_verified": false}), 403, "not verified"},
	} {
		f.wantAnswer(tc.rule, call("GET", r.url+"/api/me", tc.text, ""), tc.status, tc.said)
	}
	f.wantAnswer("another group's camera", call("POST", r.url+"/whep/turbine-1", p.Sign(nil), offer("player")), 403, "none of your groups may watch turbine-1")
	f.wantAnswer("publishing", call("POST", r.url+"/whip/drone", p.Sign(nil), offer("obs")), 403, "none of your groups may publish")
	f.wantAnswer("operating", call("GET", r.url+"/api/cluster", p.Sign(jwt.MapClaims{"operate": true}), ""), 403, "")
}

func TestAnIssuerThatAlsoMakesOurTokensKeepsThemWorking(t *testing.T) {
	f := newFirm(t)
	p := f.provider()
	p.Config.ClientID = "steadycast"
	r := f.start(server.Config{SignIn: p.Config, Keys: []string{p.Config.Issuer + "/keys"}})
	f.wantAnswer("a token", call("GET", r.url+"/api/me", p.Sign(jwt.MapClaims{"watch": []string{"mast"}}), ""), 200, `"watch":["mast"]`)
	f.wantAnswer("a sign-in", call("GET", r.url+"/api/me", p.Sign(nil), ""), 200, `"watch":["drone*"]`)
}

func TestEachGroupOpensItsOwnTimeOfItsOwnCamerasWheneverTheTokenWasMade(t *testing.T) {
	f := newFirm(t)
	p, store := f.provider(), t.TempDir()
	if err := os.CopyFS(store, os.DirFS("../archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	f.write(p.Config.Groups, []byte(strings.Replace(someGroups, "1h", "1s", 1)))
	r := f.start(server.Config{SignIn: p.Config, Store: store})
	const clip = "/api/recordings/drone-1/clip?from=2027-01-08T23:59:46.5Z&to=2027-01-10T00:00:00Z&part=1"
	for groups, opens := range map[string]bool{
		"archivists": true, "drones,archivists,since the 10th": true,
		"drones": false, "drones,turbines": false, "lately": false, "since the 10th,turbines": false,
	} {
		for _, made := range []int64{1, time.Now().Unix()} {
			text := p.Sign(jwt.MapClaims{"groups": strings.Split(groups, ","), "iat": made, "auth_time": made})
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
	r, now := f.start(server.Config{SignIn: p.Config, StateDir: t.TempDir()}), time.Now().Unix()
	f.publish(r, "drone", footage.Pipeline())
	of := func(name string, signedIn any, renewed int64) string {
		return p.Sign(jwt.MapClaims{"sub": name, "email": name, "auth_time": signedIn, "iat": renewed})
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
	p.Down.Store(true)
	r := f.start(server.Config{SignIn: p.Config})
	f.publish(r, "drone", footage.Pipeline())
	f.wantAnswer("before the first reading", call("GET", r.url+"/api/me", p.Sign(nil), ""), 503, "provider")
	f.wantAnswer("a page, then", call("GET", r.url+"/api/signin", "", ""), 503, "provider")

	p.Down.Store(false)
	old := p.Sign(nil)
	v := f.watch(r, "drone", client.WatchConfig{Token: old})
	v.awaitVideo()
	p.Down.Store(true)
	p.ChangeKey()
	f.wantAnswer("a key that cannot be looked up", call("GET", r.url+"/api/me", p.Sign(nil), ""), 503, "provider")
	f.wantAnswer("a known key, meanwhile", call("GET", r.url+"/api/me", old, ""), 200, "")
	v.awaitSameSession()

	p.Down.Store(false)
	if got := call("GET", r.url+"/api/me", p.Sign(nil), ""); got.StatusCode == http.StatusUnauthorized {
		t.Errorf("a new key is refused: %s", got.body)
	}
	eventually(t, "the withdrawn key's session ends", func() bool { return v.Err() != nil })

	f.write(p.Config.Groups, []byte("operators: {operate: true}"))
	eventually(t, "a group that has left the file has no rights", func() bool { return call("GET", r.url+"/api/me", p.Sign(nil), "").StatusCode == http.StatusForbidden })
}

func TestBadSettingsForSigningInSayWhatToDo(t *testing.T) {
	f := newFirm(t)
	good := f.provider().Config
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
