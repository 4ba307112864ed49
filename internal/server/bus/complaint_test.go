package bus

import (
	"bufio"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestABusThatHasNeverBeenReachedSaysWhy(t *testing.T) {
	said, log, _ := os.Pipe()
	defer said.Close()
	defer log.Close()
	b := testkit.Must(Connect(Config{URLs: []string{"nats://user:hush@127.0.0.1:1"}, Log: slog.New(slog.NewTextHandler(log, nil))}))
	defer b.Close()
	said.SetReadDeadline(time.Now().Add(time.Minute))
	if line, _ := bufio.NewReader(said).ReadString('\n'); !strings.Contains(line, "cannot reach NATS") || strings.Contains(line, "hush") {
		t.Errorf("it said %q", line)
	}
}

func TestATokenForNATSDoesNotReachTheLog(t *testing.T) {
	nats := testkit.Must(server.NewServer(&server.Options{Host: "127.0.0.1", Port: -1, NoSigs: true, Authorization: "hush"}))
	nats.Start()
	defer nats.Shutdown()
	nats.ReadyForConnections(time.Minute)
	said, log, _ := os.Pipe()
	defer said.Close()
	defer log.Close()
	b := testkit.Must(Connect(Config{URLs: []string{"nats://hush@" + nats.Addr().String()}, Log: slog.New(slog.NewTextHandler(log, nil))}))
	defer b.Close()
	eventually(t, "it is connected", b.conn.IsConnected)
	b.conn.ForceReconnect()
	said.SetReadDeadline(time.Now().Add(time.Minute))
	for lines, line := bufio.NewReader(said), ""; !strings.Contains(line, "reached NATS"); {
		if line = testkit.Must(lines.ReadString('\n')); strings.Contains(line, "hush") {
			t.Errorf("it said %q", line)
		}
	}
}

func TestATokenThatWouldPassForAHostIsRefused(t *testing.T) {
	for _, address := range []string{"nats://hush/hush@127.0.0.1:1", "hush#hush@127.0.0.1:1", "tls://hush?hush@127.0.0.1:1"} {
		if b, err := Connect(Config{URLs: []string{address}, Log: quiet}); err == nil {
			b.Close()
			t.Errorf("%s was dialled", address)
		}
	}
}

func TestATokenWithACommaIsRefusedButAListIsNot(t *testing.T) {
	for list, refused := range map[string]bool{
		"nats://hush,hush@127.0.0.1:1": true, "hush,hush@127.0.0.1:1": true, "nats://127.0.0.1:1,nats://a,b,c@127.0.0.1:2": true,
		"nats://hush%2Chush@127.0.0.1:1": false, "nats://127.0.0.1:1,hush@127.0.0.1:2": true, "nats://127.0.0.1:1,nats://hush@127.0.0.1:2": false,
		"hush@127.0.0.1:1,hush@127.0.0.1:2": true, "nats://127.0.0.9,nats://hush@127.0.0.1:1": false,
	} {
		b, err := Connect(Config{URLs: []string{list}, Log: quiet})
		if err == nil {
			b.Close()
		}
		if (err != nil) != refused {
			t.Errorf("%s: %v", list, err)
		}
	}
}

func TestAnEmptyEntryOfAListIsNoPartOfAToken(t *testing.T) {
	testkit.Must(Connect(Config{URLs: []string{"", "hush@127.0.0.1:1"}, Log: quiet})).Close()
}

func TestATokenWithAColonAndACommaIsRefused(t *testing.T) {
	if b, err := Connect(Config{URLs: []string{"nats://localhost:1,hush@127.0.0.1:1"}, Log: quiet}); err == nil {
		b.Close()
		t.Error("the token's first part was dialled")
	}
}
