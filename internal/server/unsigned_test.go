package server_test

import (
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestARelayThatIgnoresAnotherOnNATSDeniesNoCamera(t *testing.T) {
	f := newFirm(t)
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	t.Cleanup(nats.Shutdown)
	if nats.Start(); !nats.ReadyForConnections(patience) {
		t.Fatal("NATS did not start")
	}
	c := server.Config{NATS: []string{nats.ClientURL()}}
	r := f.start(c)
	eventually(t, "alone, it is sure", func() bool { return f.isSure(r) })
	f.secret = token.NewSecret()
	other := f.start(c)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if f.isSure(other) {
			t.Fatal("the newcomer takes itself for the whole cluster")
		}
	}
	eventually(t, "the first has heard of it", func() bool { return !f.isSure(r) })
	eventually(t, "both say that they do not know", func() bool { return f.isUnsure(r) && f.isUnsure(other) })
	other.Close()
	eventually(t, "it is sure again", func() bool { return f.isSure(r) })
}
