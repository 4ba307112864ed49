package server_test

import (
	"bytes"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/gateways"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestALoneRelayCountsOneThatItHasAnswered(t *testing.T) {
	f, dir := newFirm(t), t.TempDir()
	first := f.whenReady(f.start(server.Config{StateDir: dir}))
	second := f.whenReady(f.start(server.Config{StateDir: t.TempDir(), Peers: []string{first.url}}))
	if receipt := f.revoke(first, f.token(watching("*"))); receipt.Confirmed && len(receipt.Saved) != 2 {
		t.Errorf("it confirms without the second: %+v", receipt)
	}
	f.publish(second, "drone", footage.Pipeline())
	f.awaitListed(first, "drone")

	second.Close()
	if receipt := f.revoke(first, f.token(watching("*"))); receipt.Confirmed {
		t.Errorf("with the second gone: %+v", receipt)
	}
	first.Close()
	first = f.start(server.Config{StateDir: dir, Listen: first.Addrs().HTTP})
	f.wantAnswer("after a restart", call("GET", first.url+"/api/relays", f.token(watching("*")), ""), 503, "admits nobody")
}

func TestARelayWhoseOnlyPeerSaidGoodbyeStartsAloneAsItsSettingsSay(t *testing.T) {
	f, config := newFirm(t), server.Config{StateDir: t.TempDir(), Admin: "127.0.0.1:0"}
	first := f.whenReady(f.start(config))
	second := f.whenReady(f.start(server.Config{StateDir: t.TempDir(), Peers: []string{first.url}}))
	first.awaitMetrics(t, "direct_peers 1\n")
	waysToStop["drained"](second)
	eventually(t, "it has heard the goodbye", func() bool { _, err := os.Stat(config.StateDir + "/joined"); return err != nil })
	first.Close()
	f.whenReady(f.start(config))
}

func TestARelayWithNoStateDirCountsOneThatJoinedAfterItsRestart(t *testing.T) {
	f, home := newFirm(t), t.TempDir()
	free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	config := server.Config{Listen: free.Addr().String(), StateHome: func() (string, error) { return home, nil }}
	first := f.whenReady(f.start(config))
	second := f.whenReady(f.start(server.Config{Peers: []string{first.url}}))
	eventually(t, "it counts the second", func() bool { return len(f.overview(first).Relays) == 2 })
	eventually(t, "it has saved that", func() bool {
		files := testkit.Must(filepath.Glob(home + "/steadycast/relays/*/members/members-1.json"))
		return len(files) == 1 && bytes.Contains(testkit.Must(os.ReadFile(files[0])), []byte(second.url))
	})
	second.Close()
	first.Close()
	first = f.whenReady(f.start(config))
	f.wantAnswer("the cameras", call("GET", first.url+"/api/cameras", f.token(watching("*")), ""), 200, second.url)
}

// It may be the one that all the others name, back with an empty disk.
func TestANewRelayWhosePeersNameOnlyItselfSaysHowToStartIt(t *testing.T) {
	f, dir := newFirm(t), t.TempDir()
	free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	r := f.start(server.Config{Listen: free.Addr().String(), StateDir: dir, Peers: []string{"http://" + free.Addr().String()}})
	eventually(t, "it says why it waits", func() bool { return strings.Contains(f.log.String(), "leave --peers out") })
	f.wantAnswer("meanwhile", call("GET", r.url+"/api/relays", f.token(watching("*")), ""), 503, "admits nobody")
	f.write(dir + "/start-empty")
	f.whenReady(r)
}

func TestANewRelayWhosePeersNameOnlyItselfStarts(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `it waits for the operator`) {
		return
	}
	f := alone(t)
	free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	r := f.start(server.Config{Listen: free.Addr().String(), StateDir: t.TempDir(), Peers: []string{"http://" + free.Addr().String()}})
	ready := func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == 200 }
	eventually(t, "it starts, or says why not", func() bool { return ready() || strings.Contains(f.log.String(), "admitting nobody") })
	if !ready() {
		t.Error("it waits for the operator")
	}
}

func TestARelayThatKnowsNoOtherDeniesNoPilot(t *testing.T) {
	f := newFirm(t)
	r := f.whenReady(f.start(server.Config{BusListen: "127.0.0.1:0"}))
	expert := f.token(token.Grant{Watch: []string{"drone"}, Inspection: token.Inspection{Direct: []string{"drone"}}})
	f.wantAnswer("the pilots", call("GET", r.url+"/api/directions/drone", expert, ""), 200, `"complete":false`)
	f.wantAnswer("a direction", call("POST", r.url+"/api/directions/drone", expert, `{"text": "Higher"}`), 200, `"unreached"`)
}

func TestARelayRemembersAGatewayAcrossItsRestart(t *testing.T) {
	f, config := newFirm(t), server.Config{StateDir: t.TempDir()}
	r := f.whenReady(f.start(config))
	report := url.Values{"kind": {"stream_key"}, gateways.Parameter: {`{"name": "gateway-1", "state": "ready"}`}}
	f.wantAnswer("a report", call("GET", r.url+revocation.Path+"?"+report.Encode(), f.token(token.Everything), ""), 200, "")
	eventually(t, "it is saved", func() bool {
		saved, _ := os.ReadFile(config.StateDir + "/members/members-1.json")
		return bytes.Contains(saved, []byte("gateway-1"))
	})
	r.Close()
	r = f.whenReady(f.start(config))
	eventually(t, "it is listed", func() bool { return len(f.overview(r).Gateways) == 1 })
}
