package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/statedir"
)

func TestASignOutEndsOnlyItsOwnSignInsAndAllTheirRenewals(t *testing.T) {
	f := newFirm(t)
	p, now := f.provider(), time.Now().Unix()
	r := f.start(server.Config{SignIn: p.Config, StateDir: t.TempDir(), Store: t.TempDir(), Share: true})
	of := func(name string, signedIn any, expires int64) string {
		return p.Sign(jwt.MapClaims{"sub": name, "email": name, "groups": "hosts", "auth_time": signedIn, "exp": now + expires})
	}
	signOut := func(query, text string) response { return call("POST", r.url+"/api/signout"+query, text, "") }
	f.wantAnswer("another provider's token", signOut("", f.provider().Sign(jwt.MapClaims{"iss": p.Config.Issuer})), 401, "")
	down := f.provider()
	down.Down.Store(true)
	f.wantAnswer("a relay that has yet to read the keys", call("POST", f.start(server.Config{SignIn: down.Config}).url+"/api/signout", down.Sign(nil), ""), 503, "")
	f.wantAnswer("a token that is of no sign-in", signOut("", f.token(watching("drone"))), 401, "")
	f.wantAnswer("no auth_time", signOut("", of("ada", nil, 600)), 422, "does not say when")
	f.wantAnswer("a bad time", signOut("?earlier=x", of("ada", now-10, 600)), 400, "auth_time")
	f.wantAnswer("a token that has expired", signOut(fmt.Sprint("?earlier=", now-500), of("ada", now-100, -5)), 200, `"confirmed":true`)
	f.wantAnswer("again", signOut(fmt.Sprint("?earlier=", now-10), of("ada", now-100, 600)), 200, "")
	for rule, tc := range map[string]struct {
		text   string
		status int
	}{
		"a renewal":                       {of("ada", now-100, 900), 401},
		"the earlier one that it named":   {of("ada", now-500, 900), 401},
		"that of another device":          {of("ada", now-300, 900), 200},
		"one that an ended sign-in named": {of("ada", now-10, 900), 200},
		"another person's of that second": {of("bo", now-100, 900), 200},
	} {
		f.wantAnswer(rule, call("GET", r.url+"/api/me", tc.text, ""), tc.status, map[int]string{401: "signed out"}[tc.status])
	}
}

// signInAt returns the claims of somebody who gave their password at a time.
func signInAt(name string, at time.Time) jwt.MapClaims {
	return jwt.MapClaims{"sub": name, "email": name, "groups": "hosts", "auth_time": at.Unix(), "exp": time.Now().Add(10 * time.Minute).Unix()}
}

// mustAnswer ends the test unless a request gets that status.
func (f *firm) mustAnswer(method, url, bearer string, status int) {
	f.Helper()
	if got := call(method, url, bearer, ""); got.StatusCode != status {
		f.Fatalf("%s %s: %s %s", method, url, got.Status, got.body)
	}
}

func TestASignOutOutlastsThousandsOfLaterOnes(t *testing.T) {
	t.Parallel()
	f := alone(t)
	p, began := f.provider(), time.Now().Add(-time.Hour)
	ended := []revocation.Entry{revocation.SignOutOf(began, "ada", began)}
	for i := range revocation.MaxSignOuts - 1 {
		ended = append(ended, revocation.SignOutOf(began.Add(time.Minute), fmt.Sprint(i), began))
	}
	config := server.Config{SignIn: p.Config, StateDir: t.TempDir()}
	dir := testkit.Must(statedir.Lock(config.StateDir))
	testkit.Must(0, dir.Save(denylist.State{List: revocation.Of(ended...)}))
	dir.Close()
	r, ada, bo := f.start(config), p.Sign(signInAt("ada", began)), p.Sign(signInAt("bo", began))
	eventually(t, "it admits people", func() bool { return call("GET", r.url+"/api/me", bo, "").StatusCode == http.StatusOK })
	f.mustAnswer("GET", r.url+"/api/me", ada, http.StatusUnauthorized)
	f.mustAnswer("POST", r.url+"/api/signout", bo, http.StatusOK)
	if got := call("GET", r.url+"/api/me", ada, "").StatusCode; got != http.StatusUnauthorized {
		t.Errorf("her sign-in gets %d again", got)
	}
}

