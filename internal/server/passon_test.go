package server_test

import (
	"net"
	"net/http"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// sessionOn returns the path of a plain player's session, and its token.
func (f *firm) sessionOn(r relay) (path, bearer string) {
	f.publish(r, "drone", footage.Pipeline())
	bearer = f.token(watching("drone"))
	eventually(f.T, "a session", func() bool {
		path = call("POST", r.url+"/whep/drone?insist=1", bearer, offer("player")).Header.Get("Location")
		return path != ""
	})
	return path, bearer
}

func TestANewRelayDoesNotSayThatAPeersSessionHasEnded(t *testing.T) {
	f := newFirm(t)
	home := f.start(server.Config{BusListen: "127.0.0.1:0"})
	path, bearer := f.sessionOn(home)
	young := f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{home.Addrs().Bus}})
	eventually(t, "the renewal is passed on", func() bool {
		got := call("PATCH", young.url+path, bearer, "").StatusCode
		if got == http.StatusNotFound && call("PATCH", home.url+path, bearer, "").StatusCode == http.StatusNotFound {
			path, bearer = f.sessionOn(home) // it never had a handshake, and the host has stalled
		} else if got != http.StatusNoContent && got != http.StatusServiceUnavailable {
			t.Fatalf("meanwhile it gets %d", got)
		}
		return got == http.StatusNoContent
	})
	eventually(t, "a key that no relay made gets 404", func() bool {
		return call("DELETE", young.url+"/session/0"+path[len("/session/0"):], "", "").StatusCode == http.StatusNotFound
	})
}

func TestARelayThatKnowsNoPeerDoesNotSayThatAnothersSessionHasEnded(t *testing.T) {
	f := newFirm(t)
	path, bearer := f.sessionOn(f.lone())
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	r := f.start(server.Config{NATS: []string{silent.Addr().String()}})
	for _, method := range []string{"PATCH", "DELETE"} {
		if got := call(method, r.url+path, bearer, "").StatusCode; got != http.StatusServiceUnavailable {
			t.Errorf("%s gets %d", method, got)
		}
		if got := call(method, r.url+"/session/nonsense", bearer, "").StatusCode; got != http.StatusNotFound {
			t.Errorf("%s of what is no key gets %d", method, got)
		}
	}
}
