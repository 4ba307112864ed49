package tap

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// echo times a host by an ICMP echo, which many a firewall passes that drops a probe. Not every system lets us send one.
func echo(life context.Context, host netip.Addr) (took time.Duration, answered bool) {
	if life.Err() != nil {
		return 0, false
	}
	plain, raw, anywhere := "udp4", "ip4:icmp", "0.0.0.0"
	var question, answer icmp.Type = ipv4.ICMPTypeEcho, ipv4.ICMPTypeEchoReply
	if host.Is6() {
		plain, raw, anywhere, question, answer = "udp6", "ip6:ipv6-icmp", "::", ipv6.ICMPTypeEchoRequest, ipv6.ICMPTypeEchoReply
	}
	var to net.Addr = &net.UDPAddr{IP: host.AsSlice(), Zone: host.Zone()}
	conn, err := icmp.ListenPacket(plain, anywhere)
	if err != nil {
		to = &net.IPAddr{IP: host.AsSlice(), Zone: host.Zone()}
		if conn, err = icmp.ListenPacket(raw, anywhere); err != nil {
			return 0, false
		}
	}
	defer conn.Close()
	defer context.AfterFunc(life, func() { conn.Close() })()
	mark := []byte(rand.Text()) // the socket may hear the answers to others' pings
	request, _ := (&icmp.Message{Type: question, Body: &icmp.Echo{Data: mark}}).Marshal(nil)
	asked := time.Now()
	conn.SetDeadline(asked.Add(probePatience))
	_, err = conn.WriteTo(request, to)
	for buffer := make([]byte, 256); err == nil; {
		var n int
		if n, _, err = conn.ReadFrom(buffer); err == nil && bytes.HasSuffix(buffer[:n], mark) {
			if m, err := icmp.ParseMessage(answer.Protocol(), buffer[:n]); err == nil && m.Type == answer {
				return time.Since(asked), true
			}
		}
	}
	return 0, false
}
