package transport

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

func TestTrainsGetThroughWithoutSegmentationOffload(t *testing.T) {
	for name, cripple := range map[string]func(*socket){
		"a kernel that lacks it": func(s *socket) { s.offload.Store(false) },
		// Without checksums, Linux refuses each train as it does on a narrow route.
		"a kernel that refuses it": func(s *socket) { testkit.Must(0, unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)) },
	} {
		s := connect(t, startRelay(t), Config{})
		cripple(s.relay.port.(*socket))
		train := [][]byte{video(1, 500), video(2, 500), video(3, 400)}
		s.relay.send(s.atRelay.id, train...)
		for _, want := range train {
			if got := await(t, s.viewer.received).data; !slices.Equal(got, want) {
				t.Errorf("%s: got %.12x, want %.12x", name, got, want)
			}
		}
	}
}

func TestTheSievePassesSessionsAndStopsStrangers(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		trial, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
		if err != nil {
			continue // no IPv6 here
		}
		trial.Close()
		relay := start(t, Config{Listen: ":0", Advertise: []netip.AddrPort{netip.AddrPortFrom(netip.MustParseAddr(host), 0)}})
		s := connect(t, relay, Config{})
		stranger := testkit.Must(net.Dial("udp", relay.candidates[0].Addr.String()))
		defer stranger.Close()
		key := uint32(0x9e3779b9)
		for sieveHash(addrPort(stranger.LocalAddr()), key) == sieveHash(s.atRelay.Remote, key) {
			key += 2
		}
		sift := func(sample float64) {
			relay.do(func(units.Instant) { relay.port.(sieve).sift([]netip.AddrPort{s.atRelay.Remote}, key, sample) })
		}

		sift(0)
		for range 100 {
			stranger.Write([]byte("garbage garbage"))
		}
		s.works(t, 1)
		if dropped := relay.Stats().Dropped; dropped[Garbage] != 0 || dropped[Flood] != 100 {
			t.Errorf("on %s, the drops were %v", host, dropped)
		}
		sift(1)
		connect(t, relay, Config{}).works(t, 1)
	}
}
