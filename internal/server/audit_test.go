package server_test

import (
	"net"
	"net/http"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAStockEncodersBacklogFollowsItWithoutNATS(t *testing.T) {
	for rule, dies := range map[string]bool{"to a relay that has just started": false, "from one that has died": true} {
		t.Run(rule, func(t *testing.T) {
			f := newFirm(t)
			silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			defer silent.Close()
			start := func(peers ...string) relay {
				r := f.start(onlyByNATS(server.Config{NATS: []string{silent.Addr().String()}, Peers: peers, Loops: 2}))
				eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
				return r
			}
			ask := func(r relay, path string) string {
				return call("GET", r.url+path, f.secret.Credential("report", time.Now()), "").body
			}
			farBehind := regexp.MustCompile(`"behind_ms":\d{4}|"backlog":\d{10}`).MatchString // by a second
			home, began := start(), sync.OnceValue(time.Now)
			e := bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}, clock: func(now time.Time) uint32 {
				ran := max(now.Sub(began()), 0)
				return uint32((ran - min(max(ran-2*time.Second, 0)/2, 2*time.Second)) * 9 / 100_000) // it falls 2 s behind
			}}
			session := e.publish(f, home)
			eventually(t, "it has fallen behind", func() bool { return time.Since(began()) > 6*time.Second && farBehind(ask(home, "/peer/arrears")) })
			if !dies {
				call("DELETE", session, "", "")
			}
			other := start(home.url)
			if dies {
				eventually(t, "the other has asked", func() bool { return farBehind(ask(other, "/peer/arrears")) })
				home.Close()
			}
			e.publish(f, other)
			eventually(t, "it is late there too", func() bool { return farBehind(ask(other, "/peer/report")) })
		})
	}
}

// As in a rolling upgrade, during which the encoder is away.
func TestAStockEncodersBacklogOutlivesEveryRelayThatHeardOfIt(t *testing.T) {
	f := newFirm(t)
	farBehind := func(r relay, path string) bool {
		answer := call("GET", r.url+path, f.secret.Credential("report", time.Now()), "").body
		return regexp.MustCompile(`"behind_ms":\d{4}|"backlog":\d{10}`).MatchString(answer)
	}
	start := func(routes ...string) relay {
		r := f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: routes})
		eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
		return r
	}
	old, began := start(), sync.OnceValue(time.Now)
	e := bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}, clock: func(now time.Time) uint32 {
		ran := max(now.Sub(began()), 0)
		return uint32((ran - min(max(ran-2*time.Second, 0)/2, 2*time.Second)) * 9 / 100_000)
	}}
	session := e.publish(f, old)
	eventually(t, "it has fallen behind", func() bool { return time.Since(began()) > 6*time.Second && farBehind(old, "/peer/arrears") })
	call("DELETE", session, "", "")

	upgraded := start(old.Addrs().Bus)
	eventually(t, "the new relay knows of it", func() bool { return farBehind(upgraded, "/peer/arrears") })
	old.Close()
	e.publish(f, upgraded)
	eventually(t, "it is late there too", func() bool { return farBehind(upgraded, "/peer/report") })
}
