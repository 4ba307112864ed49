package transport

import (
	"net"
	"net/netip"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

func TestTheSievePassesSessionsAndStopsStrangers(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		trial, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
		if err != nil {
			continue // no IPv6 here
		}
		trial.Close()
		relay := start(t, Config{Listen: ":0", Advertise: []netip.AddrPort{netip.AddrPortFrom(netip.MustParseAddr(host), 0)}})
		s := connect(t, relay, Config{})
		stranger := testkit.Must(net.Dial("udp", relay.candidates(t.Context())[0].Addr.String()))
		defer stranger.Close()
		key := uint32(0x9e3779b9)
		for udp.SieveHash(link.AddrPort(stranger.LocalAddr()), key) == udp.SieveHash(s.atRelay.Remote, key) {
			key += 2
		}
		sift := func(sample float64) {
			relay.do(func(units.Instant) { relay.port.(udp.Sieve).Sift([]netip.AddrPort{s.atRelay.Remote}, key, sample) })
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
