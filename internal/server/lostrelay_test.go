package server_test

import (
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/webhook"
	"github.com/steadycast/steadycast/lab/footage"
)

// loseARelay cuts two relays apart until the one with no camera has told the receiver that it does not know, and then removes that one.
// It returns whether the receiver is soon told the truth.
func loseARelay(t *testing.T, cutBy error) (corrected bool) {
	f := alone(t) // its callers are parallel
	h := f.receiver()
	var cut atomic.Bool
	c := h.Config
	c.Lab.HTTP = roundTripper(func(r *http.Request) (*http.Response, error) {
		if cut.Load() {
			return nil, cutBy
		}
		return http.DefaultTransport.RoundTrip(r)
	})
	f.start(beside(c, f.start(beside(c))))
	f.awaitCluster()
	camera := f.publish(f.relays[0], "drone", footage.Pipeline())
	h.await(t, "drone", webhook.Up)
	is := func(want webhook.Type) bool { return h.locked(func() bool { return h.latest("drone") == want }) }
	cut.Store(true)
	eventually(t, "the other relay does not know", func() bool { return is(webhook.Unknown) })
	home, other := around(f.relays, camera.Stats().Relay)
	other.Close()
	eventually(t, "it is removed", func() bool {
		return call("DELETE", home.url+"/api/relay?relay="+other.url, f.token(token.Everything), "").StatusCode == http.StatusOK
	})
	for end := time.Now().Add(patience / 3); !is(webhook.Up) && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}
	if is(webhook.Down) {
		t.Fatal("a live camera is called down")
	}
	return is(webhook.Up)
}

func TestWhatALostRelayToldTheReceiverIsCorrected(t *testing.T) {
	t.Parallel()
	if !loseARelay(t, errors.New("no answer")) {
		t.Error("a live camera stays unknown")
	}
}

func TestWhatARelayToldTheReceiverFromBehindARefusingFirewallIsCorrected(t *testing.T) {
	t.Parallel()
	if !loseARelay(t, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}) {
		t.Error("a live camera stays unknown")
	}
}