// Only the provider's sid could tell a relay that both are of one browser.
func TestASignOutEndsBothSignInsOfABrowserThatGaveItsPasswordTwice(t *testing.T) {
	t.Parallel()
	f := alone(t)
	p := f.provider()
	r := f.start(server.Config{SignIn: p.Config, StateDir: t.TempDir()})
	inHerBrowser := func(ago time.Duration) string {
		claims := signInAt("ada", time.Now().Add(-ago))
		claims["sid"] = "her-browser"
		return p.Sign(claims)
	}
	here, there := inHerBrowser(time.Hour), inHerBrowser(time.Minute)
	eventually(t, "it admits her", func() bool { return call("GET", r.url+"/api/me", here, "").StatusCode == http.StatusOK })
	f.mustAnswer("POST", r.url+"/api/signout", here, http.StatusOK)
	f.mustAnswer("GET", r.url+"/api/me", here, http.StatusUnauthorized)
	if got := call("GET", r.url+"/api/me", there, "").StatusCode; got != http.StatusUnauthorized {
		t.Errorf("the other address's sign-in gets %d", got)
	}
}

// The sign-in page keeps what the provider gives, unless /api/me says that it was signed out of.
func TestARelayThatHasNotHeardOfASignOutDoesNotSignTheNextPersonInAsTheFirst(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `beyond the cut, the next person is .*"ada"`) {
		return
	}
	f := alone(t)
	var cut atomic.Bool
	lab := server.Lab{HTTP: roundTripper(func(r *http.Request) (*http.Response, error) {
		if cut.Load() {
			return nil, errors.New("no answer")
		}
		response, err := http.DefaultTransport.RoundTrip(r)
		if err == nil && cut.Load() {
			return nil, errors.Join(errors.New("no answer"), response.Body.Close())
		}
		return response, err
	})}
	p, began := f.provider(), time.Now().Add(-time.Minute)
	relays := f.stateful(server.Config{SignIn: p.Config, StateDir: t.TempDir(), Lab: lab}, server.Config{SignIn: p.Config, StateDir: t.TempDir(), Lab: lab})
	ada := p.Sign(signInAt("ada", began))
	for _, r := range relays {
		eventually(t, "it admits her", func() bool { return call("GET", r.url+"/api/me", ada, "").StatusCode == http.StatusOK })
	}
	cut.Store(true)
	f.mustAnswer("POST", relays[0].url+"/api/signout", ada, http.StatusOK)
	f.mustAnswer("GET", relays[0].url+"/api/me", ada, http.StatusUnauthorized)
	if next := call("GET", relays[1].url+"/api/me", p.Sign(signInAt("ada", began)), ""); next.StatusCode == http.StatusOK {
		t.Errorf("beyond the cut, the next person is %s", next.body)
	}
}

func TestOnlyTheRelaysOfOneClusterGiveThePagesCookieTheSameName(t *testing.T) {
	f := newFirm(t)
	config := server.Config{SignIn: f.provider().Config}
	nameAt := func(r relay) string {
		var client struct{ Cluster string }
		eventually(t, "it has read the provider", func() bool {
			got := call("GET", r.url+"/api/signin", "", "")
			return got.StatusCode == 200 && json.Unmarshal([]byte(got.body), &client) == nil
		})
		return client.Cluster
	}
	a, b := nameAt(f.start(config)), nameAt(f.start(config))
	f.secret = token.NewSecret()
	if other := nameAt(f.start(config)); a != b || a == other {
		t.Errorf("the names are %q and %q, and %q at another cluster", a, b, other)
	}
}
