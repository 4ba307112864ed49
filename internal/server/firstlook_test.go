package server

import (
	"net/http"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// slowStranger is a web server that is no relay, and answers once it is closed.
type slowStranger chan struct{}

func (s slowStranger) RoundTrip(*http.Request) (*http.Response, error) {
	<-s
	return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
}

func TestAListWaitsForTheFirstLookForStrangers(t *testing.T) {
	stranger := make(slowStranger)
	s := &Server{life: t.Context(), peers: whip.NewDialer(stranger, nil), namedPeers: []session.Address{"http://stranger"}}
	s.sample.Store(&sample{})
	s.strangers.first.Lock() // as Start does
	s.goroutines.Go(s.findStrangers)
	t.Cleanup(s.goroutines.Wait)
	time.AfterFunc(200*time.Millisecond, func() { close(stranger) })
	if named := s.strangers.without([]session.Address{"http://stranger"}); len(named) > 0 {
		t.Errorf("clients are sent to %v", named)
	}
}
