package tap

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var asLibrist = net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) })
}}

func TestAPortIsKnownByItsUser(t *testing.T) {
	socket := testkit.Must(net.ListenUDP("udp4", nil))
	defer socket.Close()
	port := socket.LocalAddr().(*net.UDPAddr).Port
	if own, others := heldOnlyBy(os.Geteuid(), port), heldOnlyBy(os.Geteuid()+1, port); !own || others {
		t.Errorf("it is ours: %v, and another user's: %v", own, others)
	}
}

func TestAnotherUserOfTheMachineCannotSpeakToARISTSource(t *testing.T) {
	source := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer source.Close()
	tap := testkit.Must(OpenRIST(Binding{Host: "127.0.0.1", Port: "0"}, source.LocalAddr().(*net.UDPAddr), false, 0))
	inner := testkit.Must(net.ResolveUDPAddr("udp", tap.Inner.Host))
	if !inner.IP.IsLoopback() {
		t.Fatal("other machines can reach it too")
	}
	ffmpeg := testkit.Must(net.DialUDP("udp", nil, inner))
	defer ffmpeg.Close()
	// It takes root to have a socket of another user. One that has closed is no more ours than that.
	stranger := func(from *net.UDPAddr, says string) {
		socket := testkit.Must(net.DialUDP("udp", from, inner))
		socket.Write([]byte(says))
		socket.Close()
	}
	stranger(nil, "before ffmpeg")
	ffmpeg.Write([]byte("first"))
	stranger(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: ffmpeg.LocalAddr().(*net.UDPAddr).Port}, "from its port")
	ffmpeg.Write([]byte("second"))
	go tap.Carry(t.Context())
	source.SetReadDeadline(time.Now().Add(10 * time.Second))
	for _, want := range []string{"first", "second"} {
		got := make([]byte, 99)
		if n, err := source.Read(got); string(got[:n]) != want {
			t.Fatalf("%q was passed on, and not %q: %v", got[:n], want, err)
		}
	}
}

func TestNoPortOfARISTSourceThatCallsWithAPasswordIsLeftToOthers(t *testing.T) {
	tap := testkit.Must(OpenRIST(Binding{Host: "127.0.0.1", Port: "0"}, nil, true, 0))
	go tap.Carry(t.Context())
	if !testkit.Must(net.ResolveUDPAddr("udp", tap.Inner.Host)).IP.IsLoopback() {
		t.Fatal("other machines can reach it too")
	}
	shut := func(how net.ListenConfig) bool {
		thief, err := how.ListenPacket(t.Context(), "udp", tap.Inner.Host)
		if err == nil {
			thief.Close()
		}
		return err != nil
	}
	if !shut(net.ListenConfig{}) {
		t.Error("anybody can take the port that the video is sent to")
	}
	ffmpeg := testkit.Must(asLibrist.ListenPacket(t.Context(), "udp", tap.Inner.Host))
	defer ffmpeg.Close()
	testkit.Poll{Every: 10 * time.Millisecond, Patience: time.Minute}.Until(t, "nobody can share ffmpeg's port", func() bool { return shut(asLibrist) })
}

func TestNoPortOfARISTSourceThatCallsIsLeftToOthers(t *testing.T) {
	tap := testkit.Must(OpenRIST(Binding{Host: "127.0.0.1", Port: "0"}, nil, false, 0))
	go tap.Carry(t.Context())
	if thief, err := net.ListenPacket("udp", tap.Inner.Host); err == nil {
		thief.Close()
		t.Error("anybody can take the port that the video is sent to")
	}
}

func TestALentPortIsSentNothingUntilOurOwnUserHasIt(t *testing.T) {
	lent := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer lent.Close()
	if err := lendPort(lent); err != nil {
		t.Fatal(err)
	}
	borrowedWithin := func(d time.Duration) bool {
		life, end := context.WithTimeout(t.Context(), d)
		defer end()
		return awaitBorrower(life, lent)
	}
	if borrowedWithin(50 * time.Millisecond) {
		t.Error("the video would go to whoever binds it first")
	}
	ffmpeg := testkit.Must(asLibrist.ListenPacket(t.Context(), "udp", lent.LocalAddr().String()))
	defer ffmpeg.Close()
	if !borrowedWithin(time.Minute) {
		t.Error("ffmpeg is sent nothing")
	}
}
