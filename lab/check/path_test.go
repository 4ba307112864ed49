package check

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/scenario"
)

func TestOverTCPALossyPathOffersNoMoreThanRenoCarries(t *testing.T) {
	for _, tc := range []struct {
		rule, carrier, link string
		want                units.Bitrate // to the nearest 100 kbps
	}{
		{"loss costs UDP nothing", "udp", "delay: 50ms, loss: {rate: 1%}", 5000},
		{"without loss, TCP has it all", "websocket", "delay: 50ms", 5000},
		{"1% at 100 ms", "websocket", "delay: 50ms, loss: {rate: 1%}", 1300},
		{"the way back counts", "websocket", "delay: 20ms, reverse: {delay: 80ms}, loss: {rate: 1%}", 1300},
		{"the link may still be the limit", "websocket", "delay: 5ms, loss: {rate: 0.1%}", 5000},
	} {
		s, err := scenario.Parse("test.yaml", fmt.Appendf(nil, `
name: test
duration: 1s
links: {l: {capacity: 5Mbps, %s}}
cameras: [{name: cam}]
viewers: [{name: v, carrier: %s, path: [l], watch: {cameras: cam}}]`, tc.link, tc.carrier), scenario.Options{})
		if err != nil {
			t.Fatal(err)
		}
		if got := New(s).viewers[0].offerOf(New(s).cameras[0], way{route: new(route)}, 0).down.capacity; (got/units.Kbps+50)/100*100 != tc.want {
			t.Errorf("%s: C is %v, want %d kbps", tc.rule, got, tc.want)
		}
	}
}
