package server

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// testifying is what each peer says of its cameras.
type testifying map[string]string

func (t testifying) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(t[r.URL.Host])), Request: r}, nil
}

func TestACameraWithNoVideoIsNotListedForStandingByOnARelayThatIsOffTheBus(t *testing.T) {
	peers := testifying{"deaf": `{"expected": ["idle", "moving"]}`, "heard": `{"idle": ["idle"]}`}
	s := &Server{life: t.Context(), peers: whip.NewDialer(peers, nil)}
	s.sample.Store(&sample{})
	later := time.Now().Add(time.Hour) // so that no loop is asked
	s.testimony.at, s.roll.at, s.roll.answer = later, later, []session.Address{"http://deaf", "http://heard"}
	catalogue := s.withoutBus(relay.Outlook{Astray: []session.Address{"http://deaf"}})
	if listed := catalogue.List(func(string) bool { return true }); len(listed) != 1 || listed[0].Name != "moving" {
		t.Errorf("the list is %v", listed)
	}
}

func TestAListDoesNotWaitForTheIdleCamerasOfARelayThatIsTakenForDead(t *testing.T) {
	s := &Server{life: t.Context(), peers: whip.NewDialer(shunning{t, "dead"}, nil)}
	s.sample.Store(&sample{})
	later := time.Now().Add(time.Hour) // so that no loop is asked
	s.testimony.at, s.roll.at, s.roll.answer = later, later, []session.Address{"http://dead", "http://deaf"}
	s.withoutBus(relay.Outlook{Astray: []session.Address{"http://deaf"}, Unreached: []session.Address{"http://dead"}})
	if s.roll.answer[0] != "http://dead" {
		t.Errorf("the roll, which others read, became %v", s.roll.answer)
	}
}

// shunning fails a test that asks one host.
type shunning struct {
	t    *testing.T
	host string
}

func (s shunning) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == s.host {
		s.t.Errorf("%s was asked", s.host)
	}
	return testifying{r.URL.Host: "{}"}.RoundTrip(r)
}
