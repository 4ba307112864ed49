package server_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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

// portalToken may watch every camera, and has whatever other claims a firm's own issuer gave it.
func (f *firm) portalToken(claims jwt.MapClaims) string {
	claims["aud"], claims["exp"], claims["watch"] = "steadycast", time.Now().Add(time.Hour).Unix(), []string{"*"}
	return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(testkit.Must(jwt.ParseEdPrivateKeyFromPEM(f.signer.PrivatePEM()))))
}

func TestATokenOpensOnlyTheRecordingsOfItsSpan(t *testing.T) {
	f := newFirm(t)
	api := f.start(server.Config{Store: "../archive/testdata/v1"}).url + "/api/recordings"
	began := time.Date(2027, 1, 8, 23, 59, 45, 0, time.UTC).Unix() // with a keyframe each second
	during, after, undated := f.portalToken(jwt.MapClaims{"iat": began + 5}), f.portalToken(jwt.MapClaims{"iat": began + 60}), f.portalToken(jwt.MapClaims{})
	granted := f.portalToken(jwt.MapClaims{"iat": began + 60, "steadycast_recordings": map[string]any{"from": float64(began) + 1.5, "to": began + 4}})
	const flight, early = "/drone-1/clip?from=2027-01-08T23:59:45Z&to=2027-01-08T23:59:56Z", "/drone-1/clip?from=2027-01-08T23:59:46.6Z&to=2027-01-08T23:59:46.6Z"
	for _, tc := range []struct {
		rule, token, path string
		status            int
		words             string
	}{
		{"a list begins when its token was made", during, "/drone-1", 200, `"spans":[{"from":"2027-01-08T23:59:50.000Z"`},
		{"so does a clip", during, flight, 200, `"start":"2027-01-08T23:59:50.000Z"`},
		{"an earlier frame is refused", during, early, 403, "only from 2027-01-08T23:59:50Z on"},
		{"an earlier time is listed as withheld", during, "/drone-1?from=2027-01-08T23:59:00Z", 200, `--recordings","withheld":true`},
		{"a camera that has flown since is named", during, "", 200, `["drone-1"]`},
		{"one that has not is not", after, "", 200, `[]`},
		{"nor has it any span or hole", after, "/drone-1", 200, `"spans":[],"holes":[]`},
		{"no iat names no camera", undated, "", 403, "iat"},
		{"lists nothing", undated, "/drone-1", 403, "iat"},
		{"and cuts nothing", undated, flight, 403, "iat"},
		{"a grant begins at its first keyframe", granted, flight, 200, `"start":"2027-01-08T23:59:47.000Z"`},
		{"and ends", granted, flight, 200, `"end":"2027-01-08T23:59:49.000Z"`},
		{"a frame whose keyframe is before it is refused", granted, early, 403, "built on"},
		{"a bad grant is explained", f.portalToken(jwt.MapClaims{"steadycast_recordings": "yes"}), "/drone-1", 401, "steadycast_recordings"},
	} {
		if got := call("GET", api+tc.path, tc.token, ""); got.StatusCode != tc.status || !strings.Contains(got.body, tc.words) {
			t.Errorf("%s: %s and %q, want %d and %q", tc.rule, got.Status, got.body[max(0, len(got.body)-500):], tc.status, tc.words)
		}
	}
}

func TestAStillIsOnlyOfAFrameThatItsTokenCouldHaveWatched(t *testing.T) {
	f := newFirm(t)
	relays, older := f.cluster(), f.token(watching("drone"))
	f.photograph(relays[0], 500)
	frame, path := f.frameOf(relays[0])
	const ago = 3 * time.Second // a second for the rounding of iat, and one for a live picture's age
	eventually(t, "the frame is old", func() bool { return time.Since(frame.Captured) > ago })
	for i, r := range relays {
		for _, tc := range []struct {
			rule, token string
			want        int
		}{
			{"one made before it", older, http.StatusOK},
			{"one made after it", f.token(watching("drone")), http.StatusForbidden},
			{"one with no date", f.portalToken(jwt.MapClaims{}), http.StatusForbidden},
			{"one with a grant", f.portalToken(jwt.MapClaims{"steadycast_recordings": map[string]any{"from": frame.Captured.Unix() - 5}}), http.StatusOK},
			{"one with a grant of another time", f.portalToken(jwt.MapClaims{"steadycast_recordings": map[string]any{"from": 1, "to": 2}}), http.StatusForbidden},
		} {
			if got := call("GET", r.url+path, tc.token, ""); got.StatusCode != tc.want {
				t.Errorf("relay %d, %s: %s %.200q, want %d", i, tc.rule, got.Status, got.body, tc.want)
			}
		}
	}
}

