package server_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestClientsAreSentByZone(t *testing.T) {
	f, zoneOf := newFirm(t), map[string]string{}
	f.plainHTTP = true
	c := server.Config{BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0"}
	for _, c.Zone = range []string{"eu/a", "eu/a", "eu/b", "us/a"} {
		zoneOf[f.start(c).url] = c.Zone
		c.BusRoutes = []string{f.relays[0].Addrs().Bus}
	}
	eu, us := f.relays[0], f.relays[3]
	for _, r := range f.relays {
		eventually(t, "each relay knows of all zones", func() bool {
			zones := f.overview(r).Zones
			return len(zones) == 3 && zones[0].Ready+zones[1].Ready+zones[2].Ready == 4
		})
	}
	// placed returns the zone of the relay that takes a stock client's offer, or that it is sent to.
	placed := func(r relay, path, sdp string, grant token.Grant) string {
		to := call("POST", r.url+path+"?token="+f.token(grant), "", offer(sdp)).Header.Get("Location")
		if strings.HasPrefix(to, "/session/") {
			return zoneOf[r.url]
		}
		for url, zone := range zoneOf {
			if strings.HasPrefix(to, url+"/") {
				return zone
			}
		}
		return ""
	}
	for i := range 8 {
		for region, r := range map[string]relay{"eu": eu, "us": us} {
			name := fmt.Sprint(region, i)
			if zone := placed(r, "/whip/"+name, "obs", token.Grant{Publish: []string{name}}); !strings.HasPrefix(zone, region) {
				t.Errorf("an encoder that came to %s was sent to %q", region, zone)
			}
		}
	}

	publisher := f.publish(eu, "drone", footage.Pipeline())
	f.awaitListed(us, "drone")
	eventually(t, "a plain player stays in its own region", func() bool {
		return placed(us, "/whep/drone", "player", watching("drone")) == "us/a" && strings.HasPrefix(placed(eu, "/whep/drone", "player", watching("drone")), "eu")
	})
	f.watch(us, "drone", client.WatchConfig{}).awaitVideo()
	eventually(t, "the link between the regions is listed", func() bool {
		links := f.overview(us).Links
		return len(links) == 1 && links[0].Far && string(links[0].To) == us.url && links[0].Cameras == 1 && links[0].Rate > 0
	})
	v := f.watch(eu, "drone", client.WatchConfig{})
	v.awaitVideo()
	apart := func(active, standby string) bool {
		return slices.Contains([]string{"eu/a eu/b", "eu/b eu/a"}, zoneOf[active]+" "+zoneOf[standby])
	}
	eventually(t, "both stand by in the region's other zone", func() bool {
		camera, viewer := publisher.Stats(), v.Stats()
		return apart(camera.Relay, camera.Standby) && apart(viewer.Relay, viewer.Standby)
	})

	if metrics := call(http.MethodGet, "http://"+us.Addrs().Admin+"/metrics", "", "").body; !strings.Contains(metrics, `steadycast_zone_info{zone="us/a"} 1`) {
		t.Errorf("the metrics do not name the zone:\n%s", metrics)
	}
	us.Close()
	eventually(t, "a zone that is down stays listed", func() bool {
		return slices.ContainsFunc(f.overview(eu).Zones, func(z overview.Zone) bool { return z.Name == "us/a" && z.Relays == 1 && z.Ready == 0 })
	})
}

func TestABadZoneIsRefused(t *testing.T) {
	for _, zone := range []string{"eu", "eu/", "/a", "eu/a/1", "eu /a", "eu/\xff", "eu/" + strings.Repeat("a", 62)} {
		if _, err := server.Start(server.Config{Open: true, Zone: zone}); !errors.Is(err, server.ErrConfig) || !strings.Contains(err.Error(), "--zone") {
			t.Errorf("%q gave %v", zone, err)
		}
	}
}
