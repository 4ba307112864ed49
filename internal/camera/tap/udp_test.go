package tap

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

// One refuses the probe, as any host does. The other's firewall drops it, which must cost it no picture.
func TestAUDPSenderIsTimedIfItAnswersAndShownIfItDoesNot(t *testing.T) {
	for host, answers := range map[string]bool{"127.0.0.32": true, "127.0.0.33": false} {
		sender, err := net.ListenPacket("udp", host+":0")
		if err != nil {
			t.Skip("the sender cannot have its address:", err)
		}
		defer sender.Close()
		if !answers {
			firewall, err := net.ListenPacket("udp", fmt.Sprint(host, ":", TraceroutePort))
			if err != nil {
				t.Skip("the port is taken:", err)
			}
			defer firewall.Close()
		}
		free := testkit.Must(net.ListenPacket("udp", ":0"))
		free.Close()
		port := free.LocalAddr().(*net.UDPAddr).Port
		tap := testkit.Must(OpenUDP(fmt.Sprint(port)))
		go tap.Carry(t.Context())
		ffmpeg := testkit.Must(net.ListenPacket("udp", tap.Inner.Host))
		defer ffmpeg.Close()

		sender.WriteTo([]byte("video"), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		patience, got := time.Now().Add(30*time.Second), make([]byte, 10)
		ffmpeg.SetDeadline(patience)
		if n, _, err := ffmpeg.ReadFrom(got); string(got[:n]) != "video" {
			t.Fatalf("ffmpeg got %q: %v", got[:n], err)
		}
		settled := func(h Heard) bool { return !h.Pending && h.RoundTrip > 0 == answers }
		for !settled(tap.Heard()) && time.Now().Before(patience) {
			time.Sleep(10 * time.Millisecond)
		}
		if h := tap.Heard(); !settled(h) {
			t.Errorf("of one that answers (%v), %+v was heard", answers, h)
		}
	}
}
