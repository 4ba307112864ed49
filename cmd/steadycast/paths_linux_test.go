package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// van is the test's own network namespace. Its only ways out are modems, to another in which the relays run.
type van struct {
	site
	internet int // a process in that one
}

const relayHost = "198.18.0.1"

var patiently = testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}

func newVan(t *testing.T) van {
	v := van{site: site{t, t.TempDir(), []string{"STEADYCAST_SECRET=ABCDEFGHIJKLMNOPQRSTUVWXYZ", "STEADYCAST_PLAIN_HTTP=true", "GORACE=atexit_sleep_ms=0"}}}
	v.internet = v.start("unshare --net sleep 600").Process.Pid
	patiently.Until(t, "the relays have a namespace", func() bool {
		theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", v.internet))
		return theirs != testkit.Must(os.Readlink("/proc/self/ns/net"))
	})
	v.sh("ip link set lo up; far ip link set lo up; far ip address add %s/32 dev lo", relayHost)
	for _, scope := range []string{"all", "default"} { // a new namespace may inherit a strict filter
		os.WriteFile("/proc/sys/net/ipv4/conf/"+scope+"/rp_filter", []byte("2"), 0)
	}
	return v
}

func (v van) sh(script string, a ...any) {
	v.Helper()
	script = fmt.Sprintf(script, a...)
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(`far() { nsenter --net --target %d "$@"; }; `, v.internet)+script).CombinedOutput(); err != nil {
		v.Fatalf("%s: %v: %s", script, err, out)
	}
}

// plug adds the modem wwanN. The system prefers the lowest.
func (v van) plug(n, host int) {
	v.sh("ip link add wwan%[1]d type veth peer name tower%[1]d netns %[2]d; far ip address add 10.0.%[1]d.1/24 dev tower%[1]d; far ip link set tower%[1]d up; ip link set wwan%[1]d up", n, v.internet)
	v.signal(n, true)
	v.readdress(n, host)
}

func (v van) readdress(n, host int) {
	v.sh("ip address flush dev wwan%[1]d; ip address add 10.0.%[1]d.%[2]d/24 dev wwan%[1]d; ip route add default via 10.0.%[1]d.1 metric 10%[1]d", n, host)
}

// signal gives a modem 4 Mbps each way, or has it lose everything and tell nobody.
func (v van) signal(n int, good bool) {
	bucket := map[bool]string{true: "rate 4mbit burst 6000 latency 300ms", false: "rate 8bit burst 10 limit 1"}[good]
	v.sh("tc qdisc replace dev wwan%[1]d root tbf %[2]s; far tc qdisc replace dev tower%[1]d root tbf %[2]s", n, bucket)
}

// numbered returns a frame that passes for VP8, and says which it is and when it was captured.
func numbered(n uint64, captured time.Time, keyframe bool) []byte {
	data := []byte{1, 0, 0, 0x9d, 0x01, 0x2a, 0x40, 0x01, 0xb4, 0x00}
	if keyframe {
		data[0] = 0
	}
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, n), uint64(captured.UnixNano()))
	return append(data, bytes.Repeat([]byte{byte(n)}, 3000)...)
}

// audience judges every frame that a viewer is given.
type audience struct {
	*client.Viewer
	mu      sync.Mutex
	last    uint64
	shownAt time.Time
	longest time.Duration // gap
}

func (a *audience) judge(t *testing.T, f client.Frame) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n, captured := binary.BigEndian.Uint64(f.Data[10:]), time.Unix(0, int64(binary.BigEndian.Uint64(f.Data[18:])))
	switch {
	case !bytes.Equal(f.Data, numbered(n, captured, f.Keyframe)):
		t.Errorf("frame %d is not as it was sent", n)
	case n <= a.last, n != a.last+1 && !f.Keyframe:
		t.Errorf("frame %d followed %d", n, a.last)
	case f.Captured.IsZero() || f.Captured.Sub(captured) > time.Millisecond:
		t.Errorf("frame %d was captured at %v, and dated %v", n, captured, f.Captured)
	}
	if a.last != 0 {
		a.longest = max(a.longest, time.Since(a.shownAt))
	}
	a.last, a.shownAt = n, time.Now()
}

func (a *audience) takeLongestGap() (gap time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	gap, a.longest = a.longest, 0
	return gap.Round(time.Millisecond)
}

