package web_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestTheOperatorsPageListsAGatewayUntilItHasStopped(t *testing.T) {
	r, _ := startRelayWith(t, token.NewSigner())
	gateway := exec.CommandContext(t.Context(), filepath.Join(binaries, "steadycast"), "gateway", "--rtmp=127.0.0.1:0", "--srt=", "--cores=5",
		"--name=<b>north</b>", "--zone=eu/a", "--record="+t.TempDir(), "--relay="+r.url, "--token="+r.token(token.Grant{Publish: []string{"*"}}, time.Hour))
	gateway.Env = append(os.Environ(), "STEADYCAST_GATEWAY_SECRET="+string(token.NewSecret()), "XDG_STATE_HOME="+t.TempDir())
	gateway.Stderr = t.Output()
	must(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // it is killed when the test's context ends
	b := open(t, r.page("/cluster"))
	b.await(`['<b>north</b>', 'eu/a', 'Ready', '4 of 4 cores free', 'of the disk is free'].every((words) => gateways.textContent.includes(words))`)
	must(t, gateway.Process.Signal(syscall.SIGTERM))
	b.await(`gateways.textContent.includes('Stopped')`)
}
