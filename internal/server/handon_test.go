package server_test

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/history"
)

// leavingToo has the first two relays that are offered a relay's own history answer that they have just begun to stop.
type leavingToo struct {
	mu    sync.Mutex
	hosts []string
}

func (l *leavingToo) RoundTrip(r *http.Request) (*http.Response, error) {
	l.mu.Lock()
	offered := r.URL.Path == "/peer/history/take" && r.URL.Query().Get("of") == r.URL.Query().Get("from")
	if offered && len(l.hosts) < 2 {
		l.hosts = append(l.hosts, r.URL.Host)
	}
	refused := offered && slices.Contains(l.hosts, r.URL.Host)
	l.mu.Unlock()
	if refused {
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader("{}")), Request: r}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestAHistoryGoesToTheNextRelayIfItsKeepersAreLeavingToo(t *testing.T) {
	f := newFirm(t)
	for range 3 {
		f.start(beside(server.Config{}, f.relays...))
	}
	others := slices.Clone(f.relays)
	leaver := f.whenReady(f.start(beside(server.Config{Lab: server.Lab{HTTP: new(leavingToo)}}, others...)))
	holds := func(r relay) bool {
		held := get[struct{ Holdings history.Holdings }](r.url+"/peer/history/held", f.secret.Credential("report", time.Now()))
		return len(held.Holdings[session.Address(leaver.url)]) > 0
	}
	eventually(t, "it knows the others, and has a history", func() bool { return len(f.overview(leaver).Relays) == 4 && holds(leaver) })
	for _, r := range others {
		eventually(t, "they know it", func() bool { return len(f.overview(r).Relays) == 4 })
	}
	eventually(t, "its keepers have copies", func() bool { return len(slices.DeleteFunc(slices.Clone(others), holds)) <= 1 })
	waysToStop["drained"](leaver)
	if without := slices.DeleteFunc(others, holds); len(without) > 0 {
		t.Errorf("%s was not given it", without[0].url)
	}
}

func TestARelayIsNotReadyWhileALargeHistoryKeepsComing(t *testing.T) {
	f := newFirm(t)
	first := f.whenReady(f.start(beside(server.Config{})))
	eventually(t, "it has a history", func() bool {
		return len(get[struct{ Holdings history.Holdings }](first.url+"/peer/history/held", f.secret.Credential("report", time.Now())).Holdings) > 0
	})
	copiedAt := time.Now().Add(8 * time.Second)
	slowly := roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path != "/peer/history/changes" || time.Now().After(copiedAt) {
			return http.DefaultTransport.RoundTrip(r)
		}
		time.Sleep(100 * time.Millisecond)
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"more": true}`)), Request: r}, nil
	})
	f.whenReady(f.start(beside(server.Config{Lab: server.Lab{HTTP: slowly}}, first)))
	if early := time.Until(copiedAt); early > 0 {
		t.Errorf("it is ready %v before it has the whole copy", early)
	}
}

func TestARelayThatStopsJustAfterItsOnlyPeersGoodbyeStartsAlone(t *testing.T) {
	f, config := newFirm(t), server.Config{StateDir: t.TempDir(), Admin: "127.0.0.1:0"}
	first := f.whenReady(f.start(config))
	second := f.whenReady(f.start(server.Config{StateDir: t.TempDir(), Peers: []string{first.url}}))
	first.awaitMetrics(t, "direct_peers 1\n")
	waysToStop["drained"](second)
	eventually(t, "it has heard the goodbye", func() bool {
		return strings.Contains(call("GET", first.url+"/peer/members", f.secret.Credential("report", time.Now()), "").body, `"retired"`)
	})
	waysToStop["drained"](first)
	if _, err := os.Stat(config.StateDir + "/joined"); err == nil {
		t.Fatal("it would wait for that peer")
	}
	f.whenReady(f.start(config))
}
