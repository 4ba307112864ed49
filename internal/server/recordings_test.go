package server_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAnyRelayServesARecordingToWhoeverMayWatchItsCamera(t *testing.T) {
	s3test.UseKeys()
	f, store := newFirm(t), s3test.Start(t)
	if err := os.CopyFS(store.Dir, os.DirFS("../archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	a, b := f.start(server.Config{Store: store.URL}).url+archive.Path, f.start(server.Config{Store: store.Dir}).url+archive.Path
	const first = "drone-1/clip?from=2027-01-08T23:59:46.5Z&to=2027-01-08T23:59:58Z"
	ada := f.token(token.Grant{Watch: []string{"drone-*"}, Recordings: &token.Span{}})
	if l := get[archive.Listing](a+"drone-1", ada); len(l.Spans) != 1 || len(l.Holes) != 1 {
		t.Errorf("it lists %+v", l)
	}
	clip := call("GET", a+first, ada, "")
	for header, want := range map[string]string{
		"Steadycast-Start": "2027-01-08T23:59:46.000Z", "Steadycast-Frame": "2027-01-08T23:59:46.480Z", "Steadycast-Holes": "1", "Steadycast-Basis": "arrival",
		"Steadycast-Sha256": fmt.Sprintf("%x", sha256.Sum256([]byte(clip.body))), "Content-Disposition": fmt.Sprintf("attachment; filename=drone-1_20270108T235946.000Z_%.4x.mp4", sha256.Sum256([]byte(clip.body))),
	} {
		if got := clip.Header.Get(header); got != want {
			t.Errorf("%s is %q, want %q", header, got, want)
		}
	}
	if rest := call("GET", b+first, ada, "", "Range", "bytes=7000-", "If-Range", clip.Header.Get("ETag")); rest.body != clip.body[7000:] {
		t.Errorf("another relay goes on with %s and %d other bytes", rest.Status, len(rest.body))
	}
	want := func(url, bearer string, status int, words string) {
		t.Helper()
		if got := call("GET", url, bearer, ""); got.StatusCode != status || !strings.Contains(got.body, words) {
			t.Errorf("%s gets %s and %.200q, want %d and %q", url, got.Status, got.body, status, words)
		}
	}
	for _, path := range []string{"drone-1", first} {
		want(a+path, "", http.StatusUnauthorized, "token")
		want(a+path, f.token(watching("drone-2")), http.StatusForbidden, "may not watch")
		want(a+path, f.token(token.Grant{Publish: []string{"*"}}), http.StatusForbidden, "may not watch")
	}
	for _, relay := range []string{a, b} {
		want(strings.TrimSuffix(relay, "/")+"?find=DRONE", ada, http.StatusOK, `{"cameras":["drone-1"]}`)
		want(strings.TrimSuffix(relay, "/"), f.token(watching("drone-2")), http.StatusOK, `{"cameras":[]}`)
	}
	want(b+"drone-2%2F..%2Fdrone-1", ada, http.StatusBadRequest, "name")
	want(a+"drone-1?from=yesterday", ada, http.StatusBadRequest, "such as")
	want(a+"drone-1/clip", ada, http.StatusBadRequest, "needs a time")
	want(b+"drone-1/clip?from=2027-01-08T00:00:00Z&to=2027-01-10T00:00:00Z", ada, http.StatusConflict, `"next":"2027-01-09T00:00:05.000Z"`)
	want(a+"drone-1/clip?from=2027-01-09T00:00:01Z&to=2027-01-09T00:00:02Z", ada, http.StatusServiceUnavailable, "not been uploaded yet")
	want(a+"drone-2", ada, http.StatusOK, `"spans":[],"holes":[],"unknown":[{`)
	want(f.start(server.Config{}).url+archive.Path+"drone-1", ada, http.StatusNotImplemented, "--store")
	store.Kill()
	want(a+"drone-1", ada, http.StatusServiceUnavailable, "not known")
	want(a+first, ada, http.StatusServiceUnavailable, "not known")
	if strings.Contains(f.log.String(), s3test.Secret) {
		t.Error("the log has the store's secret")
	}
}
