package bus

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"
)

// A reset shows that the kernel has dropped the connection, and with it whatever was unsent.
func TestAConnectionThatIsGivenUpDeliversNothingLater(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if listener.Close(); err == nil {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			io.WriteString(conn, "INFO {\"proto\": 1, \"max_payload\": 1024}\r\n")
			lines := bufio.NewReader(conn)
			for line := ""; line != "PING\r\n" && err == nil; {
				line, err = lines.ReadString('\n')
			}
			io.WriteString(conn, "PONG\r\n") // and then silence
			_, err = io.Copy(io.Discard, lines)
		}
		ended <- err
	}()
	b, err := Connect(Config{URLs: []string{listener.Addr().String()}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it ended with %v, and was not reset", err)
	}
}
