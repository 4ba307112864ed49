package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAnswersFollowTheMachinesAddress(t *testing.T) {
	var last atomic.Int32
	last.Store(2)
	interfaceAddrs = func() ([]net.Addr, error) {
		return []net.Addr{&net.IPNet{IP: net.IPv4(192, 0, 2, byte(last.Load())), Mask: net.CIDRMask(24, 32)}}, nil
	}
	t.Cleanup(func() { interfaceAddrs = net.InterfaceAddrs })
	relay := start(t, Config{Listen: ":0"})
	last.Store(3)
	time.Sleep(candidatesLast)
	answers := make(chan string, 1)
	viewer := start(t, Config{Signal: func(ctx context.Context, at session.Address, request session.Request, offer string) (Answer, *session.Refusal) {
		answer, _ := relay.signal(ctx, at, request, offer)
		answers <- answer.SDP
		return Answer{}, &session.Refusal{Reason: session.Denied} // nothing is to be sent there
	}})
	viewer.dial(session.Request{Role: session.Watch})
	if answer := await(t, answers); !strings.Contains(answer, " 192.0.2.3 ") || strings.Contains(answer, " 192.0.2.2 ") {
		t.Errorf("the answer is:\n%s", answer)
	}
}

func TestAnAnswerNamesTheAddressThatWasCalled(t *testing.T) {
	const (
		bridges = "172.17.0.1 172.18.0.1 172.19.0.1 172.20.0.1 172.21.0.1"
		crowded = bridges + " 172.22.0.1 10.8.0.1 2001:db8::1"
	)
	for _, tc := range []struct{ rule, bound, own, advertised, named, arrived, want string }{
		{"the seventh comes first", "::", crowded, "", "10.8.0.1", "10.8.0.1", "10.8.0.1 " + bridges + " 127.0.0.1"},
		{"also by a name", "::", crowded, "", "", "10.8.0.1", "10.8.0.1 " + bridges + " 127.0.0.1"},
		{"also in IPv6", "::", crowded, "", "", "2001:db8::1", "2001:db8::1 " + bridges + " 127.0.0.1"},
		{"also through a proxy", "::", crowded, "", "10.8.0.1", "", "10.8.0.1 " + bridges + " 127.0.0.1"},
		{"also one that is not listed", "::", "10.0.0.1", "", "", "169.254.0.9", "169.254.0.9 10.0.0.1 127.0.0.1"},
		{"a proxy on this machine says nothing", "::", "10.0.0.1", "", "127.0.0.1", "127.0.0.1", "10.0.0.1 127.0.0.1"},
		{"nor in IPv6", "::", "10.0.0.1", "", "", "::1", "10.0.0.1 127.0.0.1"},
		{"SDP has no place for a link's name", "::", "10.0.0.1", "", "", "fe80::1", "10.0.0.1 127.0.0.1"},
		{"a NAT's follows the usual ones", "::", crowded, "", "203.0.113.7", "10.8.0.1", bridges + " 203.0.113.7 127.0.0.1"},
		{"a machine with only loopback", "::", "", "", "203.0.113.7", "127.0.0.1", "203.0.113.7 127.0.0.1"},
		{"a port for IPv4 alone", "0.0.0.0", "10.0.0.1 2001:db8::1", "", "", "2001:db8::1", "10.0.0.1 127.0.0.1"},
		{"a port that is bound elsewhere", "10.0.0.1", "", "", "", "10.8.0.1", "10.0.0.1"},
		{"the operator's list is reordered", "::", "", "203.0.113.7:0 10.8.0.1:0 10.8.0.1:443", "", "10.8.0.1", "10.8.0.1 10.8.0.1:443 203.0.113.7"},
		{"an address inside the NAT stays out of it", "::", "", "203.0.113.7:0", "", "10.0.0.1", "203.0.113.7"},
		{"also if the public one was named", "::", "", "203.0.113.7:0", "203.0.113.7", "10.0.0.1", "203.0.113.7"},
		{"unless a neighbour named it", "::", "", "203.0.113.7:0", "10.0.0.1", "10.0.0.1", "10.0.0.1 203.0.113.7"},
		{"IPv6 has no NAT", "::", "", "203.0.113.7:0", "", "2001:db8::1", "2001:db8::1 203.0.113.7"},
		{"NAT64 keeps the public port", "::", "", "203.0.113.7:443", "64:ff9b::cb00:7107", "10.0.0.1", "203.0.113.7:443 64:ff9b::cb00:7107:443"},
	} {
		port := mediaPort{bound: netip.AddrPortFrom(netip.MustParseAddr(tc.bound), 8189)}
		for text := range strings.FieldsSeq(tc.own) {
			port.own = append(port.own, netip.MustParseAddr(text))
		}
		for text := range strings.FieldsSeq(tc.advertised) {
			port.advertised = append(port.advertised, netip.MustParseAddrPort(text))
		}
		var call Call
		call.Named, _ = netip.ParseAddr(tc.named)
		call.Arrived, _ = netip.ParseAddr(tc.arrived)
		got := strings.NewReplacer("[", "", "]", "", ":8189", "").Replace(fmt.Sprint(port.addresses(call)))
		if got != tc.want {
			t.Errorf("%s: got %s, want %s", tc.rule, got, tc.want)
		}
	}
}