func TestNeitherAnEdgeNorItsViewerGetsAStillFromBeforeItsToken(t *testing.T) {
	f := newFirm(t)
	shore := f.shore()
	older := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 1)
	f.photograph(shore, 500)
	frame, path := f.frameOf(shore)
	eventually(t, "the frame is old", func() bool { return time.Since(frame.Captured) > 3*time.Second })
	newer := f.edge(token.Grant{Edge: "ship", Watch: []string{"drone"}}, shore.url, 1)
	granted := f.token(token.Grant{At: "ship", Watch: []string{"drone"}, Recordings: &token.Span{}})
	older.awaitList(true, "drone")
	newer.awaitList(true, "drone")
	for want, asked := range map[int][2]string{
		http.StatusOK: {older.relays[0].url, granted}, http.StatusForbidden: {older.relays[0].url, older.crew()}, http.StatusGone: {newer.relays[0].url, granted},
	} {
		if got := call("GET", asked[0]+path, asked[1], ""); got.StatusCode != want {
			t.Errorf("%s %.200q, want %d", got.Status, got.body, want)
		}
	}
}

func TestEachKeysIsUsedAndFollowedByItself(t *testing.T) {
	f, other := newFirm(t), token.NewSigner()
	files := []string{filepath.Join(t.TempDir(), "other"), filepath.Join(t.TempDir(), "broken")}
	f.write(files[0], other.PublicPEM())
	f.write(files[1], token.NewSigner().PublicPEM())
	url := fmt.Sprint(f.start(server.Config{Keys: files}).url, "/api/relays")
	own, others := f.token(watching("*")), testkit.Must(other.Sign("bob", watching("*"), time.Now().Add(time.Hour)))
	admitted := func(bearer string) bool { return call("GET", url, bearer, "").StatusCode == http.StatusOK }
	if !admitted(own) || !admitted(others) {
		t.Fatalf("the last key admits: %v; the first: %v", admitted(own), admitted(others))
	}
	os.Remove(files[1])
	f.write(files[0], token.NewSigner().PublicPEM())
	eventually(t, "a key is withdrawn, though another file is missing", func() bool { return !admitted(others) })
	if !admitted(own) {
		t.Error("a key of another file went too")
	}
}

func TestANewestStillThatIsOlderThanItsTokenGivesWayToTheNext(t *testing.T) {
	f := newFirm(t)
	r, older := f.lone(), f.token(watching("drone"))
	p := testkit.Must(client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Codec: footage.Pipeline().Codec, Layers: 1}))
	defer p.Close()
	var stalled atomic.Bool
	keyframe := footage.Pipeline().Camera(0).Next()[0].Data // it makes no stills, so the newest is the last of these
	repeat(t, 200*time.Millisecond, func(now time.Time) {
		if !stalled.Load() {
			p.Write(client.Frame{Keyframe: true, Captured: now, Data: keyframe})
		}
	})
	f.watch(r, "drone", client.WatchConfig{})
	newest := func(bearer string) (response, still.Description) {
		got := call("GET", r.url+"/api/still/drone", bearer, "")
		d, _ := still.Parse(got.Header.Get(still.Header))
		return got, d
	}
	var old still.Description
	eventually(t, "the last keyframe is old", func() bool {
		_, old = newest(older)
		stalled.Store(old.AgeMs > 0)
		return old.AgeMs > 700
	})
	time.AfterFunc(5*time.Second, func() { stalled.Store(false) }) // longer than a relay waits for a keyframe
	if got, d := newest(f.portalToken(jwt.MapClaims{})); got.StatusCode != http.StatusOK || d.Frame == old.Frame {
		t.Errorf("%s %.200q with %+v, want a later frame than %+v", got.Status, got.body, d.Frame, old.Frame)
	}
}

func TestAnEdgeThatRenewsItsTokenKeepsTheStillsOfWhatItWasShowing(t *testing.T) {
	f := newFirm(t)
	shore, grant := f.shore(), token.Grant{Edge: "ship", Watch: []string{"drone"}}
	ship := f.edge(grant, shore.url, 1)
	f.photograph(shore, 500)
	ship.awaitList(true, "drone")
	crew := ship.crew()
	v := ship.watch(ship.relays[0], "drone", client.WatchConfig{Token: crew})
	v.awaitVideo()
	frame := v.got()[20]
	eventually(t, "the frame is old", func() bool { return time.Since(frame.Captured) > 3*time.Second })
	ship.write(ship.credential, []byte(f.token(grant)))
	eventually(t, "the edge has its new token", func() bool { return strings.Contains(ship.log.String(), "msg=reloaded") })
	path := fmt.Sprintf("/api/still/drone?run=%d&timestamp=%d", frame.Run, frame.Timestamp)
	if got := call("GET", ship.relays[0].url+path, crew, ""); got.StatusCode != http.StatusOK {
		t.Errorf("%s %.200q", got.Status, got.body)
	}
}

func TestAnEmptyKeysNamesNone(t *testing.T) {
	s, err := server.Start(server.Config{Open: true, Keys: []string{""}})
	if err != nil {
		t.Fatal(err)
	}
	s.Close()
}
