package tap

import (
	"bytes"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The ports are well known, and a camera that had them before may still be sending.
func TestAStrangersDatagramsAreNotTakenForAnRTSPSources(t *testing.T) {
	here := net.IPv4(127, 0, 0, 1)
	stranger, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)})
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	defer stranger.Close()
	listen := func() *net.UDPConn {
		c := testkit.Must(net.ListenUDP("udp", &net.UDPAddr{IP: here}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	drone, ffmpeg := listen(), listen()

	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	caller := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	defer caller.Close()
	inner, answers := net.Pipe()
	tap := &Tap{Inner: url.URL{Scheme: "rtsp", Host: "127.0.0.1:1"}}
	go tap.join(t.Context(), testkit.Must(listener.Accept()), inner, nil)
	fmt.Fprintf(answers, "server_port=%d-0", ffmpeg.LocalAddr().(*net.UDPAddr).Port)
	buffer := make([]byte, 100)
	answer := buffer[:testkit.Must(caller.Read(buffer))]
	ours := &net.UDPAddr{IP: here, Port: testkit.Must(strconv.Atoi(string(serverPorts.FindSubmatch(answer)[1])))}

	ffmpeg.SetReadDeadline(time.Now().Add(30 * time.Second))
	for n, tc := range []struct {
		from   *net.UDPConn
		passed bool
	}{{stranger, true}, {drone, true}, {stranger, false}, {drone, true}} { // the first may be the drone's other address
		packet := words(0x8060_0000, uint32(n), 0)
		testkit.Must(tc.from.WriteToUDP(packet, ours))
		if !tc.passed {
			continue
		}
		if got := buffer[:testkit.Must(ffmpeg.Read(buffer))]; !bytes.Equal(got, packet) {
			t.Fatalf("ffmpeg got %x, want %x", got, []byte(packet))
		}
	}
}
