package server_test

import (
	"net"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestTheListOfCamerasStaysTrueWithoutNATS(t *testing.T) {
	f := newFirm(t)
	silent := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	c := server.Config{NATS: []string{silent.Addr().String()}}
	home := f.start(c)
	c.Peers = []string{home.url}
	other := f.start(c)
	listed := func() bool {
		return strings.Contains(call("GET", other.url+"/api/cameras", f.token(watching("*")), "").body, `"drone","relays":["`+home.url)
	}
	publisher := f.publish(home, "drone", footage.Pipeline())
	eventually(t, "the other relay lists the camera", listed)
	publisher.Close()
	eventually(t, "it drops the camera", func() bool { return !listed() })
}
