package server_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func (f *firm) revoke(at relay, bearer string) (receipt revocation.Receipt) {
	f.Helper()
	entry := testkit.Must(json.Marshal(revocation.Entry{Kind: revocation.Token, ID: testkit.Must(token.Inspect(bearer)).ID}))
	answer := call("POST", at.url+revocation.Path, f.token(token.Grant{Operate: true}), string(entry))
	if json.Unmarshal([]byte(answer.body), &receipt); answer.StatusCode != http.StatusOK {
		f.Fatalf("revoking: %s", answer.body)
	}
	return receipt
}

// stateful starts a new cluster, and waits until it confirms revocations.
func (f *firm) stateful(configs ...server.Config) []relay {
	for i, c := range configs {
		if c.BusListen = "127.0.0.1:0"; i > 0 {
			c.BusRoutes = []string{f.relays[0].Addrs().Bus}
		}
		f.start(c)
	}
	for i, r := range f.relays {
		eventually(f.T, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
		if configs[i].StateDir == "" {
			continue
		}
		spare := f.token(watching("*"))
		eventually(f.T, "it knows the others", func() bool {
			receipt := f.revoke(r, spare)
			return receipt.KnowsAll && len(receipt.Saved)+len(receipt.Unsaved) == len(configs)
		})
	}
	return f.relays
}

func refusesAsRevoked(r relay, bearer string) bool {
	answer := call("GET", r.url+"/api/relays", bearer, "")
	return answer.StatusCode == http.StatusUnauthorized && strings.Contains(answer.body, "revoked")
}

func TestARevokedTokenOpensNothingAnywhereAndNobodyElseIsTouched(t *testing.T) {
	f := newFirm(t)
	relays := f.stateful(server.Config{StateDir: t.TempDir()}, server.Config{StateDir: t.TempDir()})
	f.publish(relays[0], "drone", footage.Pipeline())
	bearer := f.token(token.Everything)
	fired, colleague := f.watch(relays[1], "drone", client.WatchConfig{Token: bearer}), f.watch(relays[1], "drone", client.WatchConfig{})
	fired.awaitVideo()
	colleague.awaitVideo()
	eventually(t, "a standby", func() bool { return fired.Stats().Standby != "" })

	if receipt := f.revoke(relays[0], bearer); !receipt.Confirmed || len(receipt.Saved) != 2 {
		t.Fatalf("got %+v", receipt)
	}
	for _, r := range relays {
		for _, route := range []string{
			"POST /whep/drone", "POST /whip/drone", "GET /api/cameras", "GET /api/relays", "GET /api/cluster", "GET /api/viewers", "DELETE /api/relay",
			"GET /api/still/drone", "PUT /api/still/drone", "GET /api/recordings", "GET /api/recordings/drone/clip", "GET /api/revocations", "POST /api/revocations",
		} {
			method, path, _ := strings.Cut(route, " ")
			if answer := call(method, r.url+path, bearer, ""); answer.StatusCode != http.StatusUnauthorized || !strings.Contains(answer.body, "revoked") {
				t.Errorf("%s: %s %.99s", route, answer.Status, answer.body)
			}
		}
	}
	id := "token_id=" + testkit.Must(token.Inspect(bearer)).ID
	lines := func(message string) (its, others int) {
		for line := range strings.Lines(f.log.String()) {
			if strings.Contains(line, message) && strings.Contains(line, id) {
				its++
			} else if strings.Contains(line, message) {
				others++
			}
		}
		return its, others
	}
	eventually(t, "its sessions end, and the viewer knows why", func() bool {
		begun, _ := lines("session accepted")
		ended, _ := lines("session ended")
		return begun >= 2 && ended == begun && errors.Is(fired.Err(), client.ErrRefused) && strings.Contains(fired.Err().Error(), "revoked")
	})
	colleague.awaitVideo()
	if _, others := lines("ending a session"); others > 0 {
		t.Errorf("%d other sessions were ended", others)
	}
}

func TestARelayThatIsCutOffIsNamedAndLearnsWhenTheCutHeals(t *testing.T) {
	f := newFirm(t)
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
	relays := f.stateful(server.Config{StateDir: t.TempDir(), Lab: lab}, server.Config{StateDir: t.TempDir(), Lab: lab})
	bearers := []string{f.token(watching("*")), f.token(watching("*"))}
	cut.Store(true)
	for i, r := range relays {
		receipt := f.revoke(r, bearers[i])
		if receipt.Confirmed || len(receipt.Unreached) != 1 || string(receipt.Unreached[0].Relay) != relays[1-i].url || !refusesAsRevoked(r, bearers[i]) {
			t.Errorf("got %+v", receipt)
		}
		if status := call("GET", relays[1-i].url+"/api/relays", bearers[i], "").StatusCode; status != http.StatusOK {
			t.Errorf("beyond the cut, a relay answers %d", status)
		}
	}
	cut.Store(false)
	eventually(t, "each has the other's", func() bool { return refusesAsRevoked(relays[0], bearers[1]) && refusesAsRevoked(relays[1], bearers[0]) })
}

func TestARelayThatCannotSaveEnforcesButDoesNotConfirm(t *testing.T) {
	f, dir := newFirm(t), t.TempDir()
	relays := f.stateful(server.Config{StateDir: dir}, server.Config{})
	obstacle, bearer := filepath.Join(dir, "revocations.json.new"), f.token(watching("*"))
	eventually(t, "the disk refuses writes", func() bool { return os.Mkdir(obstacle, 0o700) == nil })
	receipt := f.revoke(relays[0], bearer)
	if receipt.Confirmed || len(receipt.Unsaved) != 2 || !strings.Contains(receipt.Unsaved[1].Why, "--state-dir") {
		t.Errorf("got %+v", receipt)
	}
	if !refusesAsRevoked(relays[0], bearer) || !refusesAsRevoked(relays[1], bearer) {
		t.Error("it is not in force")
	}
	os.Remove(obstacle)
	eventually(t, "it is saved once it can be", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "revocations.json"))
		return strings.Contains(string(text), receipt.Entry.ID)
	})
}

