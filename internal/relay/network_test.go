package relay

import (
	"net/netip"
	"testing"
)

func TestViewersOfOneIPv6NetworkAreOneCrowd(t *testing.T) {
	b := newBench(1000)
	for _, tc := range []struct {
		one, other string
		together   bool
	}{
		{"2001:db8:1:2::a", "2001:db8:1:2:ffff::b", true},
		{"2001:db8:1:2::a", "2001:db8:1:3::a", false},
		{"192.0.2.1", "::ffff:192.0.2.1", true},
		{"::ffff:192.0.2.1", "::ffff:192.0.2.2", false},
		{"64:ff9b::192.0.2.1", "64:ff9b::192.0.2.2", false},
	} {
		one, other := b.group(b.now, netip.MustParseAddr(tc.one), ""), b.group(b.now, netip.MustParseAddr(tc.other), "")
		if (one == other) != tc.together {
			t.Errorf("%s and %s are in one group: %v, want %v", tc.one, tc.other, one == other, tc.together)
		}
	}
}
