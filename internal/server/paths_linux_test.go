package server_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestEachOfARelaysLoopsTakesSessionsWithTwoPaths(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	testkit.Must(exec.Command("sh", "-ec", "ip link set lo up; ip address add 127.0.0.2/8 dev lo").Output())
	f := alone(t)
	c := server.Config{Admin: "127.0.0.1:0", Loops: 3}
	c.Lab.Fill = 1
	r, network := f.start(c), client.Network{Paths: []client.Path{{Name: "127.0.0.1"}, {Name: "127.0.0.2"}}}
	f.publishBy(network, r, "drone", footage.Pipeline())
	for range 3 {
		v := f.watch(r, "drone", client.WatchConfig{Network: network, Carrier: client.UDP})
		eventually(t, "both paths carry the session", func() bool {
			paths := v.Paths()
			return v.Stats().Frames > 30 && paths[0].Received > 0 && paths[1].Received > 0
		})
	}
	eventually(t, "the relay counts them", func() bool {
		return strings.Contains(call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body, `steadycast_paths{state="up"} 8`)
	})
}
