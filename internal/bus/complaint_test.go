package bus

import (
	"bufio"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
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
