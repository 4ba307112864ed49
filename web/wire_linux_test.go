package web_test

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/cluster"
	"github.com/steadycast/steadycast/lab/footage"
)

var eventually = testkit.Poll{Every: 20 * time.Millisecond, Patience: patience}.Until

// wire is two relays and a camera in a network namespace, where a test may cut
// the network and sees every packet as it leaves the kernel.
type wire struct {
	t      *testing.T
	relays cluster.Cluster

	mu   sync.Mutex
	sent []packet
}

// packet is one with a payload, from a relay to a client.
type packet struct {
	at     time.Time
	relay  int
	client uint16 // its port
	tcp    bool
	video  bool // it starts with RTP
}

// onWire runs the test again in a network namespace of its own, and there calls test.
func onWire(t *testing.T, test func(*wire), relayFlags ...string) {
	if !inOwnNamespace() {
		runInNamespace(t)
		return
	}
	interfaces, err := net.Interfaces()
	must(t, err)
	if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		t.Fatalf("this network is in use, so it is not the test's own to change; unset %s", inNamespace)
	}
	w := &wire{t: t}
	w.do("ip", "link", "set", "lo", "up", "mtu", "1500")
	w.relays, err = cluster.Start(t.Context(), cluster.Options{
		Command: []string{filepath.Join(binaries, "steadycast")}, Relays: 2, Flags: append(relayFlags, "--open", "--log-level=error"), Log: os.Stderr,
	})
	must(t, err)
	defer w.relays.Stop()
	camera, err := footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: w.urls(), Camera: "mast"})
	must(t, err)
	defer camera.Close()
	defer w.capture().Close()
	test(w)
}

// inNamespace is the environment variable by which a test knows that it may change the network.
const inNamespace = "STEADYCAST_TEST_IN_NAMESPACE"

func inOwnNamespace() bool { return os.Getenv(inNamespace) != "" }

func runInNamespace(t *testing.T) {
	unshare := []string{"--user", "--map-root-user", "--net"}
	if out, err := exec.Command("unshare", append(unshare, "true")...).CombinedOutput(); err != nil {
		t.Skipf("this system allows no network namespace: %v: %s", err, out)
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	inner := exec.CommandContext(t.Context(), "unshare", append(unshare, os.Args[0], "-test.v", "-test.run", only)...)
	inner.Env = append(os.Environ(), builtIn+"="+binaries, inNamespace+"=1", "PATH="+os.Getenv("PATH")+":/usr/sbin")
	out, err := inner.CombinedOutput()
	for line := range strings.Lines(string(out)) {
		if err != nil || strings.Contains(line, "_test.go") {
			fmt.Fprint(t.Output(), line)
		}
	}
	must(t, err)
}

func (w *wire) do(command ...string) {
	w.t.Helper()
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		w.t.Fatalf("%s: %v: %s", command, err, out)
	}
}

func (w *wire) urls() (urls []string) {
	for _, r := range w.relays {
		urls = append(urls, string(r.URL))
	}
	return urls
}

// ports returns a relay's port for WebRTC, and its port for HTTP and WebSockets.
func (w *wire) ports(relay int) []uint16 {
	return []uint16{netip.MustParseAddrPort(w.relays[relay].UDP).Port(), netip.MustParseAddrPort(w.relays[relay].HTTP).Port()}
}

func (w *wire) signal(relay int, signal syscall.Signal) { must(w.t, w.relays[relay].Signal(signal)) }

// cutTCP loses all TCP to and from a relay's media port, and on the WebSockets that it has sent
// video on, until heal is called. The rest of its HTTP is left, since other relays pull by it.
func (w *wire) cutTCP(relay int) (heal func()) {
	rules := "add table inet cut; add chain inet cut in { type filter hook input priority 0; }"
	ports := map[uint16]bool{w.ports(relay)[0]: true}
	for _, p := range w.packets(func(p packet) bool { return p.relay == relay && p.tcp && p.video }) {
		ports[p.client] = true
	}
	for port := range ports {
		rules += fmt.Sprintf("; add rule inet cut in tcp sport %[1]d drop; add rule inet cut in tcp dport %[1]d drop", port)
	}
	w.do("nft", rules)
	return func() { w.do("nft", "delete table inet cut") }
}

// capture notes packets until the file is closed.
func (w *wire) capture() *os.File {
	everything := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, int(everything))
	must(w.t, err)
	// Loopback shows each packet leaving, and again arriving, both ahead of nftables' input hook.
	must(w.t, unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	must(w.t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<20))
	file, ports := os.NewFile(uintptr(fd), "capture"), slices.Concat(w.ports(0), w.ports(1))
	go func() {
		for ip := make([]byte, 128); ; {
			n, err := file.Read(ip)
			if err != nil {
				return
			}
			if p, ok := parse(ip[:n], ports); ok {
				w.mu.Lock()
				w.sent = append(w.sent, p)
				w.mu.Unlock()
			}
		}
	}()
	return file
}

func parse(ip []byte, ports []uint16) (p packet, ok bool) {
	const plainIPv4, ipHeader, udpHeader, framing = 0x45, 20, 8, 2
	if ip[0] != plainIPv4 || ip[9] != unix.IPPROTO_TCP && ip[9] != unix.IPPROTO_UDP {
		return p, false
	}
	segment, header := ip[ipHeader:], udpHeader
	port := slices.Index(ports, binary.BigEndian.Uint16(segment))
	p = packet{at: time.Now(), relay: port / 2, client: binary.BigEndian.Uint16(segment[2:]), tcp: ip[9] == unix.IPPROTO_TCP}
	if p.tcp {
		header = 4*int(segment[12]>>4) + framing
	}
	if port < 0 || len(segment) < header+2 {
		return p, false
	}
	const longMessage = 126 // of a WebSocket, whose length then takes two more bytes (RFC 6455 §5.2)
	if port%2 == 1 && segment[header-1] == longMessage && len(segment) >= header+4 {
		header += 2
	}
	rtcp := segment[header+1] >= 192 && segment[header+1] < 224 // RFC 5761 §4
	p.video = segment[header]>>6 == 2 && !rtcp
	return p, true
}

// packets returns those so far that pass a test, in the order that they left.
func (w *wire) packets(pass func(packet) bool) []packet {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.sent), func(p packet) bool { return !pass(p) })
}
