package server_test

import (
	"cmp"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

// The sample is what a gateway uploaded while it reached no relay, before it was lost. It must never be made anew.
func TestNoRelayServesARecordingOfARevokedKeyThoughNoGatewayMarksIt(t *testing.T) {
	s3test.UseKeys()
	f, store := newFirm(t), s3test.Start(t)
	if err := os.CopyFS(store.Dir, os.DirFS("../archive/testdata/key-1")); err != nil {
		t.Fatal(err)
	}
	state := t.TempDir()
	relays := f.stateful(server.Config{Store: store.URL, StateDir: state}, server.Config{Store: store.Dir, StateDir: t.TempDir()})
	ada := f.token(token.Grant{Watch: []string{"*"}, Recordings: &token.Span{}})
	want := func(end, sum string, afterwards int) {
		t.Helper()
		for _, r := range relays {
			camera := r.url + archive.Path + "drone-1"
			eventually(t, "its list ends at "+end, func() bool {
				spans := get[archive.Listing](camera, ada).Spans
				return len(spans) == 1 && spans[0].To.String() == end
			})
			if got := call("GET", camera+"/clip?from=2027-01-09T23:47:15.863Z&to=2027-01-09T23:47:37.863Z", ada, "").Header.Get("Steadycast-Sha256"); !strings.HasPrefix(got, sum) {
				t.Errorf("its clip's sum is %q, want %s", got, sum)
			}
			for _, at := range []string{"2027-01-09T23:47:29Z", "2027-01-09T23:47:40Z"} {
				if got := call("GET", camera+"/clip?from="+at+"&to="+at, ada, ""); got.StatusCode != afterwards {
					t.Errorf("the frame at %s gets %s", at, got.Status)
				}
			}
		}
	}
	want("2027-01-09T23:47:41.674Z", "c8ac202b", http.StatusOK)
	// A relay dates a key's revocation itself, so it is given the list of that day.
	list, copied := testkit.Must(os.ReadFile("../archive/testdata/key-1-revocations.json")), filepath.Join(t.TempDir(), "list")
	testkit.Poll{Every: time.Second, Patience: time.Minute}.Until(t, "the relay has merged it", func() bool { // a save of its own may replace one
		if err := cmp.Or(os.WriteFile(copied, list, 0o600), os.Rename(copied, filepath.Join(state, "revocations.json"))); err != nil {
			t.Fatal(err)
		}
		return strings.Contains(call("GET", relays[0].url+"/api/revocations", f.token(token.Grant{Operate: true}), "").body, "drone-1-10sw03qwb")
	})
	want("2027-01-09T23:47:26.274Z", "4e5d26de", http.StatusServiceUnavailable)
}
