package bus

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// fixedPort returns an address that a server can come back to. It is below those that the kernel hands out.
func fixedPort(t *testing.T) string {
	for range 1000 {
		address := fmt.Sprint("127.0.0.1:", 20000+rand.IntN(10000))
		if listener, err := net.Listen("tcp", address); err == nil && listener.Close() == nil {
			return address
		}
	}
	t.Fatal("no port is free")
	return ""
}

// Only one end of a route dials it again, so each restarts in turn.
func TestServersWhoseOneSeedIsDeadFindEachOtherAfterARestart(t *testing.T) {
	secret := token.NewSecret()
	seed := embed(t, secret, fixedPort(t))
	seedAt := seed.Addr()
	var servers [2]*Embedded
	var members [2]*member
	for i := range servers {
		servers[i] = embed(t, secret, fixedPort(t), seedAt)
		members[i] = join(t, Config{Embedded: servers[i]})
	}
	members[0].tell(t, "they meet", members[1])
	time.Sleep(4 * rollEvery)
	seed.Close()
	// The one that dialled goes first.
	if slices.ContainsFunc(testkit.Must(servers[1].server.Routez(nil)).Routes, func(r *server.RouteInfo) bool {
		return r.DidSolicit && r.RemoteID == servers[0].server.ID()
	}) {
		slices.Reverse(servers[:])
		slices.Reverse(members[:])
	}
	for i := range servers {
		address := servers[i].Addr()
		servers[i].Close()
		time.Sleep(4 * rollEvery)
		members[i] = join(t, Config{Embedded: embed(t, secret, address, seedAt)})
		members[i].tell(t, "back at "+address, members[1-i])
		members[1-i].tell(t, "welcome to "+address, members[i])
		time.Sleep(4 * rollEvery)
	}
}

func TestAServerThatDoesNotAnswerDoesNotHoldUpTheStart(t *testing.T) {
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	m := join(t, Config{URLs: []string{silent.Addr().String()}, WaitUntil: time.Now()})
	select {
	case <-m.tried:
		t.Error("Connect waited until the client had given up")
	default:
	}
	if m.Publish("news", nil); m.Stats().Connected {
		t.Error("it says that it is connected")
	}

	// Once there is a server, the Bus works as any other.
	silent.Close()
	s := testkit.Must(server.NewServer(&server.Options{Host: "127.0.0.1", Port: -1, NoSigs: true}))
	s.Start()
	t.Cleanup(s.Shutdown)
	s.ReadyForConnections(time.Minute)
	late := join(t, Config{URLs: []string{s.ClientURL()}, WaitUntil: time.Now()})
	join(t, Config{URLs: []string{s.ClientURL()}}).tell(t, "it subscribed before it had connected", late)
}