func TestAKeyThatIsRevokedAgainKeepsItsDate(t *testing.T) {
	f := newFirm(t)
	r, operator := f.start(server.Config{StateDir: t.TempDir()}), f.token(token.Grant{Operate: true})
	for _, ahead := range []time.Duration{0, time.Hour} {
		again := revocation.Entry{Kind: revocation.StreamKey, ID: "drone-1-10stzw8es", At: time.Now().Add(ahead).Unix()}
		call("POST", r.url+revocation.Path, operator, string(testkit.Must(json.Marshal(again))))
	}
	if got := get[revocation.Listing](r.url+revocation.Path, operator).Revoked.Entries(); len(got) != 1 || got[0].At > time.Now().Unix() {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyAnOperatorRevokesAndAGatewaySeesOnlyStreamKeys(t *testing.T) {
	f := newFirm(t)
	r, operator := f.start(server.Config{StateDir: t.TempDir()}), f.token(token.Grant{Operate: true})
	gateway := f.token(token.Grant{Publish: []string{"drone-*"}, Watch: []string{"*"}})
	const ada = `{"kind": "name", "id": "ada"}`
	for _, tc := range []struct {
		url, bearer, body string
		status            int
		says              string
	}{
		{r.url + "/api", gateway, ada, 403, "--operate"},
		{r.url + "/peer", operator, `{}`, 401, "cluster's relays"},
		{f.lone().url + "/api", operator, ada, 501, "--state-dir"},
		{r.url + "/api", operator, `{"name": "ada"}`, 400, "such as"},
		{r.url + "/api", operator, `{"kind": "name"}`, 400, "1 to 256"},
		{r.url + "/api", operator, `{"kind": "camera", "id": "x"}`, 400, "stream_key"},
		{r.url + "/api", operator, `{"kind": "token", "id": "eyJa.b.c"}`, 400, "whole token"},
		{r.url + "/api", operator, `{"kind": "name", "id": "ada", "at": 99999999999}`, 400, "clock"},
		{r.url + "/api", operator, ada, 200, `"confirmed":true`},
		{r.url + "/api", operator, `{"kind": "stream_key", "id": "drone-1-10stzw8es"}`, 200, ""},
		{r.url + "/api", operator, `{"kind": "stream_key", "id": "drone-1-10STZW8ES2f8hd0tw4zrb"}`, 200, `"drone-1-10stzw8es"`},
		{r.url + "/api", operator, `{"kind": "stream_key", "id": "drone-1"}`, 400, "neither"},
		{r.url + "/api", operator, `{"kind": "stream_key", "id": "crane-10stzw8es"}`, 200, ""},
	} {
		if answer := call("POST", tc.url+"/revocations", tc.bearer, tc.body); answer.StatusCode != tc.status || !strings.Contains(answer.body, tc.says) {
			t.Errorf("%s: %s %s", tc.body, answer.Status, answer.body)
		}
	}
	for bearer, want := range map[string]int{operator: 3, gateway: 2} {
		if got := get[revocation.Listing](r.url+revocation.Path, bearer).Revoked; got.Len() != want {
			t.Errorf("got %v, want %d", got.Entries(), want)
		}
	}
	expired := testkit.Must(f.signer.Sign("gateway", token.Grant{Publish: []string{"x"}, Operate: true}, time.Now().Add(-time.Hour)))
	if got := get[revocation.Listing](r.url+revocation.Path+"?kind=stream_key", expired).Revoked; got == nil || got.Len() != 2 {
		t.Errorf("a gateway whose token has expired is shown %v", got)
	}
	if status := call("GET", r.url+revocation.Path, f.token(watching("*")), "").StatusCode; status != http.StatusForbidden {
		t.Errorf("a viewer gets %d", status)
	}
}

func TestARevocationIsConfirmedOnlyOnceTheEdgesWhereItMattersHaveIt(t *testing.T) {
	f := newFirm(t)
	shore := f.start(server.Config{StateDir: t.TempDir()})
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, shore.url, 2)
	check := func(bearer, where string) bool {
		return get[revocation.Receipt](shore.url+revocation.CheckPath+"?kind=token&id="+testkit.Must(token.Inspect(bearer)).ID+where, f.token(token.Everything)).Confirmed
	}
	first, second := ship.crew(), ship.crew()
	f.revoke(shore, first)
	eventually(t, "a linked edge confirms", func() bool { return check(first, "") })
	if !refusesAsRevoked(ship.relays[0], first) || !refusesAsRevoked(ship.relays[1], first) {
		t.Error("it was confirmed before the edge had it")
	}
	if answer := call("POST", ship.relays[0].url+revocation.Path, ship.token(token.Grant{Operate: true, At: "ship"}), `{"kind": "name", "id": "ada"}`); !strings.Contains(answer.body, `"confirmed":false`) {
		t.Errorf("an edge speaks for the cluster: %s", answer.body)
	}
	ship.relays[1].Close()
	if receipt := f.revoke(shore, second); receipt.Confirmed || len(receipt.Unreached) != 1 || receipt.Unreached[0].Relay != "edge:ship" {
		t.Errorf("with one of the edge's relays silent: %+v", receipt)
	}
	eventually(t, "what is valid only in the cluster needs no edge", func() bool { return check(second, "&valid_at=") })
}

// issuerAhead returns what makes Ada a token with some ID, by a clock that is ten minutes ahead.
func (f *firm) issuerAhead(audience string) func(id string) string {
	public, private, _ := ed25519.GenerateKey(nil)
	f.write(f.keys, f.signer.PublicPEM(), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: testkit.Must(x509.MarshalPKIXPublicKey(public))}))
	return func(id string) string {
		return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"aud": audience, "sub": "ada", "jti": id, "watch": []string{"*"}, "iat": time.Now().Unix() + 600, "exp": time.Now().Unix() + 3600,
		}).SignedString(private))
	}
}

