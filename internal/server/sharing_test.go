package server_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/share"
	"github.com/steadycast/steadycast/internal/server/signin/signintest"
	"github.com/steadycast/steadycast/lab/footage"
)

// sharer is a relay that makes links, and has a recording of drone-1 from 23:59:45 to 23:59:59 on 2027-01-08.
type sharer struct {
	*firm
	relay
	*signintest.Provider
	store string
}

func newSharer(t *testing.T) sharer {
	s := sharer{firm: newFirm(t), store: filepath.Join(t.TempDir(), "store")}
	if err := os.CopyFS(s.store, os.DirFS("../archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	s.Provider = s.provider()
	s.relay = s.start(server.Config{SignIn: s.Config, Store: s.store, Share: true, StateDir: t.TempDir()})
	t.Cleanup(func() {
		if strings.Contains(s.log.String(), "link_") {
			t.Error("the log holds a link")
		}
	})
	return s
}

func in(d time.Duration) string { return time.Now().Add(d).Format(time.RFC3339Nano) }

func liveTerms(camera string, d time.Duration) string {
	return fmt.Sprintf(`{"camera": %q, "label": "Bo", "to": %q}`, camera, in(d))
}

func pastTerms() string {
	return fmt.Sprintf(`{"camera": "drone-1", "label": "<b>Bo", "from": "2027-01-08T23:59:45Z", "to": "2027-01-08T23:59:50Z", "recordings": true, "expires": %q}`, in(time.Hour))
}

func (s sharer) link(by, terms string) (link share.Link) {
	s.Helper()
	eventually(s.T, "a link is made", func() bool {
		got := call("POST", s.url+"/api/links", by, terms)
		if got.StatusCode != http.StatusCreated && got.StatusCode != http.StatusServiceUnavailable {
			s.Fatalf("%s gets %d %s", terms, got.StatusCode, got.body)
		}
		return json.Unmarshal([]byte(got.body), &link) == nil && link.Token != ""
	})
	return link
}

// ask repeats a request while the store is too slow for it, as on a busy machine.
func (s sharer) ask(method, path, bearer, body string) (got response) {
	s.Helper()
	eventually(s.T, method+" "+path+" is answered", func() bool {
		got = call(method, s.url+path, bearer, body)
		return got.StatusCode != http.StatusServiceUnavailable
	})
	return got
}

const (
	insideClip  = "/api/recordings/drone-1/clip?from=2027-01-08T23:59:45Z&to=2027-01-08T23:59:59Z&part=1"
	outsideClip = "/api/recordings/drone-1/clip?from=2027-01-08T23:59:55Z&to=2027-01-08T23:59:57Z&part=1"
)

func TestALinkOpensOneCameraForOneSpanAndNothingElse(t *testing.T) {
	s := newSharer(t)
	ada := s.SignIn("ada", "hosts", "operators")
	past, live := s.link(ada, pastTerms()), s.link(ada, liveTerms("drone-1", time.Hour))
	later := s.link(ada, fmt.Sprintf(`{"camera": "drone-1", "label": "Bo", "from": %q, "to": %q}`, in(time.Hour), in(2*time.Hour)))
	got := s.ask("GET", insideClip, past.Token, "")
	if end, _ := archive.ParseTime(got.Header.Get("Steadycast-End")); got.StatusCode != http.StatusOK || end.After(past.To) {
		t.Errorf("a clip gets %d, and ends at %v", got.StatusCode, end)
	}
	s.wantAnswer("the recorded cameras", s.ask("GET", "/api/recordings", past.Token, ""), 200, "drone-1")
	s.wantAnswer("those of a live link", s.ask("GET", "/api/recordings", live.Token, ""), 200, `"cameras":[]`)
	s.wantAnswer("who holds it", s.ask("GET", "/api/me", past.Token, ""), 200, `Bo (link from ada)"`)
	for _, tc := range []struct {
		rule, method, path string
		link               share.Link
	}{
		{"a later time", "GET", outsideClip, past},
		{"recordings that it was not given", "GET", insideClip, live},
		{"another camera's recordings", "GET", "/api/recordings/drone-2", past},
		{"another camera", "POST", "/whep/drone-2", live},
		{"the live picture after its span", "POST", "/whep/drone-1", past},
		{"the live picture before its span", "POST", "/whep/drone-1", later},
		{"a still after its span", "GET", "/api/still/drone-1", past},
		{"publishing", "POST", "/whip/drone-1", live},
		{"its maker's right to operate", "GET", "/api/cluster", live},
		{"the downloads", "GET", "/api/downloads", live},
		{"a further link", "POST", "/api/links", live},
		{"its maker's links", "GET", "/api/links?maker=ada", live},
		{"revoking another", "DELETE", "/api/links/" + past.ID, live},
	} {
		s.wantAnswer(tc.rule, s.ask(tc.method, tc.path, tc.link.Token, liveTerms("drone-1", time.Minute)), 403, "")
	}
	s.wantAnswer("one that is cut short", s.ask("GET", "/api/me", live.Token[:20], ""), 401, "not whole")
	s.wantAnswer("one that was never made", s.ask("GET", "/api/me", token.NewLink(), ""), 401, "no such link")
	s.wantAnswer("its ID", s.ask("GET", "/api/me", live.ID, ""), 401, "")

	fs.WalkDir(os.DirFS(s.store), ".", func(name string, entry fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(filepath.Join(s.store, name))
		sample, err := os.ReadFile(filepath.Join("../archive/testdata/v1", name))
		written := !entry.IsDir() && (err != nil || !slices.Equal(text, sample))
		if written && !strings.HasPrefix(name, archive.SharedFolder+"/") || strings.Contains(name+string(text), "link_") {
			t.Errorf("%s is outside the shared folder, or holds a link", name)
		}
		return nil
	})
}

func TestNobodySharesMoreThanTheyHaveAndBadTermsSayWhy(t *testing.T) {
	s := newSharer(t)
	s.write(s.Config.Groups, []byte(someGroups+`recent hosts: {watch: [drone*], recordings: "2027-01-08T23:59:46Z", share: true}`))
	host, recent := s.SignIn("ada", "hosts"), s.SignIn("ada", "recent hosts", "archivists")
	eventually(t, "the new group is known", func() bool { return strings.Contains(s.ask("GET", "/api/me", recent, "").body, "recent hosts") })
	with := func(members string) string {
		return strings.Replace(liveTerms("drone-1", time.Hour), "}", ", "+members+"}", 1)
	}
	for _, tc := range []struct {
		by, terms string
		status    int
		said      string
	}{
		{s.token(token.Everything), liveTerms("drone-1", time.Hour), 403, "has signed in"},
		{s.SignIn("ada", "archivists"), liveTerms("drone-1", time.Hour), 403, "may share drone-1"},
		{s.SignIn("ada", "hosts", "turbines"), liveTerms("turbine-1", time.Hour), 403, "may share turbine-1"},
		{s.SignIn("ada", "live hosts", "archivists"), pastTerms(), 403, "may share the recordings"},
		{recent, pastTerms(), 403, "only from 2027-01-08T23:59:46Z on"},
		{host, liveTerms("drone*", time.Hour), 400, "no camera name"},
		{host, liveTerms("../drone-1", time.Hour), 400, "no camera name"},
		{host, liveTerms("drone-1", -time.Hour), 400, "must begin before"},
		{host, liveTerms("drone-1", 31*24*time.Hour), 400, "30 days"},
		{host, with(`"label": " "`), 400, "whom it is for"},
		{host, with(`"label": "a\nb"`), 400, "one line"},
		{host, with(`"label": "` + strings.Repeat("é", 81) + `"`), 400, "80 characters"},
		{host, with(`"label": "` + strings.Repeat("a", 5000) + `"`), 400, "too large"},
		{host, with(`"expires": "` + in(time.Minute) + `"`), 400, "before its span ends"},
		{host, with(`"expires": "` + in(2*time.Hour) + `"`), 400, "without recordings"},
		{host, with(`"operate": true`), 400, "unknown field"},
		{host, with(`"to": "noon"`), 400, "send JSON such as"},
		{host, `{"camera": "drone-1", "label": "Bo"}`, 400, "needs an end"},
		{host, `{"camera": "drone-1", "label": "Bo", "from": "2020-01-01T00:00:00Z", "to": "2020-01-02T00:00:00Z"}`, 400, "over already"},
	} {
		s.wantAnswer(fmt.Sprintf("%.150s", tc.terms), s.ask("POST", "/api/links", tc.by, tc.terms), tc.status, tc.said)
	}
	s.wantAnswer("no link was made", s.ask("GET", "/api/links", host, ""), 200, `"links":[]`)
	s.wantAnswer("a relay without --share", call("POST", s.start(server.Config{}).url+"/api/links", s.token(token.Everything), "{}"), 501, "--share")
}

func TestALinksPictureEndsWithItsTimeItsRevocationItsMakerOrItsMakersGroup(t *testing.T) {
	s := newSharer(t)
	s.publish(s.relay, "drone", footage.Pipeline())
	operator, ada := s.token(token.Everything), s.SignIn("ada", "hosts")
	watch := func(by string) (share.Link, *viewer) {
		link := s.link(by, liveTerms("drone", time.Hour))
		v := s.watch(s.relay, "drone", client.WatchConfig{Token: link.Token})
		v.awaitVideo()
		return link, v
	}
	ends := func(why string, link share.Link, v *viewer) {
		t.Helper()
		eventually(t, why, func() bool { return v.Err() != nil })
		s.wantAnswer(why, s.ask("GET", "/api/me", link.Token, ""), 401, why)
	}
	_, bystander := watch(ada)

	link, v := watch(ada)
	s.wantAnswer("a colleague revokes", s.ask("DELETE", "/api/links/"+link.ID, s.SignIn("cy", "hosts"), ""), 404, "no link with that ID")
	s.wantAnswer("a colleague lists", s.ask("GET", "/api/links?maker=ada", s.SignIn("cy", "hosts"), ""), 403, "")
	s.wantAnswer("its maker revokes", s.ask("DELETE", "/api/links/"+link.ID, ada, ""), 200, `"revoked":true`)
	ends("revoked", link, v)

	link, v = watch(s.SignIn("cy", "hosts"))
	s.wantAnswer("its maker is revoked", s.ask("POST", "/api/revocations", operator, `{"kind": "name", "id": "cy"}`), 200, `"entry"`)
	ends("revoked", link, v)
	s.wantAnswer("an operator lists", s.ask("GET", "/api/links?maker=cy", operator, ""), 200, `"revoked":true`)

	link, v = watch(ada)
	s.wantAnswer("its text as an ID", s.ask("POST", "/api/revocations", operator, `{"kind": "token", "id": "`+link.Token+`"}`), 400, "whole link")
	said, _ := token.Inspect(link.Token)
	s.wantAnswer("as the command revokes it", s.ask("POST", "/api/revocations", operator, `{"kind": "token", "id": "`+said.ID+`"}`), 200, `"entry"`)
	ends("revoked", link, v)

	link, v = watch(s.SignIn("di", "live hosts"))
	s.write(s.Config.Groups, []byte(strings.Replace(someGroups, "live hosts: {watch: [drone*], share: true}", "live hosts: {watch: [drone*]}", 1)))
	ends("no longer share", link, v)

	link = s.link(ada, liveTerms("drone", 5*time.Second))
	ends("expired", link, s.watch(s.relay, "drone", client.WatchConfig{Token: link.Token}))
	bystander.awaitVideo()
}

func TestWithoutItsStoreALinkIsRefusedAndThenComesBackAndTokensGoOn(t *testing.T) {
	s := newSharer(t)
	s.publish(s.relay, "drone", footage.Pipeline())
	link := s.link(s.SignIn("ada", "hosts"), liveTerms("drone", time.Hour))
	guest, staff := s.watch(s.relay, "drone", client.WatchConfig{Token: link.Token}), s.watch(s.relay, "drone", client.WatchConfig{Token: s.SignIn("ada", "hosts")})
	guest.awaitVideo()
	staff.awaitVideo()
	os.Rename(s.store, s.store+"-away")
	eventually(t, "the link is refused for now", func() bool {
		return call("GET", s.url+"/api/me", link.Token, "").StatusCode == http.StatusServiceUnavailable
	})
	eventually(t, "its session is ended", func() bool {
		return !strings.Contains(call("GET", s.url+"/api/viewers", s.token(token.Everything), "").body, "link from")
	})
	s.wantAnswer("revoking", call("DELETE", s.url+"/api/links/"+link.ID, s.SignIn("ada", "hosts"), ""), 503, "store")
	s.wantAnswer("making one", call("POST", s.url+"/api/links", s.SignIn("ada", "hosts"), liveTerms("drone", time.Hour)), 503, "store")
	staff.awaitSameSession()
	os.Rename(s.store+"-away", s.store)
	guest.awaitVideo()
}

func TestNoClipIsSentThatTheHistoryLacks(t *testing.T) {
	s := newSharer(t)
	operator, link := s.token(token.Everything), s.link(s.SignIn("ada", "hosts"), pastTerms())
	search := func(query string) (found share.Found) {
		json.Unmarshal([]byte(s.ask("GET", "/api/downloads?"+query, operator, "").body), &found)
		return found
	}
	obstacle := filepath.Join(s.store, archive.SharedFolder, "downloads")
	s.write(obstacle)
	s.wantAnswer("a store that takes no record", call("GET", s.url+insideClip, operator, ""), 503, "no clip is sent until")
	os.Remove(obstacle)

	got := s.ask("GET", insideClip, link.Token, "")
	s.ask("GET", outsideClip, link.Token, "")
	s.ask("GET", outsideClip, operator, "")
	if all := search("").Downloads; len(all) != 2 || all[0].Name != "tester" {
		t.Errorf("all the downloads: %+v", all)
	}
	want := fmt.Sprint("<b>Bo (link from ada)", link.ID, "drone-1", got.Header.Get("Steadycast-Sha256"), len(got.body), "127.0.0.1")
	if all := search("name=BO&camera=dr").Downloads; len(all) != 1 || fmt.Sprint(all[0].Name, all[0].TokenID, all[0].Camera, all[0].SHA256, all[0].Bytes, all[0].Address.String()) != want {
		t.Errorf("the guest's: %+v, want %s", all, want)
	}
	if none := append(search("camera=mast").Downloads, search("to=2020-01-01T00:00:00Z").Downloads...); len(none) > 0 {
		t.Errorf("another camera and another time have %+v", none)
	}
	s.wantAnswer("a bad time", s.ask("GET", "/api/downloads?from=noon", operator, ""), 400, "no time")
}
