package server_test

import (
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

// dying is how long a credential has left that is about to expire.
const dying = 8 * time.Second

func (f *firm) oldCredential(scope string) string {
	return f.secret.Credential(scope, time.Now().Add(dying-10*time.Minute))
}

// eavesdropper pulls a camera for as long as it is let.
type eavesdropper struct {
	shell       session.Shell
	id          session.ID
	due         units.Instant
	fed, closed atomic.Bool
}

func (e *eavesdropper) Opened(_ units.Instant, id session.ID, _ session.Terms) { e.id = id }
func (e *eavesdropper) Closed(units.Instant, session.ID, session.Refusal)      { e.closed.Store(true) }

func (e *eavesdropper) Receive(_, _ units.Instant, _ session.ID, datagram []byte) {
	if len(datagram) > 500 {
		e.fed.Store(true)
	}
}

func (e *eavesdropper) Advance(now units.Instant) units.Instant {
	if now >= e.due {
		if e.due = now.Add(50 * time.Millisecond); e.id != 0 && !e.closed.Load() {
			e.shell.Send(e.id, control.AppendJSON(nil, control.KindWant, control.Want{Serial: 1, Layers: 7}), nil)
		}
	}
	return e.due
}

func TestAnOverheardCredentialIsNoUseOnceItHasExpired(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	overheard := f.oldCredential("pull/drone")
	endpoint := testkit.Must(transport.Listen(transport.Config{Signal: whip.NewDialer(nil, func(session.Request) string { return overheard }).Signal}))
	endpoint.Dial(r.Addrs().URL, session.Request{Role: session.Pull, Camera: "drone", Steered: true})
	e := &eavesdropper{shell: endpoint}
	go endpoint.Run(t.Context(), e)
	eventually(t, "it gets video", e.fed.Load)
	eventually(t, "the pull ends with its credential", e.closed.Load)
}

// offersWithOldCredentials carries a relay's requests, of which only a renewal has a fresh credential.
type offersWithOldCredentials struct {
	*firm
	first atomic.Pointer[time.Time] // offer to be accepted
}

func (o *offersWithOldCredentials) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return http.DefaultTransport.RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+o.oldCredential(strings.TrimPrefix(r.URL.Path, "/")))
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusCreated {
		o.first.CompareAndSwap(nil, new(time.Now()))
	}
	return response, err
}

func TestARelayRenewsItsPulls(t *testing.T) {
	f := newFirm(t)
	offers := &offersWithOldCredentials{firm: f}
	lab := server.Lab{HTTP: offers, RenewEvery: time.Second}
	first := f.start(server.Config{BusListen: "127.0.0.1:0", Lab: lab})
	f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{first.Addrs().Bus}, Lab: lab})
	f.publish(first, "drone", footage.Pipeline())
	f.watch(first, "drone", client.WatchConfig{}).awaitVideo()
	eventually(t, "a session between the relays is older than its first credential", func() bool {
		return offers.first.Load() != nil && time.Since(*offers.first.Load()) > dying+2*time.Second
	})
	if strings.Contains(f.log.String(), token.ErrExpired.Error()) {
		t.Error("it expired")
	}
}

func TestARenewalCountsTowardItsTokensSessions(t *testing.T) {
	f := newFirm(t)
	r, w := f.lone(), f.witness(nil)
	f.publish(r, "drone", footage.Pipeline())
	forOne := func(minutes time.Duration) string {
		return testkit.Must(f.signer.Sign("ada", token.Grant{Watch: []string{"drone"}, Sessions: 1}, time.Now().Add(minutes*time.Minute)))
	}
	open := func(bearer string) response {
		asked := time.Now()
		got := call("POST", r.url+"/whep/drone", bearer, offer("player"))
		if strings.Contains(got.body, "short of CPU") && w.lost(asked) >= starving { // so it is, and a player then insists
			return call("POST", r.url+"/whep/drone?insist=1", bearer, offer("player"))
		}
		return got
	}
	first, second, third := forOne(10), forOne(11), forOne(12)
	a, b := r.url+open(first).Header.Get("Location"), r.url+open(second).Header.Get("Location")
	for _, step := range []struct {
		rule string
		got  response
		want int
	}{
		{"a token renews its own session", call("PATCH", a, first, ""), http.StatusNoContent},
		{"but no second one", call("PATCH", b, first, ""), http.StatusTooManyRequests},
		{"which is still counted where it was", open(second), http.StatusTooManyRequests},
		{"a new token takes a session over", call("PATCH", a, third, ""), http.StatusNoContent},
		{"and is then used up", open(third), http.StatusTooManyRequests},
		{"and the old one is free", open(first), http.StatusCreated},
	} {
		if step.got.StatusCode != step.want {
			t.Errorf("%s: got %d, want %d", step.rule, step.got.StatusCode, step.want)
		}
	}
}

func TestAnEdgesNewTokenEndsOnlyTheSessionsThatItDoesNotAllow(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	ship := f.edge(token.Grant{Edge: "ship", Publish: []string{"bow", "stern"}}, shore.url, 1)
	for _, name := range []string{"bow", "stern"} {
		ship.publish(name)
	}
	bow, stern := f.watch(shore, "bow", client.WatchConfig{}), f.watch(shore, "stern", client.WatchConfig{})
	stern.awaitVideo()
	bow.awaitVideo()
	before := len(f.log.String())
	ended := func(camera string) bool {
		return regexp.MustCompile(`"session ended".* role=publish camera=` + camera).MatchString(f.log.String()[before:])
	}
	f.write(ship.credential, []byte(f.token(token.Grant{Edge: "ship", Publish: []string{"bow"}})))
	eventually(t, "the stern is no longer listed", func() bool { return !f.lists(shore, "stern") && ended("stern") })
	bow.awaitVideo()
	if ended("bow") {
		t.Error("the bow's session was ended too")
	}
}