func TestTwoModemsCarryThePictureThroughEachOnesDeathAndARelays(t *testing.T) {
	if ranCommand() {
		return
	}
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	v := newVan(t)
	v.plug(0, 2)
	v.run(0, "steadycast token keygen")
	pass := strings.TrimSpace(v.run(0, "steadycast token --watch * --publish *"))
	urls, relays := []string{"http://" + relayHost + ":8080", "http://" + relayHost + ":8081", "http://" + relayHost + ":8082"}, map[string]*exec.Cmd{}
	for i, url := range urls {
		relays[url] = v.start("nsenter --net --target %d %s -test.run=^%s$ steadycast relay --listen %s --udp %s:0 --admin 127.0.0.1:0 --keys steadycast.pub --state-dir state-%d --peers %s --log-level error",
			v.internet, testkit.Must(os.Executable()), t.Name(), strings.TrimPrefix(url, "http://"), relayHost, i, strings.Join(urls, ","))
	}

	network := func(metered bool) client.Network {
		return client.Network{PlainHTTP: true, Paths: []client.Path{{Name: "10.0.0.2"}, {Name: "wwan1", Metered: metered}}}
	}
	var asked atomic.Bool
	camera := testkit.Must(client.Publish(client.PublishConfig{
		Relays: urls, Camera: "drone", Token: pass, Layers: 1, Codec: client.VP8, Network: network(false), OnKeyframeRequest: func(int) { asked.Store(true) },
	}))
	defer camera.Close()
	go func() {
		for n, tick := uint64(1), time.Tick(time.Second/30); camera.Err() == nil; n++ {
			<-tick
			now, keyframe := time.Now(), asked.Swap(false)
			camera.Write(client.Frame{Keyframe: keyframe, Captured: now, Data: numbered(n, now, keyframe)})
		}
	}()
	var both, thrifty audience
	for _, a := range []*audience{&both, &thrifty} {
		a.Viewer = testkit.Must(client.Watch(client.WatchConfig{
			Relays: urls, Camera: "drone", Token: pass, Network: network(a == &thrifty), Carrier: client.UDP, OnFrame: func(f client.Frame) { a.judge(t, f) },
		}))
		defer a.Close()
	}

	// A busy host can cause a failover at any time, so a gap may be as long as one. The simulator judges more finely.
	unbroken := 0
	step := func(what string, do func(), want ...client.PathState) {
		t.Helper()
		failovers := func() int { return camera.Stats().Failovers + both.Stats().Failovers + thrifty.Stats().Failovers }
		before := failovers()
		do()
		for _, paths := range []func() []client.PathStats{camera.Paths, both.Paths, thrifty.Paths} {
			patiently.Until(t, fmt.Sprintf("%s, and the paths are %v", what, want), func() bool {
				return slices.EqualFunc(paths(), want, func(p client.PathStats, state client.PathState) bool { return p.State == state })
			})
		}
		for a, frames := range map[*audience]int64{&both: both.Stats().Frames, &thrifty: thrifty.Stats().Frames} {
			patiently.Until(t, what+", and all have a picture and a standby", func() bool {
				return a.Stats().Frames > frames+45 && relays[a.Stats().Standby] != nil && relays[camera.Stats().Standby] != nil
			})
		}
		gap, metered := both.takeLongestGap(), thrifty.takeLongestGap()
		t.Logf("%s: the longest gaps were %v and, metered, %v, with %d failovers", what, gap, metered, failovers()-before)
		if max(gap, metered) > 3*time.Second {
			t.Errorf("%s, and the picture stopped for over 3 s", what)
		}
		if strings.Contains(what, "dies") && failovers() == before {
			unbroken++
		}
	}
	const up, silent, absent = client.PathUp, client.PathSilent, client.PathAbsent
	step("the second is absent at the start", func() {}, up, absent)
	step("it is plugged in", func() { v.plug(1, 2) }, up, up)
	patiently.Until(t, "the metered path rests", func() bool {
		before := thrifty.Paths()
		time.Sleep(time.Second / 2)
		after := thrifty.Paths()
		return after[0].Received > before[0].Received+20_000 && after[1].Received+after[1].Sent == before[1].Received+before[1].Sent
	})
	step("the first dies", func() { v.signal(0, false) }, silent, up)
	step("it returns", func() { v.signal(0, true) }, up, up)
	step("the second dies", func() { v.signal(1, false) }, up, silent)
	step("it is unplugged", func() { v.sh("ip link delete wwan1") }, up, absent)
	step("it is plugged in with another address", func() { v.plug(1, 3) }, up, up)
	step("the first dies again", func() { v.signal(0, false) }, silent, up)
	step("the only one left changes its address", func() { v.readdress(1, 4) }, silent, up)
	if at := both.Paths()[1].Address; at != "10.0.1.4" {
		t.Errorf("the second path is said to be at %q", at)
	}
	if err := both.Renew(t.Context(), pass); err != nil {
		t.Errorf("renewing a token with the system's route dead: %v", err)
	}
	var dead string
	patiently.Until(t, "the camera has a relay", func() bool { dead = camera.Stats().Relay; return dead != "" })
	step("the camera's relay is killed", func() { relays[dead].Process.Kill(); delete(relays, dead) }, silent, up)

	flags := fmt.Sprintf("--relay %s --token %s --path wwan0", strings.Join(urls, ","), pass)
	v.start("steadycast camera test --name crawler --layers 180p:300kbps %s --path wwan1", flags)
	patiently.Until(t, "the commands have a picture, with the system's route dead", func() bool {
		return v.command("steadycast watch crawler --for 4s %s --metered-path wwan1", flags).Run() == nil
	})
	patiently.Until(t, "the camera logs both paths", func() bool {
		log := string(testkit.Must(os.ReadFile(filepath.Join(v.dir, "log"))))
		return strings.Contains(log, `a default route?" path=wwan0`) && strings.Contains(log, `"a path is up" path=wwan1 address=10.0.1.4`)
	})
	if unbroken == 0 {
		t.Error("each of three deaths of a modem cost a failover")
	}
}
