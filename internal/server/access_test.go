package server_test

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// watched returns a relay on which somebody watches a camera named "drone", and
// checks when the test returns that they still do.
func watched(t *testing.T, test func(f *firm, r relay)) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	bystander := f.watch(r, "drone", client.WatchConfig{})
	bystander.awaitVideo()
	test(f, r)
	bystander.awaitSameSession()
	decodes(t, bystander.got())
}

func TestEachBadRequestIsToldWhyAndHarmsNobody(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		var (
			viewer, camera, operator = f.token(watching("*")), f.token(mayPublish), f.token(token.Grant{Operate: true})
			elsewhere                = f.token(token.Grant{Watch: []string{"crane-*"}, Publish: []string{"crane-*"}})
			expired                  = testkit.Must(f.signer.Sign("", token.Everything, time.Now().Add(-time.Second)))
			forged                   = testkit.Must(token.NewSigner().Sign("", token.Everything, time.Now().Add(time.Hour)))
			everything               = f.token(token.Everything)
			peer                     = f.secret.Credential("pull/crane", time.Now())
			player, encoder          = offer("player"), offer("ffmpeg")
		)
		for _, tc := range []struct {
			rule, request, bearer, body string
			status                      int
			words                       string
		}{
			{"watching needs a token", "POST /whep/drone", "", player, 401, "no token"},
			{"that is whole", "POST /whep/drone", viewer[:40], player, 401, "not a JWT"},
			{"and in date", "POST /whep/drone", expired, player, 401, "expired"},
			{"and ours", "POST /whep/drone", forged, player, 401, "not signed by a key"},
			{"and for this camera", "POST /whep/drone", elsewhere, player, 403, "may not watch drone"},
			{"a camera may not watch", "POST /whep/drone", camera, player, 403, "may not watch"},
			{"nor may an operator", "POST /whep/drone", operator, player, 403, "may not watch"},
			{"nor a relay's credential", "POST /whep/crane", peer, player, 401, "not signed"},
			{"a stranger cannot learn which cameras exist", "POST /whep/nothing", elsewhere, player, 403, "may not watch"},
			{"a viewer can", "POST /whep/nothing", viewer, player, 404, "nobody is publishing"},
			{"names are plain", "POST /whep/a.b", viewer, player, 400, "no camera name"},
			{"nobody takes over a camera without a token", "POST /whip/drone", "", encoder, 401, "no token"},
			{"or with a viewer's", "POST /whip/drone", viewer, encoder, 403, "may not publish"},
			{"or another camera's", "POST /whip/drone", elsewhere, encoder, 403, "may not publish"},
			{"or by the docks' path", "POST /rtc/v1/whip/?stream=drone&token=" + elsewhere, "", encoder, 403, "may not publish"},
			{"no client's token pulls", "POST /pull/drone", everything, player, 401, "only for the cluster"},
			{"a relay's credential pulls one camera", "POST /pull/drone", peer, player, 401, "only for the cluster"},
			{"listing needs a token", "GET /api/cameras", "", "", 401, "no token"},
			{"so does operating", "GET /api/cluster", "", "", 401, "no token"},
			{"an operator's", "GET /api/cluster", viewer, "", 403, "--operate"},
			{"for the viewers", "GET /api/viewers", viewer, "", 403, "--operate"},
			{"and each viewer", "GET /api/viewer", camera, "", 403, "--operate"},
			{"an operator cannot aim the relay at any host", "GET /api/viewer?relay=http://127.0.0.1:9", operator, "", 404, "no such relay"},
			{"reports are for relays", "GET /peer/report", everything, "", 401, "only for the cluster"},
			{"as are their viewers", "GET /peer/viewer", peer, "", 401, "only for the cluster"},
			{"and their encoders' arrears", "GET /peer/arrears", everything, "", 401, "only for the cluster"},
			{"a session cannot be guessed", "DELETE /session/2", everything, "", 404, "no such session"},
			{"an offer is SDP", "POST /whep/drone", viewer, `{"sdp": ""}`, 400, "not SDP"},
			{"and says so", "POST /whep/drone", viewer, "", 415, "application/sdp"},
			{"and names a codec that we have", "POST /whep/drone", viewer, strings.ReplaceAll(player, "VP8", "AV1"), 400, "VP8"},
			{"and is not huge", "POST /whep/drone", viewer, strings.Repeat("a=x\r\n", 20_000), 413, "over 64 KB"},
			{"nor are its headers", "POST /whep/drone", strings.Repeat("x", 30_000), player, 431, "Too Large"},
			{"metrics are not public", "GET /metrics", everything, "", 404, ""},
			{"nor are profiles", "GET /debug/pprof/", everything, "", 404, ""},
		} {
			method, path, _ := strings.Cut(tc.request, " ")
			if got := call(method, r.url+path, tc.bearer, tc.body); got.StatusCode != tc.status || !strings.Contains(got.body, tc.words) {
				t.Errorf("%s: got %d %s, want %d and %q", tc.rule, got.StatusCode, got.body, tc.status, tc.words)
			}
		}
		if list := call("GET", r.url+"/api/cameras?also=drone", elsewhere, "").body; strings.Contains(list, "drone") {
			t.Errorf("a token for other cameras lists %s", list)
		}
	})
}

