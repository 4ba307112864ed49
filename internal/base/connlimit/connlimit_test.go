package connlimit

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestTheNetworkThatHoldsMostGivesWay(t *testing.T) {
	const limit, office, attempts = 2048, 400, 20_000
	for _, tc := range []struct {
		rule, office string
		attacker     func(i int) string
	}{
		{"one address", "203.0.113.7", func(int) string { return "198.51.100.1" }},
		{"the office's neighbour", "203.0.113.7", func(int) string { return "203.0.113.8" }},
		{"every address of a /16", "203.0.113.7", func(i int) string { return fmt.Sprintf("198.51.%d.%d", i/256, i%256) }},
		{"the same, as IPv6 sockets name them", "::ffff:203.0.113.7", func(i int) string { return fmt.Sprintf("::ffff:198.51.%d.%d", i/256, i%256) }},
		{"four networks", "203.0.113.7", func(i int) string { return fmt.Sprintf("198.%d.0.1", i%4) }},
		{"every address of a /64", "2001:db8:1:1::1", func(i int) string { return fmt.Sprintf("2001:db8:1:2::%x", i) }},
		{"every /64 of a /48", "2001:db8:1::1", func(i int) string { return fmt.Sprintf("2001:db8:2:%x::1", i) }},
		{"every /48 of a /32", "2001:db8::1", func(i int) string { return fmt.Sprintf("3fff:1:%x::1", i) }},
	} {
		table, lost := New[int](limit), 0
		add := func(conn int, from string) {
			if evicted, full := table.Add(conn, netip.MustParseAddr(from)); full && evicted < 0 {
				lost++
			}
		}
		for i := range attempts {
			if add(i, tc.attacker(i)); i >= attempts/2 && i < attempts/2+office {
				add(-i, tc.office)
			}
		}
		if lost > 0 || len(table.from) != limit {
			t.Errorf("%s: the office lost %d connections, and %d are held in all", tc.rule, lost, len(table.from))
		}
		for conn := range table.from {
			table.Remove(conn)
		}
		if len(table.all.subnets) > 0 {
			t.Errorf("%s: %d networks are remembered for good", tc.rule, len(table.all.subnets))
		}
	}
}

func TestWithinANetworkTheOldestGivesWay(t *testing.T) {
	table, from := New[string](2), netip.MustParseAddr("203.0.113.7")
	table.Add("first", from)
	table.Add("second", from)
	if evicted, _ := table.Add("third", from); evicted != "first" {
		t.Errorf("%q gave way", evicted)
	}
}
