package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/internal/server"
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