func TestASessionFollowsWHIPAndWHEP(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		endpoint, bearer := r.url+"/whep/drone", f.token(watching("drone"))
		created := call("POST", endpoint+"?token="+bearer, "", offer("player"))
		session := r.url + created.Header.Get("Location")
		const fragment = "application/trickle-ice-sdpfrag"
		for _, step := range []struct {
			rule          string
			got           response
			status        int
			header, value string
		}{
			{"an offer is answered", created, 201, "Content-Type", "application/sdp"},
			{"where a page can read its Location", created, 201, "Access-Control-Expose-Headers", "Location"},
			{"any page may ask", call("OPTIONS", endpoint, "", ""), 200, "Access-Control-Allow-Headers", "Authorization"},
			{"even by OPTIONS", call("OPTIONS", endpoint, "", ""), 200, "Access-Control-Allow-Methods", "OPTIONS"},
			{"and read a refusal", call("POST", endpoint, "", ""), 401, "Access-Control-Allow-Origin", "*"},
			{"HEAD says what the endpoint is", call("HEAD", endpoint, "", ""), 200, "Content-Type", "application/sdp"},
			{"PUT is not for it", call("PUT", endpoint, bearer, ""), 405, "Allow", "POST"},
			{"candidates may trickle", call("PATCH", session, bearer, "a=end-of-candidates", "Content-Type", fragment), 204, "", ""},
			{"ICE does not restart", call("PATCH", session, bearer, "a=ice-ufrag:new", "Content-Type", fragment, "If-Match", `"*"`), 422, "", ""},
			{"nor is there a second offer", call("PATCH", session, bearer, offer("player")), 415, "", ""},
			{"another camera's token renews nothing", call("PATCH", session, f.token(watching("crane")), ""), 403, "", ""},
			{"DELETE ends it", call("DELETE", session, "", ""), 200, "", ""},
			{"once", call("DELETE", session, "", ""), 404, "", ""},
			{"and for good", call("PATCH", session, bearer, ""), 404, "", ""},
		} {
			if step.got.StatusCode != step.status || !strings.Contains(step.got.Header.Get(step.header), step.value) {
				t.Errorf("%s: got %d %v %s", step.rule, step.got.StatusCode, step.got.Header, step.got.body)
			}
		}
		if key := strings.TrimPrefix(session, r.url+"/session/"); len(key) < 26 || strings.Contains(f.log.String(), key) {
			t.Errorf("the session's key, %q, is short or was logged", key)
		}
	})
}

func awaitRefusal(t *testing.T, v *viewer, words string) {
	t.Helper()
	eventually(t, "the viewer gives up", func() bool { return v.Err() != nil })
	if err := v.Err(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), words) {
		t.Errorf("the viewer stopped with %q, want a refusal that says %q", err, words)
	}
}

func TestASessionEndsWithItsTokenUnlessRenewed(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		brief := client.WatchConfig{Token: testkit.Must(f.signer.Sign("", watching("drone"), time.Now().Add(8*time.Second)))}
		lapsing, renewing := f.watch(r, "drone", brief), f.watch(r, "drone", brief)
		eventually(t, "both watch", func() bool { return len(lapsing.got()) > 0 && len(renewing.got()) > 0 })
		if err := renewing.Renew(t.Context(), f.token(watching("drone"))); err != nil {
			t.Fatal(err)
		}
		awaitRefusal(t, lapsing, "expired")
		renewing.awaitSameSession()
	})
}

func TestATokenThatIsRefusedDoesNotReplaceAGoodOne(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		v := f.watch(r, "drone", client.WatchConfig{})
		v.awaitVideo()
		if err := v.Renew(t.Context(), "forged"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("Renew gave %v", err)
		}
		f.publish(r, "crane", footage.Pipeline())
		v.Hop("crane") // which takes a new session
		v.await("the other camera", func(frame client.Frame) bool { return frame.Camera == "crane" })
	})
}