func TestNoRestartLetsAPostdatedTokenEscapeItsName(t *testing.T) {
	f := newFirm(t)
	ada, config := f.issuerAhead("steadycast")("old"), server.Config{StateDir: t.TempDir()}
	r := f.start(config)
	call("GET", r.url+"/api/relays", ada, "")
	r.Close()
	r = f.start(config)
	eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	if call("POST", r.url+revocation.Path, f.token(token.Everything), `{"kind": "name", "id": "ada"}`); !refusesAsRevoked(r, ada) {
		t.Error("it is still admitted")
	}
}

func TestAPostdatedTokenIsRememberedThoughTheRelayThatSawItIsGone(t *testing.T) {
	f := newFirm(t)
	ada := f.issuerAhead("steadycast")("old")
	disk := t.TempDir()
	relays := f.stateful(server.Config{StateDir: disk}, server.Config{StateDir: t.TempDir()})
	call("GET", relays[1].url+"/api/relays", ada, "")
	eventually(t, "its peer has a copy", func() bool {
		text, _ := os.ReadFile(filepath.Join(disk, "postdated.json"))
		return strings.Contains(string(text), `"old"`)
	})
	relays[1].Close()
	if call("POST", relays[0].url+revocation.Path, f.token(token.Everything), `{"kind": "name", "id": "ada"}`); !refusesAsRevoked(relays[0], ada) {
		t.Error("it is still admitted")
	}
}

