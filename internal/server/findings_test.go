package server_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/findings"
	"github.com/steadycast/steadycast/internal/server/signin/signintest"
)

func keeps(camera string, span token.Span) token.Grant {
	return token.Grant{Watch: []string{camera}, Recordings: &span, Inspection: token.Inspection{Findings: []string{camera}}}
}

func draftAt(when, note string) string {
	return fmt.Sprintf(`{"note": %q, "ring": {"x": 0.25, "y": 0.75}, "time": %q}`, note, when)
}

func findingForm(draft string, picture []byte) (body, kind string) {
	var text bytes.Buffer
	form := multipart.NewWriter(&text)
	testkit.Must(form.CreatePart(textproto.MIMEHeader{"Content-Disposition": {`form-data; name="finding"`}, "Content-Type": {"application/json"}})).Write([]byte(draft))
	testkit.Must(form.CreateFormFile("picture", "frame.jpg")).Write(picture)
	form.Close()
	return text.String(), form.FormDataContentType()
}

// newKeeper is newSharer with groups that have findings.
func newKeeper(t *testing.T) sharer {
	s := sharer{firm: newFirm(t), store: t.TempDir()}
	if err := os.CopyFS(s.store, os.DirFS("../archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	s.Provider = signintest.Start(t, `{engineers: {watch: [drone-1], recordings: all, findings: true, share: true}, hosts: {watch: [drone-*], recordings: all, share: true}}`)
	s.relay = s.start(server.Config{SignIn: s.Config, Store: s.store, Share: true})
	return s
}

func (s sharer) keep(camera, bearer, draft string, picture []byte) (got response, kept findings.Kept) {
	body, kind := findingForm(draft, picture)
	eventually(s.T, "a finding is answered", func() bool {
		got = call("POST", s.url+"/api/findings/"+camera, bearer, body, "Content-Type", kind)
		return got.StatusCode != http.StatusServiceUnavailable
	})
	json.Unmarshal([]byte(got.body), &kept)
	return got, kept
}

func TestFindingsNeedTheirOwnRightAndAreBoundedByTheSpanOfRecordings(t *testing.T) {
	s, picture := newKeeper(t), greyJPEG(8, 8)
	ada := s.SignIn("ada", "engineers", "hosts")
	_, inside := s.keep("drone-1", ada, draftAt("2027-01-08T23:59:47Z", "Inside"), picture)
	_, outside := s.keep("drone-1", ada, draftAt("2027-01-08T23:59:50Z", "Secret"), picture)
	const path = "/api/findings/drone-1"
	withFindings := strings.Replace(pastTerms(), "{", `{"findings": true, `, 1)
	guest := s.link(ada, withFindings)
	narrow := s.token(keeps("drone-1", token.Span{From: guest.From, To: guest.To}))

	for who, bearer := range map[string]string{
		"a watcher and operator": s.token(token.Everything), "a group without the right": s.SignIn("bo", "hosts"), "a link without findings": s.link(ada, pastTerms()).Token,
		"another camera's author": s.token(keeps("drone-2", token.Span{})), "one who cannot watch": s.token(token.Grant{Publish: []string{"*"}, Inspection: token.WholeInspection}),
	} {
		for _, route := range []string{"GET ", "GET /report", "GET /" + inside.ID + "/picture", "DELETE /" + inside.ID, "POST "} {
			method, rest, _ := strings.Cut(route, " ")
			s.wantAnswer(who+": "+route, s.ask(method, path+rest, bearer, ""), 403, "findings of drone-1")
		}
	}
	for who, bearer := range map[string]string{"a narrow token": narrow, "a link": guest.Token} {
		for _, rest := range []string{"", "?to=2027-01-10T00:00:00Z&after=19700101T000000.000Z-" + strings.Repeat("0", 32), "/report"} {
			if got := s.ask("GET", path+rest, bearer, ""); !strings.Contains(got.body, "Inside") || strings.Contains(got.body, "Secret") || strings.Contains(got.body, outside.ID) {
				t.Errorf("%s gets %d %.300q from %q", who, got.StatusCode, got.body, rest)
			}
		}
		s.wantAnswer(who+" fetches a picture", s.ask("GET", path+"/"+inside.ID+"/picture", bearer, ""), 200, string(picture))
		s.wantAnswer(who+" fetches a later one", s.ask("GET", path+"/"+outside.ID+"/picture", bearer, ""), 404, "no such finding")
		s.wantAnswer(who+" asks for a later report", s.ask("GET", path+"/report?from=2027-01-08T23:59:50Z", bearer, ""), 404, "no such finding")
		s.wantAnswer(who+" asks whether it is recorded now", s.ask("GET", "/api/recordings/drone-1/latest", bearer, ""), 403, "opens recordings only")
	}
	s.wantAnswer("the report's clips", s.ask("GET", "/api/downloads?name=link", s.token(token.Everything), ""), 200, guest.ID)
	for rule, tc := range map[string]struct{ bearer, want string }{
		"a link keeps none": {guest.Token, "this link does not"}, "nor a token, outside its span": {narrow, "you may keep findings only from"},
		"nor one with no name": {testkit.Must(s.signer.Sign("", keeps("drone-1", token.Span{}), time.Now().Add(time.Hour))), "needs an author"},
	} {
		got, _ := s.keep("drone-1", tc.bearer, draftAt("2027-01-08T23:59:50Z", ""), picture)
		s.wantAnswer(rule, got, 403, tc.want)
	}
	s.wantAnswer("another's withdrawal", s.ask("DELETE", path+"/"+inside.ID, narrow, ""), 403, "only its author")
	s.wantAnswer("a link to findings that its maker lacks", s.ask("POST", "/api/links", s.SignIn("bo", "hosts"), withFindings), 403, "share the findings")
	s.wantAnswer("a camera that is switched off", s.ask("GET", "/api/recordings/drone-1/latest", ada, ""), 200, `{"recording":false}`)
	s.wantAnswer("a relay that may not write", call("GET", s.lone().url+path, narrow, ""), 501, "--share")
}

// upload sends a finding on a WebSocket, and returns the last that is said.
func (s sharer) upload(bearer, draft string, parts ...[]byte) (last string) {
	socket, _, err := websocket.Dial(s.Context(), s.url+"/api/findings/drone-1/upload", &websocket.DialOptions{HTTPHeader: http.Header{"Authorization": {"Bearer " + bearer}}})
	if err != nil {
		s.Fatal(err)
	}
	defer socket.CloseNow()
	go func() {
		for _, message := range append(append([][]byte{[]byte(draft)}, parts...), nil) {
			socket.Write(s.Context(), websocket.MessageBinary, message)
		}
	}()
	for message := json.RawMessage(nil); wsjson.Read(s.Context(), socket, &message) == nil; {
		last = string(message)
	}
	return last
}

func TestAFindingIsTheSameByAFormOrAWebSocketAndEitherRefusesWhatIsTooLarge(t *testing.T) {
	s, picture, draft := newKeeper(t), greyJPEG(640, 360), draftAt("2027-01-08T23:59:47Z", "A crack")
	author := s.token(keeps("drone-1", token.Span{}))
	_, kept := s.keep("drone-1", author, draft, picture)
	var flood [][]byte
	for range 129 {
		flood = append(flood, make([]byte, 64<<10))
	}
	for want, got := range map[string]string{
		kept.ID:          s.upload(author, draft, picture[:2000], picture[2000:]),
		"cut short":      s.upload(author, draft, picture[:2000]),
		"in parts of":    s.upload(author, draft, picture[:1], picture[1:2], picture[2:]),
		`"status":413`:   s.upload(author, draft, flood...),
		"may not keep":   s.upload(s.token(token.Everything), draft, picture),
		"describe it in": s.upload(author, "{", picture),
	} {
		if !strings.Contains(got, want) || want == "" {
			t.Errorf("%s lacks %q", got, want)
		}
	}
	got, _ := s.keep("drone-1", author, draft, make([]byte, findings.MostPictureBytes+1))
	s.wantAnswer("a large picture", got, 413, "8 MB")
	s.wantAnswer("no form", s.ask("POST", "/api/findings/drone-1", author, draft), 400, "multipart form")
	s.wantAnswer("a bad time", s.ask("GET", "/api/findings/drone-1?from=noon", author, ""), 400, "noon")
	s.wantAnswer("a path for an ID", s.ask("GET", "/api/findings/drone-1/..%2F..%2Flinks/picture", author, ""), 404, "no such finding")
	if listed := get[findings.Listing](s.url+"/api/findings/drone-1", author).Findings; len(listed) != 1 {
		t.Errorf("the list has %+v", listed)
	}
}
