package server_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestASiteIsHeldToItsCapacityAndShownByName(t *testing.T) {
	f, lodge := newFirm(t), site.Site{}
	if err := lodge.UnmarshalText([]byte("lodge 127.0.0.0/8 10kbps")); err != nil {
		t.Fatal(err)
	}
	r := f.start(server.Config{Sites: []site.Site{lodge}})
	f.publish(r, "drone", footage.Pipeline())
	f.watch(r, "drone", client.WatchConfig{}).awaitVideo()
	want := overview.Uplink{Site: "lodge", Capacity: 10 * units.Kbps, Viewers: [media.MaxLayers]int{1}, Shared: true}
	eventually(t, "the operator sees why the viewer is on the base layer", func() bool {
		all := f.overview(r)
		return slices.Contains(all.Uplinks, want) && all.Worst[0].Why == control.Shared
	})
}

func TestTheOperatorIsShownClocksThatDisagree(t *testing.T) {
	f := newFirm(t)
	c := server.Config{BusListen: "127.0.0.1:0"}
	first := f.start(c)
	c.BusRoutes, c.Lab.ClockError = []string{first.Addrs().Bus}, 5*time.Second
	f.start(c)
	eventually(t, "one relay is about five seconds from the other", func() bool {
		return slices.ContainsFunc(f.overview(first).Relays, func(r overview.Relay) bool { return math.Abs(math.Abs(r.SkewMs)-5000) < 500 })
	})
}
