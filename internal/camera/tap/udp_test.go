package tap

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

type datagrams chan string

func (d datagrams) take(datagram []byte) { d <- string(datagram) }

func (d datagrams) first() string {
	select {
	case datagram := <-d:
		return datagram
	case <-time.After(30 * time.Second):
		return ""
	}
}

// One refuses the probe, as any host does. The other's firewall drops it, and pings too, which must cost it no picture.
func TestAUDPSenderIsTimedIfItAnswersAndShownIfItDoesNot(t *testing.T) {
	for host, answers := range map[string]bool{"127.0.0.32": true, "127.0.0.33": false} {
		sender, err := net.ListenPacket("udp", host+":0")
		if err != nil {
			t.Skip("the sender cannot have its address:", err)
		}
		defer sender.Close()
		firewall, err := net.ListenPacket("udp", fmt.Sprint(host, ":", TraceroutePort))
		if err != nil {
			t.Skip("the port is taken:", err) // as any socket may by chance, and nothing is then refused
		}
		defer firewall.Close()
		if answers {
			firewall.Close()
		}
		free := testkit.Must(net.ListenPacket("udp", ":0"))
		free.Close()
		port := free.LocalAddr().(*net.UDPAddr).Port
		passed := make(datagrams, 2)
		tap := testkit.Must(openUDP(Binding{Port: fmt.Sprint(port)}, func(context.Context, netip.Addr) (time.Duration, bool) { return 0, false }, passed.take))
		go tap.Carry(t.Context())

		sender.WriteTo([]byte("video"), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		patience := time.Now().Add(30 * time.Second)
		if got := passed.first(); got != "video" {
			t.Fatalf("it passed on %q", got)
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

func TestAUDPSenderIsTimedThoughTheWayBackWasDownAtFirst(t *testing.T) {
	var asked atomic.Int32
	var tap Tap
	host := netip.MustParseAddr("127.0.0.38")
	firewall, err := net.ListenPacket("udp", netip.AddrPortFrom(host, TraceroutePort).String())
	if err != nil {
		t.Skip("the sender cannot have its address:", err)
	}
	defer firewall.Close()
	defer tap.timeSender(t.Context(), host, func(context.Context, netip.Addr) (time.Duration, bool) {
		return time.Second, asked.Add(1) > probes
	}, false)()
	for patience := time.Now().Add(20 * time.Second); tap.Heard().RoundTrip != time.Second; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(patience) {
			t.Fatalf("it was asked %d times, and never timed", asked.Load())
		}
	}
}

func TestAStrayHostIsNotTakenForAUDPSourcesSender(t *testing.T) {
	stray, drone, next := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	var c chief
	now, changes := time.Unix(0, 0), 0
	for _, step := range []struct {
		rule   string
		d      time.Duration
		sender netip.Addr
	}{{"it was heard first", 1100 * time.Millisecond, drone}, {"it goes on", time.Minute, drone}, {"another takes over", 700 * time.Millisecond, next}} {
		for n := range step.d / (10 * time.Millisecond) {
			if now = now.Add(10 * time.Millisecond); n%50 == 0 && c.becomes(now, stray) {
				changes++
			}
			if c.becomes(now, step.sender) {
				changes++
			}
		}
		if c.host != step.sender || changes > 3 {
			t.Errorf("%s: %v is timed, after %d changes", step.rule, c.host, changes)
		}
	}
}

func TestATapPassesOnlyWhatAUDPSourcesOptionsAdmit(t *testing.T) {
	unwanted, wanted := netip.MustParseAddr("127.0.0.34"), netip.MustParseAddr("127.0.0.35")
	for _, b := range []Binding{{Only: []netip.Addr{wanted}}, {Never: []netip.Addr{unwanted}}} {
		free := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		free.Close()
		b.Host, b.Port, _ = net.SplitHostPort(free.LocalAddr().String())
		passed := make(datagrams, 2)
		tap := testkit.Must(OpenUDP(b, passed.take))
		go tap.Carry(t.Context())
		for _, host := range []netip.Addr{unwanted, wanted} {
			sender, err := net.ListenPacket("udp", host.String()+":0")
			if err != nil {
				t.Skip("the sender cannot have its address:", err)
			}
			defer sender.Close()
			sender.WriteTo([]byte(host.String()), free.LocalAddr())
		}
		if got := passed.first(); got != wanted.String() {
			t.Errorf("with %+v, it passed on %q", b, got)
		}
	}
}

// The operator may have named an address to keep another network's senders out.
func TestATapListensOnlyWhereAUDPSourcesOptionsSay(t *testing.T) {
	other, err := net.ListenPacket("udp", "127.0.0.36:0")
	if err != nil {
		t.Skip("there is no second address:", err)
	}
	defer other.Close()
	_, port, _ := net.SplitHostPort(other.LocalAddr().String())
	tap, err := OpenUDP(Binding{Host: "127.0.0.37", Port: port}, func([]byte) {})
	if err != nil {
		t.Fatal("it wants the port on another address too:", err)
	}
	go tap.Carry(t.Context())
}
