package server

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/whip"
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
	catalogue, _ := s.withoutBus(relay.Outlook{Astray: []session.Address{"http://deaf"}})
	if listed := catalogue.List(func(string) bool { return true }); len(listed) != 1 || listed[0].Name != "moving" {
		t.Errorf("the list is %v", listed)
	}
}
