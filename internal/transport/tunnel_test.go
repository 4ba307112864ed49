package transport

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

func TestOnlyVideoPerishes(t *testing.T) {
	var p Perishables
	var tunnel audioTunnel
	due := units.Instant(time.Hour)
	p.Date(9000, due)
	padding := linktest.FrameAt(9000)
	padding[0] |= 0x20
	for _, tc := range []struct {
		what   string
		packet []byte
		due    units.Instant
	}{
		{"the frame before", linktest.FrameAt(0), due.Add(-100 * time.Millisecond)},
		{"padding", padding, units.Never},
		{"video in a tunnel", tunnel.wrap(nil, 111, linktest.FrameAt(9000)), due},
		{"padding in a tunnel", tunnel.wrap(nil, 111, padding), units.Never},
	} {
		if got := p.DueOf(tc.packet); got != tc.due {
			t.Errorf("%s is due at %v, want %v", tc.what, got, tc.due)
		}
	}
}
