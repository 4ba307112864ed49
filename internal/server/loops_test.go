package server_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/lab/footage"
)

// thinly has each camera wake a loop, and each viewer go to the lightest.
var thinly = server.Lab{Fill: 1}

// oneOnEach returns the name of a camera for each of so many loops, if they are filled thinly.
func oneOnEach(loops int) (names []string) {
	for n := range loops {
		names = append(names, fmt.Sprint("drone-", n))
	}
	return names
}

// awaitLoops waits until so many of a relay's loops have worked.
func (r relay) awaitLoops(t *testing.T, loops int) {
	t.Helper()
	for loop := 1; loop <= loops; loop++ {
		eventually(t, fmt.Sprint("loop ", loop, " has worked"), func() bool { return r.metric(fmt.Sprintf(`loop_busy_seconds_total{loop="%d"}`, loop)) > 0 })
	}
}

// pair starts two relays on one bus.
func (f *firm) pair(loops, othersLoops int) (relay, relay) {
	c := server.Config{BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0", Loops: loops, Lab: thinly}
	first := f.start(c)
	c.BusRoutes, c.Loops = []string{first.Addrs().Bus}, othersLoops
	return first, f.start(c)
}

func (r relay) awaitMetrics(t *testing.T, lines ...string) {
	t.Helper()
	for _, line := range lines {
		eventually(t, line, func() bool {
			return strings.Contains(call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body, "\nsteadycast_"+line)
		})
	}
}

func TestSeveralLoopsAreOneRelayToClientsAndOperators(t *testing.T) {
	f, names := newFirm(t), oneOnEach(3)
	r := f.start(server.Config{Loops: 3, Lab: thinly, Capacity: 90, Admin: "127.0.0.1:0"})
	for _, name := range names {
		f.publish(r, name, footage.Pipeline())
		f.watch(r, name, client.WatchConfig{}).awaitVideo()
	}
	if listed, _ := client.Cameras(t.Context(), r.url, f.token(watching("*"))); !slices.Equal(listed, slices.Sorted(slices.Values(names))) {
		t.Errorf("the cameras are %v", listed)
	}
	var seen overview.Cluster
	eventually(t, "the operator sees every loop's viewer", func() bool { seen = f.overview(r); return len(seen.Worst) == 3 })
	if got := seen.Relays[0]; len(seen.Relays) != 1 || len(seen.Cameras) != 3 || got.Loops != 3 || got.Viewers != 3 || got.Cameras != 3 || got.Capacity != 90 {
		t.Errorf("the operator sees %+v", seen)
	}
	r.awaitMetrics(t, "cameras 3\n", `sessions{state="open"} 6`, `sessions{state="handshaking"} 0`, `loop_busy_seconds_total{loop="3"}`)
	r.awaitLoops(t, 3)
	// There are more than six if the machine was slow, since a client then makes a second offer.
	admitted := strings.Count(f.log.String(), `msg="session accepted"`)
	r.awaitMetrics(t, fmt.Sprintf("offers_total{answer=\"admitted\"} %d\n", admitted))

	for _, name := range names {
		made := call("POST", r.url+"/whep/"+name, f.token(watching(name)), offer("player"))
		r.awaitMetrics(t, `sessions{state="handshaking"} 1`)
		call("DELETE", r.url+made.Header.Get("Location"), "", "")
		r.awaitMetrics(t, `sessions{state="handshaking"} 0`)
	}
}

func TestALoneRelaySpillsACrowdOnToItsOtherLoops(t *testing.T) {
	const helping = 192
	f, name := newFirm(t), oneOnEach(2)[0]
	r := f.start(server.Config{Loops: 2, Admin: "127.0.0.1:0"})
	camera := f.publish(r, name, footage.Pipeline())
	f.watch(r, name, client.WatchConfig{}).awaitVideo()
	for range helping - 1 {
		call("POST", r.url+"/whep/"+name+"?steered=1&insist=1", f.token(watching(name)), offer("player"))
	}
	r.awaitMetrics(t, fmt.Sprintf("sessions{state=\"handshaking\"} %d\n", helping-1), "loop_busy_seconds_total{loop=\"2\"} 0\n")
	last := f.watch(r, name, client.WatchConfig{})
	last.awaitVideo()
	r.awaitMetrics(t, `sessions{state="open"} 3`) // the camera and two viewers
	r.awaitLoops(t, 2)
	var seen overview.Cluster
	eventually(t, "the operator sees both viewers", func() bool { seen = f.overview(r); return len(seen.Worst) == 2 })
	if len(seen.Cameras) != 1 || seen.Relays[0].Cameras != 1 {
		t.Errorf("the operator sees %+v", seen.Cameras)
	}

	camera.Close()
	r.awaitMetrics(t, "cameras 0\n")
	f.publish(r, name, footage.Pipeline())
	last.awaitVideo()
	last.Close()
	r.awaitMetrics(t, `sessions{state="open"} 2`)
}

func TestLoopsShareTheCapacity(t *testing.T) {
	f, names := newFirm(t), oneOnEach(2)
	r := f.start(server.Config{Loops: 2, Lab: thinly, Capacity: 2})
	for _, name := range names {
		f.publish(r, name, footage.Pipeline())
	}
	leaver := f.watch(r, names[0], client.WatchConfig{})
	leaver.awaitVideo()
	f.watch(r, names[0], client.WatchConfig{}).awaitVideo()
	if got := call("POST", r.url+"/whep/"+names[1], f.token(watching("*")), offer("player")); !strings.Contains(got.body, "is full") {
		t.Errorf("with all seats taken on one loop, the other answers %d %s", got.StatusCode, got.body)
	}
	leaver.Close()
	f.watch(r, names[1], client.WatchConfig{}).awaitVideo()
}

func TestASitesBudgetAddsUpOverLoops(t *testing.T) {
	f, names, lodge := newFirm(t), oneOnEach(2), site.Site{}
	// There is room for one viewer of the top layer alone, but not beside another.
	if err := lodge.UnmarshalText([]byte("lodge 127.0.0.0/8 5Mbps")); err != nil {
		t.Fatal(err)
	}
	r := f.start(server.Config{Loops: 2, Lab: thinly, Sites: []site.Site{lodge}})
	onLayers := func(want [media.MaxLayers]int) func() bool {
		return func() bool { all := f.overview(r).Uplinks; return len(all) == 1 && all[0].Viewers == want }
	}
	f.publish(r, names[0], footage.Pipeline())
	f.publish(r, names[1], footage.Pipeline())
	f.watch(r, names[0], client.WatchConfig{})
	eventually(t, "the first viewer has the top layer", onLayers([...]int{0, 0, 1}))
	f.watch(r, names[1], client.WatchConfig{})
	eventually(t, "it makes way for the other loop's", onLayers([...]int{0, 2, 0}))
}

func TestVideoOnEveryLoopOutlivesItsRelay(t *testing.T) {
	for how, stop := range waysToStop {
		t.Run(how, func(t *testing.T) {
			f := newFirm(t)
			doomed, heir := f.pair(3, 2)
			// A neighbour's session in each direction and a direct one, however many loops there are.
			doomed.awaitMetrics(t, "ready 1", "peers 1\n", `sessions{state="open"} 3`)
			heir.awaitMetrics(t, "ready 1", "peers 1\n")
			var viewers []*viewer
			for loop := range 2 {
				name := homedAt(doomed, f.relays, loop)
				publisher := f.publish(heir, name, footage.Pipeline())
				v := f.watch(heir, name, client.WatchConfig{})
				v.await("video from the camera's own relay", func(frame client.Frame) bool { return frame.Relay == doomed.url })
				eventually(t, "both have a standby", func() bool { return v.Stats().Standby != "" && publisher.Stats().Standby != "" })
				viewers = append(viewers, v)
			}
			doomed.awaitLoops(t, 3)
			stop(doomed)
			for _, v := range viewers {
				v.await("video from the other relay", func(frame client.Frame) bool { return frame.Relay == heir.url })
				decodes(t, v.got())
			}
		})
	}
}

// homedAt returns the name of a camera that belongs to one relay, passing over so many.
func homedAt(home relay, relays []relay, skip int) string {
	var addresses []session.Address
	for _, r := range relays {
		addresses = append(addresses, r.Addrs().URL)
	}
	for n := 0; ; n++ {
		if name := fmt.Sprint("drone-", n); placement.Order(name, addresses)[0] == home.Addrs().URL {
			if skip--; skip < 0 {
				return name
			}
		}
	}
}

func TestAllLoopsHaveOnePortForUDPAndTCP(t *testing.T) {
	f := newFirm(t)
	r := f.start(server.Config{Loops: 2, Lab: thinly, Admin: "127.0.0.1:0", Advertise: []string{"203.0.113.7:65535"}})
	eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	for loop, name := range oneOnEach(2) {
		answer := call("POST", r.url+"/whep/"+name+"?steered=1", f.token(watching(name)), offer("player")).body
		if port := "203.0.113.7 65535 typ host"; strings.Count(answer, port) != 2 || !strings.Contains(answer, port+" tcptype passive") {
			t.Errorf("loop %d answers %s", loop, answer)
		}
	}
	r.awaitLoops(t, 2)
	if _, err := server.Start(server.Config{Open: true, Loops: 2, UDP: r.Addrs().UDP}); err == nil || !strings.Contains(err.Error(), "--udp") {
		t.Errorf("with the port in use: %v", err)
	}
}

func TestRelaysOfAnySizeAreOneCluster(t *testing.T) {
	f := newFirm(t)
	one, three := f.pair(1, 3)
	for _, r := range f.relays {
		r.awaitMetrics(t, "ready 1", "peers 1\n", "direct_peers 1\n")
	}
	for i, r := range f.relays {
		name := homedAt(r, f.relays, 0)
		f.publish(r, name, footage.Pipeline())
		for _, carrier := range []client.Carrier{client.UDP, client.WebSocket} {
			v := f.watch(f.relays[1-i], name, client.WatchConfig{Carrier: carrier})
			v.awaitVideo()
			eventually(t, "the other relay stands by", func() bool { return v.Stats().Standby != "" })
		}
	}
	three.awaitLoops(t, 3)
	if seen := f.overview(one).Relays; len(seen) != 2 || seen[0].Error+seen[1].Error != "" || seen[0].Loops+seen[1].Loops != 4 {
		t.Errorf("the operator sees %+v", seen)
	}
}