func TestAPostdatedTokenIsCopiedPastPeersThatAreLeaving(t *testing.T) {
	f := newFirm(t)
	ada := f.issuerAhead("steadycast")("old")
	disks, configs := map[string]string{}, make([]server.Config, 4)
	for i := range configs {
		configs[i].StateDir = t.TempDir()
	}
	relays := slices.Clone(f.stateful(configs...))
	for i, r := range relays {
		disks[r.url] = configs[i].StateDir
	}
	slices.SortFunc(relays, func(a, b relay) int { return strings.Compare(a.url, b.url) })
	relays[1].BeginLeaving()
	relays[2].BeginLeaving()
	call("GET", relays[0].url+"/api/relays", ada, "")
	eventually(t, "the peer that stays has a copy", func() bool {
		text, _ := os.ReadFile(filepath.Join(disks[relays[3].url], "postdated.json"))
		return strings.Contains(string(text), `"old"`)
	})
}

func TestAPostdatedTokenThatOnlyAnEdgeHasSeenIsDepositedWithItsName(t *testing.T) {
	f := newFirm(t)
	ada, grant := f.issuerAhead("steadycast-edge:ship")("old"), token.Grant{Edge: "ship", Watch: []string{"*"}}
	shore := f.shore()
	call("GET", f.edge(grant, shore.url, 1).relays[0].url+"/api/relays", ada, "")
	call("POST", shore.url+revocation.Path, f.token(token.Everything), `{"kind": "name", "id": "ada"}`)
	eventually(t, "the cluster has a copy", func() bool {
		_, has := get[revocation.Listing](shore.url+revocation.Path, f.token(grant)).Revoked.KeptFor("ship").Find(revocation.Token, "old")
		return has
	})
}

func TestWhatWasRevokedAtAnEdgeOutlivesItsDisksAndTouchesNobodyElse(t *testing.T) {
	f := newFirm(t)
	shore, grant := f.shore(), token.Grant{Edge: "ship", Watch: []string{"*"}}
	ship := f.edge(grant, shore.url, 1)
	aboard := testkit.Must(f.signer.Sign("ada", token.Grant{Watch: []string{"*"}, At: "ship"}, time.Now().Add(time.Hour)))
	ashore := testkit.Must(f.signer.Sign("ada", watching("*"), time.Now().Add(time.Hour)))
	call("POST", ship.relays[0].url+revocation.Path, ship.token(token.Grant{Operate: true, At: "ship"}), `{"kind": "name", "id": "ada"}`)
	eventually(t, "the cluster has a copy", func() bool {
		return get[revocation.Listing](shore.url+revocation.Path, f.token(grant)).Revoked.Len() == 1
	})
	ship.relays[0].Close()
	if !refusesAsRevoked(f.edge(grant, shore.url, 1).relays[0], aboard) {
		t.Error("an empty relay of the edge admits her")
	}
	if refusesAsRevoked(shore, ashore) || get[revocation.Listing](shore.url+revocation.Path, f.token(token.Everything)).Revoked.Len() > 0 {
		t.Error("an edge has revoked in the cluster")
	}
	many := make([]revocation.Entry, 500)
	for i := range many {
		many[i] = revocation.Entry{Kind: revocation.Token, ID: strconv.Itoa(i)}
	}
	expired := slices.Clone(many)
	for i := range expired {
		expired[i].Expires = 1
	}
	for _, tc := range []struct {
		bearer, body string
		status       int
	}{
		{f.token(grant), string(testkit.Must(json.Marshal(expired))), http.StatusOK},
		{ashore, `[]`, http.StatusForbidden},
		{f.token(grant), `[{"kind": "other/name", "id": "ada"}]`, http.StatusBadRequest},
		{f.token(grant), string(testkit.Must(json.Marshal(many))), http.StatusInsufficientStorage},
	} {
		if answer := call("POST", shore.url+"/edge/revocations?edge=ship", tc.bearer, tc.body); answer.StatusCode != tc.status {
			t.Errorf("%.50s: %s", tc.body, answer.Status)
		}
	}
}

