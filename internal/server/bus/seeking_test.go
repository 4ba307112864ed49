package bus

import (
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// A server that accepts and says nothing holds the client's lock for 2 s at a time, as DNS that does not answer does for longer.
func TestTheFiguresDoNotWaitForAClientThatSeeksAServer(t *testing.T) {
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	m := join(t, Config{URLs: []string{silent.Addr().String()}})
	var waited time.Duration
	for range 10 {
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if m.Stats().Connected {
			t.Error("it says that it is connected")
		}
		waited += time.Since(began)
	}
	if waited > time.Second {
		t.Errorf("they waited for %v", waited)
	}
}
