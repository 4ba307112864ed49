package whip

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAnAddressHasOneSpelling(t *testing.T) {
	for text, want := range map[string]session.Address{
		"HTTPS://Relay-1.Example.com/": "https://relay-1.example.com",
		"https://relay-1:443":          "https://relay-1",
		"http://[::1]:8080":            "http://[::1]:8080",
		"http://relay-1/whep/drone":    "",
		"relay-1:8080":                 "",
		"http://relay-1/?token=eyJ":    "",
	} {
		got, err := ParseAddress(text)
		if got != want || (err == nil) != (want != "") || err != nil && strings.Contains(err.Error(), "eyJ") {
			t.Errorf("%s: got %q, %v", text, got, err)
		}
	}
}

func signal(t *testing.T, relay http.HandlerFunc) (hangUp func(), refusal *session.Refusal) {
	server := httptest.NewServer(relay)
	t.Cleanup(server.Close)
	dialer := NewDialer(nil, func(session.Request) string { return "secret" })
	answer, refusal := dialer.Signal(t.Context(), session.Address(server.URL), session.Request{Role: session.Watch, Camera: "drone"}, "v=0")
	return func() { answer.Hangup(t.Context()) }, refusal
}

func TestOnlyARelaysOwnNoMakesAClientGiveUp(t *testing.T) {
	const ours, proxys = `{"error": "no", "relay": "http://other"}`, "<html>no</html>"
	for _, tc := range []struct {
		status int
		body   string
		want   session.Reason
	}{
		{401, ours, session.Denied}, {404, ours, session.NoCamera}, {421, ours, session.Elsewhere},
		{429, ours, session.Busy}, {503, ours, session.Busy}, {408, ours, session.Unreachable},
		{403, proxys, session.Unreachable}, {502, proxys, session.Unreachable},
		{200, proxys, session.Unreachable}, // a hotel's sign-in page
	} {
		_, got := signal(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(tc.status)
			io.WriteString(w, tc.body)
		})
		if got == nil || got.Reason != tc.want || got.Detail == "" || (got.Relay != "") != (tc.body == ours) {
			t.Errorf("%d %s: got %+v, want reason %d", tc.status, tc.body, got, tc.want)
		}
	}
}

func TestTheTokenGoesNowhereButToTheRelay(t *testing.T) {
	thief := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the thief was called") }))
	defer thief.Close()
	for _, status := range []int{http.StatusCreated, http.StatusTemporaryRedirect} {
		hangUp, refusal := signal(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Location", thief.URL+"/session/1")
			w.WriteHeader(status)
		})
		if refusal == nil {
			hangUp()
		}
	}
}

func TestAPublishersOfferSaysWhichRunItIsAndHowOld(t *testing.T) {
	sent := session.Request{Role: session.Publish, Camera: "drone", Steered: true, Run: 1<<32 - 1, Age: 9000 * time.Hour}
	target, _ := url.Parse(URL("http://relay", sent))
	if got := Request(session.Publish, "drone", target.Query()); got != sent {
		t.Errorf("%s was read as %+v", target, got)
	}
	for _, age := range []string{"", "-1", "9999999999999999"} {
		if got := Request(session.Publish, "drone", url.Values{"steered": {"1"}, "run": {"1"}, "age": {age}}); got.Run != 0 || got.Age != 0 {
			t.Errorf("an age of %q was read as %+v", age, got)
		}
	}
}

func TestAViewersOfferSaysThatItIsForAStandby(t *testing.T) {
	sent := session.Request{Role: session.Watch, Camera: "drone", Steered: true, Insist: true, Purpose: session.Standby}
	target, _ := url.Parse(URL("http://relay", sent))
	if got := Request(session.Watch, "drone", target.Query()); got != sent {
		t.Errorf("%s was read as %+v", target, got)
	}
}

func TestAViewersOfferSaysThatItHasLostItsRelay(t *testing.T) {
	sent := session.Request{Role: session.Watch, Camera: "drone", Steered: true, Insist: true, Purpose: session.Failover}
	target, _ := url.Parse(URL("http://relay", sent))
	if got := Request(session.Watch, "drone", target.Query()); got != sent {
		t.Errorf("%s was read as %+v", target, got)
	}
}
