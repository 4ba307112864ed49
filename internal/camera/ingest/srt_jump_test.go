package ingest

import (
	"net"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The library logs such an end with its receiver locked, so nothing may ask it what it holds just then.
func TestAnSRTCallWhoseNumbersJumpPastItsBufferEnds(t *testing.T) {
	listener, closed := testkit.Must(ListenSRT("127.0.0.1:0", nil)), make(chan struct{})
	go func() {
		conn := testkit.Must(testkit.Must(listener.Accept2()).Accept())
		stream := testkit.Must(open(t.Context(), Config{}, func(s *Stream) (func() error, error) { return s.readSRT(conn, listener.events), nil }))
		stream.Read()
		conn.Close()
		listener.Close()
		close(closed)
	}()
	link := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer link.Close()
	go func() {
		var caller net.Addr
		for datagram := make([]byte, 1500); ; {
			n, from, err := link.ReadFrom(datagram)
			if err != nil {
				return
			} else if from.String() == listener.Addr().String() {
				link.WriteTo(datagram[:n], caller)
				continue
			}
			if isData := datagram[0] < 0x80; isData {
				datagram[0] = (datagram[0] + 1) % 0x80
			}
			caller = from
			link.WriteTo(datagram[:n], listener.Addr())
		}
	}()
	caller := testkit.Must(srt.Dial("srt", link.LocalAddr().String(), srt.DefaultConfig()))
	defer caller.Close()
	caller.Write(make([]byte, 7*188))
	select {
	case <-closed:
	case <-time.After(30 * time.Second):
		t.Error("its connection can never be closed")
	}
}
