package server

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Whatever is asked of a real relay, it neither fails nor lets a stranger in.
func FuzzRequests(f *testing.F) {
	signer, keys := token.NewSigner(), filepath.Join(f.TempDir(), "keys.pub")
	os.WriteFile(keys, signer.PublicPEM(), 0o600)
	s, err := Start(Config{Keys: []string{keys}, Secret: token.NewSecret()})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(s.Close)
	routes := s.routes()
	bearer, _ := signer.Sign("fuzzer", token.Grant{Watch: []string{"*"}, Publish: []string{"*"}, Operate: true, Sessions: 500}, time.Now().Add(24*time.Hour))
	offer, _ := os.ReadFile("testdata/obs.sdp")
	for _, line := range []string{
		"POST /whip/drone?insist=1&redirects=1", "POST /whep/drone?steered=1", "POST /pull/drone", "POST /rtc/v1/whip/?stream=drone",
		"PATCH /session/KEY", "DELETE /session/KEY", "GET /api/cameras?find=d&limit=1&also=drone", "GET /api/viewers?limit=3&name=x",
		"GET /api/viewer?relay=x&session=1", "GET /api/cluster", "GET /peer/report", "GET /static/player.js", "OPTIONS /whep/drone",
	} {
		for _, trusted := range []bool{false, true} {
			f.Add(line+" HTTP/1.1\nContent-Type: application/sdp\n\n", offer, trusted)
		}
	}
	f.Fuzz(func(t *testing.T, head string, body []byte, trusted bool) {
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head)))
		if err != nil {
			return
		}
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		if trusted {
			request.Header.Set("Authorization", "Bearer "+bearer)
		}
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, request)
		private := strings.HasPrefix(request.Pattern, "GET /api/") || strings.HasPrefix(request.Pattern, "GET /peer/")
		told := private && response.Code == http.StatusOK
		if response.Code == http.StatusInternalServerError || !trusted && (told || response.Code == http.StatusCreated) {
			t.Errorf("%q got %d %s", head, response.Code, response.Body)
		}
	})
}