func TestKeysRotateWithoutARestart(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		visitor := token.NewSigner()
		bearer := testkit.Must(visitor.Sign("", watching("drone"), time.Now().Add(time.Hour)))
		f.write(f.keys, visitor.PublicPEM(), f.signer.PublicPEM())
		eventually(t, "the new key is trusted", func() bool { return call("GET", r.url+"/api/cameras", bearer, "").StatusCode == 200 })
		v := f.watch(r, "drone", client.WatchConfig{Token: bearer})
		v.awaitVideo()

		f.write(f.keys, []byte("a slip of the editor"))
		eventually(t, "the slip is reported", func() bool { return strings.Contains(f.log.String(), "keeping what was loaded") })
		v.awaitSameSession()

		f.write(f.keys, f.signer.PublicPEM())
		awaitRefusal(t, v, "not signed by a key")
	})
}

func TestFloodsAreBoundedAndHarmNobody(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		const allowed = 10
		greedy := f.token(token.Grant{Watch: []string{"drone"}, Sessions: allowed})
		var statuses []int
		var session string
		for range 300 {
			got := call("POST", r.url+"/whep/drone?insist=1", greedy, offer("player"))
			statuses, session = append(statuses, got.StatusCode), cmp.Or(session, got.Header.Get("Location"))
		}
		if slices.Index(statuses, http.StatusTooManyRequests) != allowed || slices.Contains(statuses[allowed:], http.StatusCreated) {
			t.Errorf("a token for %d sessions got %v", allowed, statuses)
		}
		call("DELETE", r.url+session, "", "")
		if got := call("POST", r.url+"/whep/drone?insist=1", greedy, offer("player")); got.StatusCode != http.StatusCreated {
			t.Errorf("a session that ended still counts: %s", got.body)
		}
		if logged := strings.Count(f.log.String(), "msg=refused"); logged > 200 {
			t.Errorf("%d refusals were logged", logged)
		}

		garbage, datagram := testkit.Must(net.Dial("udp", r.Addrs().UDP)), make([]byte, 1400)
		defer garbage.Close()
		for i := range 5000 {
			rand.Read(datagram)
			garbage.Write(datagram[:i%len(datagram)])
		}

		slow := testkit.Must(net.Dial("tcp", r.Addrs().HTTP))
		defer slow.Close()
		slow.Write([]byte("POST /whep/drone HTTP/1.1\r\nHost: never finished"))
		f.watch(r, "drone", client.WatchConfig{}).awaitVideo()
		slow.SetDeadline(time.Now().Add(patience))
		if _, err := io.ReadAll(slow); err != nil {
			t.Errorf("a request that never ends was left open: %v", err)
		}

		metrics := call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body
		for _, counted := range []string{`refusals_total{status="429"} 290`, `dropped_packets_total{reason="garbage"} `} {
			if !strings.Contains(metrics, counted) || strings.Contains(metrics, counted+"0\n") {
				t.Errorf("the metrics lack %s", counted)
			}
		}
	})
}

func TestBadSettingsSayWhatToDo(t *testing.T) {
	f := newFirm(t)
	private := f.keys + ".key"
	f.write(private, f.signer.PrivatePEM())
	peers := []string{"http://relay-2"}
	for words, c := range map[string]server.Config{
		"let anybody watch and publish with --open": {},
		"give one of the two":                       {Open: true, Keys: []string{f.keys}},
		"no such file":                              {Keys: []string{f.keys + ".missing"}},
		"has no key":                                {Keys: []string{os.DevNull}},
		"wants only public keys":                    {Keys: []string{private}},
		"need a --secret":                           {Open: true, BusListen: ":0"},
		"needs 20":                                  {Open: true, Peers: peers, Secret: "password"},
		"give --url":                                {Open: true, Peers: peers, Secret: f.secret, Listen: ":0"},
		"no relay's URL":                            {Open: true, URL: "relay-1:8080"},
		"no IP address":                             {Open: true, Advertise: []string{"relay-1"}},
		"need --bus-listen":                         {Open: true, BusRoutes: []string{"relay-2:6222"}},
		"colon before its port":                     {Open: true, UDP: "8189"},
		"give from 1 to 16":                         {Open: true, Loops: 17},
		"go together":                               {Open: true, TLSCert: "cert.pem"},
	} {
		if _, err := server.Start(c); !errors.Is(err, server.ErrConfig) || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want a mistake that says %q", err, words)
		}
	}
	taken := f.lone().Addrs()
	for flag, c := range map[string]server.Config{
		"--listen": {Listen: taken.HTTP}, "--udp": {UDP: taken.UDP}, "--admin": {Admin: taken.HTTP}, "--bus-listen": {BusListen: taken.HTTP},
	} {
		c.Open, c.Secret = true, f.secret
		if _, err := server.Start(c); err == nil || !strings.Contains(err.Error(), flag) {
			t.Errorf("a port in use gave %v, which does not name %s", err, flag)
		}
	}
}
