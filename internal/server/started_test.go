package server_test

import (
	"encoding/json"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/server"
)

func TestARelayThatHasJustStartedIsToldWhichCamerasItHad(t *testing.T) {
	f := newFirm(t)
	home := f.whenReady(f.start(server.Config{BusListen: "127.0.0.1:0"}))
	other := f.start(server.Config{BusListen: "127.0.0.1:0", BusRoutes: []string{home.Addrs().Bus}})
	eventually(t, "ready", func() bool { return len(f.overview(other).Relays) == 2 })
	bareEncoder{offer: "ffmpeg", path: "/whip/drone?insist=1", payloadType: 106, layers: []int{1}}.publish(f, home)
	awaits := func(started string) bool {
		var said cluster.Statement
		body := call("GET", other.url+"/peer/cameras?started="+url.QueryEscape(started), f.secret.Credential("report", time.Now()), "").body
		return json.Unmarshal([]byte(body), &said) == nil && slices.Contains(said.Awaited, "drone")
	}
	eventually(t, "the peer names the camera", func() bool { return awaits(home.url) })
	if awaits("http://another.example") {
		t.Error("it names the camera to a relay that never had it")
	}
}