func TestANamesRevocationEndsItsTokensInUseThoughTheirIssuerIsAhead(t *testing.T) {
	f := newFirm(t)
	issue := f.issuerAhead("steadycast")
	r, operator := f.start(server.Config{StateDir: t.TempDir()}), f.token(token.Everything)
	old, next := issue("old"), issue("next")
	f.publish(r, "drone", footage.Pipeline())
	f.watch(r, "drone", client.WatchConfig{Token: old}).awaitVideo()
	var receipt revocation.Receipt
	json.Unmarshal([]byte(call("POST", r.url+revocation.Path, operator, `{"kind": "name", "id": "ada"}`).body), &receipt)
	if receipt.Sessions == 0 || !refusesAsRevoked(r, old) || refusesAsRevoked(r, next) {
		t.Fatalf("got %+v", receipt)
	}
	if again := get[revocation.Receipt](r.url+revocation.CheckPath+"?kind=name&id=ada", operator); again.Entry != receipt.Entry || refusesAsRevoked(r, next) {
		t.Errorf("the check has revoked more: %+v", again)
	}
}

func TestWhatAnEdgeRevokedBeforeItKeptCopiesIsDepositedToo(t *testing.T) {
	f := newFirm(t)
	shore, grant := f.shore(), token.Grant{Edge: "ship", Watch: []string{"*"}}
	f.revoke(shore, f.token(watching("*")))
	ashore := func() *revocation.List {
		return get[revocation.Listing](shore.url+revocation.Path, f.token(grant)).Revoked
	}
	own := revocation.Of(revocation.Entry{Kind: revocation.Name, ID: "ada", At: 1})
	saved, disk, credential := ashore().Merge(own), t.TempDir(), filepath.Join(t.TempDir(), "edge.token")
	f.write(filepath.Join(disk, "revocations.json"), testkit.Must(json.Marshal(map[string]any{"version": 1, "digest": saved.Digest(), "list": saved, "founded": true, "followed": true})))
	f.write(credential, []byte(f.token(grant)))
	alone(t).start(server.Config{Upstream: []string{shore.url}, EdgeToken: credential, StateDir: disk})
	eventually(t, "the cluster has a copy", func() bool { return ashore().KeptFor("ship").Len() > 0 })
	if kept := ashore().KeptFor("ship"); kept.Digest() != own.Digest() {
		t.Errorf("it keeps %v", kept.Entries())
	}
}

func TestAStreamKeysRevocationIsDatedByTheRelay(t *testing.T) {
	f := newFirm(t)
	r, operator := f.whenReady(f.start(server.Config{StateDir: t.TempDir()})), f.token(token.Grant{Operate: true})
	ahead := revocation.Entry{Kind: revocation.StreamKey, ID: "drone-1-10stzw8es", At: time.Now().Add(time.Hour).Unix()}
	call("POST", r.url+revocation.Path, operator, string(testkit.Must(json.Marshal(ahead))))
	if e, ok := get[revocation.Listing](r.url+revocation.Path, operator).Revoked.Find(ahead.Kind, ahead.ID); !ok || e.At > time.Now().Unix() {
		t.Errorf("it is listed as %+v, so a gateway would keep its video until then", e)
	}
}
