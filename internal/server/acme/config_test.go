package acme

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestBadSettingsNameTheirFlag(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"need --acme":        func(c *Config) { c.Directory = "" },
		"https:// URL":       func(c *Config) { c.Directory = "http://ca.test/dir" },
		"no password":        func(c *Config) { c.Directory = "https://me:hunter2@ca.test/dir" },
		"needs a colon":      func(c *Config) { c.Listen = "80" },
		"no plain address":   func(c *Config) { c.Email = "Ops <ops@example.com>" },
		"a colon, and the":   func(c *Config) { c.Binding = "hunter2" },
		"has 0 names":        func(c *Config) { c.Names = nil },
		"is an IP address":   func(c *Config) { c.Names = []string{"203.0.113.7"} },
		"is a wildcard":      func(c *Config) { c.Names = []string{"*.example.com"} },
		"no scheme or port":  func(c *Config) { c.Names = []string{"https://video.example.com"} },
		`"../x" is no host'`: func(c *Config) { c.Names = []string{"../x"} },
		`"" is no host'`:     func(c *Config) { c.Names = []string{""} },
	} {
		c := Config{Directory: "https://ca.test/dir", Names: []string{shared}, Listen: ":80"}
		spoil(&c)
		if err := c.Check(); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if names, _ := (Config{Names: []string{"Video.Test.", shared, "vidéo.test"}}).names(); strings.Join(names, " ") != "video.test xn--vido-dpa.test" {
		t.Errorf("the names are %q", names)
	}
}

// Machines of two versions must have one account, or they could not answer for each other during an upgrade.
const sampleSecret, sampleThumbprint = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "IIQmQwHeFc5bRzF0dXIya5jpDIYQ3deJQ2j-X9LQMrs"

func TestPort80AnswersChallengesAndSendsBrowsersOn(t *testing.T) {
	k := &Keeper{authority: newAuthority(Config{}, sampleSecret), all: &slot{names: []string{"relay.test", shared}}}
	for _, tc := range []struct {
		request, bearer string
		status          int
		want            string
	}{
		{"GET http://video.test" + challengePath + "a-B_9", "", http.StatusOK, "a-B_9." + sampleThumbprint},
		{"GET http://video.test" + challengePath + "%3Cscript%3E", "", http.StatusNotFound, ""},
		{"GET http://video.test" + challengePath + strings.Repeat("a", 257), "", http.StatusNotFound, ""},
		{"GET http://video.test/cluster?a=1", "", http.StatusFound, "https://video.test/cluster?a=1"},
		{"GET http://relay.test/", "", http.StatusFound, "https://relay.test:8443/"},
		{"GET http://elsewhere.test//elsewhere.test", "", http.StatusFound, "https://relay.test:8443//elsewhere.test"},
		{"GET http://video.test/api/cameras", "Bearer x", http.StatusForbidden, ""},
		{"POST http://video.test/whip/drone", "", http.StatusForbidden, ""},
	} {
		method, target, _ := strings.Cut(tc.request, " ")
		r, w := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", tc.bearer)
		k.Challenges(&url.URL{Scheme: "https", Host: "relay.test:8443"}).Handler.ServeHTTP(w, r)
		got := w.Header().Get("Location")
		if w.Code == http.StatusOK {
			got = string(testkit.Must(io.ReadAll(w.Body)))
		}
		if w.Code != tc.status || got != tc.want {
			t.Errorf("%s: got %d %q, want %d %q", tc.request, w.Code, got, tc.status, tc.want)
		}
	}
}

func TestAFileOfVersion1Opens(t *testing.T) {
	c, err := parseCertificate(testkit.Must(os.ReadFile("testdata/version-1.pem")))
	if err != nil || !c.covers("relay.test") || len(c.pair.Certificate) != 2 || !strings.HasSuffix(c.directory, "/dir") || c.obtained.Year() != c.pair.Leaf.NotBefore.Year() {
		t.Errorf("got %+v, %v", c, err)
	}
}
