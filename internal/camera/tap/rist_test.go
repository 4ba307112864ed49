package tap

import (
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAnotherUserOfTheMachineCannotSpeakToARISTSource(t *testing.T) {
	if testkit.KnownBug(t, `passed on`) {
		return
	}
	source := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer source.Close()
	tap := testkit.Must(OpenRIST(Binding{Host: "127.0.0.1", Port: "0"}, source.LocalAddr().(*net.UDPAddr), 0))
	go tap.Carry(t.Context())
	stranger := testkit.Must(net.Dial("udp", tap.Inner.Host))
	defer stranger.Close()
	if !stranger.RemoteAddr().(*net.UDPAddr).IP.IsLoopback() {
		t.Fatal("other machines can reach it too")
	}
	stranger.Write([]byte("before ffmpeg"))
	source.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := source.Read(make([]byte, 99)); err == nil {
		t.Error("a stranger's datagram was passed on")
	}
}
