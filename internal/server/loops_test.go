package server_test

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

// oneOnEach returns the name of a camera for each of so many loops.
func oneOnEach(loops int) []string {
	names := make([]string, loops)
	for n := 0; slices.Contains(names, ""); n++ {
		name := fmt.Sprint("drone-", n)
		names[placement.Loop(name, loops)] = name
	}
	return names
}

// pair starts two relays on one bus.
func (f *firm) pair(loops, othersLoops int) (relay, relay) {
	c := server.Config{BusListen: "127.0.0.1:0", Admin: "127.0.0.1:0", Loops: loops}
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
	r := f.start(server.Config{Loops: 3, Capacity: 90, Admin: "127.0.0.1:0"})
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
	const helping = 128
	f, name := newFirm(t), oneOnEach(2)[0]
	r := f.start(server.Config{Loops: 2, Admin: "127.0.0.1:0"})
	camera := f.publish(r, name, footage.Pipeline())
	f.watch(r, name, client.WatchConfig{}).awaitVideo()
	for range helping - 1 {
		call("POST", r.url+"/whep/"+name+"?steered=1&insist=1", f.token(watching(name)), offer("player"))
	}
	last := f.watch(r, name, client.WatchConfig{})
	last.awaitVideo()
	r.awaitMetrics(t, `sessions{state="open"} 5`) // the camera, two viewers, and both ends of a pull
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

func TestEachLoopTakesTheNextPortForUDPAndTCP(t *testing.T) {
	f, names := newFirm(t), oneOnEach(2)
	r := f.start(server.Config{Loops: 2, Advertise: []string{"203.0.113.7:4000"}})
	eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	for loop, name := range names {
		answer := call("POST", r.url+"/whep/"+name+"?steered=1", f.token(watching(name)), offer("player")).body
		if port := fmt.Sprintf("203.0.113.7 %d typ host", 4000+loop); strings.Count(answer, port) != 2 || !strings.Contains(answer, port+" tcptype passive") {
			t.Errorf("loop %d answers %s", loop, answer)
		}
	}

	taken := testkit.Must(net.ResolveUDPAddr("udp", r.Addrs().UDP))
	taken.Port--
	if _, err := server.Start(server.Config{Open: true, Loops: 2, UDP: taken.String()}); err == nil || !strings.Contains(err.Error(), "--udp") {
		t.Errorf("with the second loop's port in use: %v", err)
	}
}

func TestLoopsShareTheCapacity(t *testing.T) {
	f, names := newFirm(t), oneOnEach(2)
	r := f.start(server.Config{Loops: 2, Capacity: 2})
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
	r := f.start(server.Config{Loops: 2, Sites: []site.Site{lodge}})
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
			doomed, heir := f.pair(2, 2)
			// A neighbour's session in each direction and a direct one, for each loop.
			doomed.awaitMetrics(t, "ready 1", "peers 1\n", `sessions{state="open"} 6`)
			heir.awaitMetrics(t, "ready 1", "peers 1\n", "discordant_peers 0")
			var viewers []*viewer
			for loop := range 2 {
				name := homedAt(doomed, f.relays, loop, 2)
				publisher := f.publish(heir, name, footage.Pipeline())
				v := f.watch(heir, name, client.WatchConfig{})
				v.await("video from the camera's own relay", func(frame client.Frame) bool { return frame.Relay == doomed.url })
				eventually(t, "both have a standby", func() bool { return v.Stats().Standby != "" && publisher.Stats().Standby != "" })
				viewers = append(viewers, v)
			}
			stop(doomed)
			for _, v := range viewers {
				v.await("video from the other relay", func(frame client.Frame) bool { return frame.Relay == heir.url })
				decodes(t, v.got())
			}
		})
	}
}

// homedAt returns the name of a camera that belongs to one loop of one relay.
func homedAt(home relay, relays []relay, loop, loops int) string {
	var addresses []session.Address
	for _, r := range relays {
		addresses = append(addresses, r.Addrs().URL)
	}
	for n := 0; ; n++ {
		if name := fmt.Sprint("drone-", n); placement.Loop(name, loops) == loop && placement.Order(name, addresses)[0] == home.Addrs().URL {
			return name
		}
	}
}

func TestRelaysThatDisagreeOnTheirLoopsBothSaySo(t *testing.T) {
	f := newFirm(t)
	one, three := f.pair(1, 3)
	for r, words := range map[relay]string{one: "it has --loops 3 and this relay 1", three: "it has --loops 1 and this relay 3"} {
		r.awaitMetrics(t, "discordant_peers 1", "peers 0")
		if !slices.ContainsFunc(f.overview(r).Relays, func(r overview.Relay) bool { return strings.Contains(r.Error, words) }) || !strings.Contains(f.log.String(), words) {
			t.Errorf("the operator's page or the log does not say %q", words)
		}
	}
}

func TestANeighbourOfAnotherPlaneIsRefused(t *testing.T) {
	f := newFirm(t)
	one, three := f.pair(1, 3)
	for r, planes := range map[relay][]string{one: {"loop-1-of-3"}, three: {"none", "loop-1-of-2", "loop-4-of-3"}} {
		for _, plane := range planes {
			credential := f.secret.Credential("pull/"+plane, time.Now())
			if got := call("POST", r.url+whip.Prefix(session.Pull)+plane+"?steered=1&insist=1", credential, offer("player")); got.StatusCode != http.StatusConflict {
				t.Errorf("%s got %d %s", plane, got.StatusCode, got.body)
			}
		}
	}
}
