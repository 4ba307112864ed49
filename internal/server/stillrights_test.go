package server_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// lateStills holds back the answers that other relays give to requests for stills.
type lateStills struct{ until atomic.Pointer[func()] }

func (l *lateStills) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := http.DefaultTransport.RoundTrip(r)
	if wait := l.until.Load(); wait != nil && strings.HasPrefix(r.URL.Path, "/peer/still/") {
		(*wait)()
	}
	return answer, err
}

func TestAStillOfAFrameFromBeforeATokenIsRefusedHoweverLateItComesOrEarlyTheSignInWas(t *testing.T) {
	f, late := newFirm(t), new(lateStills)
	p := f.provider()
	origin := f.start(server.Config{BusListen: "127.0.0.1:0"})
	f.photograph(origin, 500)
	f.awaitListed(origin, "drone")
	asked := f.whenReady(f.start(beside(server.Config{SignIn: p.Config, Lab: server.Lab{HTTP: late}}, origin)))
	frame, path := f.frameOf(origin)
	f.awaitListed(asked, "drone")
	eventually(t, "the frame is old", func() bool { return time.Since(frame.Captured) > 2*time.Second })

	renewed := p.Sign(jwt.MapClaims{"auth_time": time.Now().Unix() - 3600})
	f.wantAnswer("a renewed sign-in", call("GET", asked.url+path, renewed, ""), 403, "before this token")
	newer, age := f.token(watching("drone")), time.Since(frame.Captured)
	late.until.Store(new(func() { time.Sleep(age + time.Second) }))
	f.wantAnswer("a late answer", call("GET", asked.url+path, newer, ""), 403, "before this token")
}

// locate publishes a camera whose last position is an hour old, and calls making before each still.
func (f *firm) locate(r relay, making func()) {
	p := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything),
		Still: func(_ context.Context, request client.StillRequest) (client.Still, error) {
			making()
			old := client.Telemetry{JSON: `{"site":"secret"}`, Age: time.Hour}
			return client.Still{Captured: request.Captured, JPEG: greyJPEG(8, 8), Telemetry: old}, nil
		},
	}))
	f.Cleanup(p.Close)
}

func TestAStillHasNoPositionFromBeforeItsTokensSpan(t *testing.T) {
	f := newFirm(t)
	r, live := f.lone(), f.token(watching("drone"))
	f.locate(r, func() {})
	_, path := f.frameOf(r)
	for bearer, want := range map[string]bool{live: false, f.token(watchingBack("drone")): true} {
		got := call("GET", r.url+path, bearer, "")
		if said := got.Header.Get(still.Header); got.StatusCode != http.StatusOK || strings.Contains(said, "secret") != want {
			t.Errorf("where the position is wanted (%v): %s, with %s", want, got.Status, said)
		}
	}
}

func TestALinkThatEndsWhileItsStillIsAwaitedIsToldNothing(t *testing.T) {
	s := newSharer(t)
	ada := s.SignIn("ada", "hosts")
	link := s.link(ada, liveTerms("drone", time.Hour))
	s.locate(s.relay, func() { s.ask("DELETE", "/api/links/"+link.ID, ada, "") })
	_, path := s.frameOf(s.relay)
	if got := s.ask("HEAD", path, link.Token, ""); got.StatusCode != http.StatusUnauthorized || got.Header.Get(still.Header) != "" {
		t.Error(got.Status, got.Header)
	}
}

func TestOnlyAnAddressThatIsVerifiedOrNotSaidToBeSignsInThoughItsProviderIsAhead(t *testing.T) {
	f := newFirm(t)
	p := f.provider()
	r, now := f.start(server.Config{SignIn: p.Config}), time.Now().Unix()
	for said, want := range map[any]int{true: 200, "true": 200, "False": 403, 0: 403, "": 403, "no": 403} {
		f.wantAnswer(fmt.Sprintf("verified is %#v", said), call("GET", r.url+"/api/me", p.Sign(jwt.MapClaims{"email_verified": said}), ""), want, "ada")
	}
	for lead, want := range map[int64]int{65: 200, 600: 401} {
		ahead := p.Sign(jwt.MapClaims{"nbf": now + lead, "iat": now + lead, "auth_time": now + lead})
		f.wantAnswer(fmt.Sprint("ahead by ", lead), call("GET", r.url+"/api/me", ahead, ""), want, "")
	}
}
