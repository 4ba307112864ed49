package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// startFar starts a command among the relays.
func (v van) startFar(line string, a ...any) *os.Process {
	return v.start("nsenter --net --target %d %s -test.run=^%s$ %s", v.internet, testkit.Must(os.Executable()), v.Name(), fmt.Sprintf(line, a...)).Process
}

// publishNumbered publishes until the test ends.
func publishNumbered(t *testing.T, c client.PublishConfig) *client.Publisher {
	var asked atomic.Bool
	c.Layers, c.Codec, c.OnKeyframeRequest = 1, client.VP8, func(int) { asked.Store(true) }
	camera := testkit.Must(client.Publish(c))
	t.Cleanup(camera.Close)
	go func() {
		for n, tick := uint64(1), time.Tick(time.Second/30); camera.Err() == nil; n++ {
			<-tick
			now, keyframe := time.Now(), asked.Swap(false)
			camera.Write(client.Frame{Keyframe: keyframe, Captured: now, Data: numbered(n, now, keyframe)})
		}
	}()
	return camera
}

// The clients are behind a stateful firewall, and have only UDP for video.
func TestVideoPassesAtWhicheverAddressARelayWasCalled(t *testing.T) {
	if ranCommand() {
		return
	}
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	v := newVan(t)
	v.sh(`for i in 1 2 3 4 5 6; do far ip address add 172.2$i.0.1/32 dev lo; done
		ip link add near type veth peer name tower netns %d; ip link set near up; far ip link set tower up
		for i in 1 2 3; do far ip address add 10.0.0.$i/24 dev tower; far ip address add 2001:db8::$i/64 dev tower nodad; done
		ip address add 10.0.0.50/24 dev near; ip address add 2001:db8::50/64 dev near nodad
		nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in meta l4proto udp ct state new drop'
		far nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport { 8189, 8190 } drop'
		far nft 'add chain inet t nat { type nat hook prerouting priority dstnat; }; add rule inet t nat ip daddr 10.0.0.3 dnat ip to 172.21.0.1'`, v.internet)
	v.write("hosts", []byte("10.0.0.2 second.test\n2001:db8::2 six.test\n10.0.0.3 forwarder.test\n"))
	v.sh("mount --bind %s/hosts /etc/hosts", v.dir)
	v.startFar("steadycast relay --open --listen :8080 --udp :8189 --admin 127.0.0.1:0 --state-dir any --log-level error")
	v.startFar("steadycast relay --open --listen :8081 --udp 172.21.0.1:8190 --admin 127.0.0.1:0 --state-dir inner --log-level error")

	urls := []string{"10.0.0.1:8080", "10.0.0.2:8080", "second.test:8080", "[2001:db8::1]:8080", "[2001:db8::3]:8080", "six.test:8080", "forwarder.test:8081"}
	audiences := make([]audience, len(urls))
	for i, url := range urls {
		relays, name, a := []string{"http://" + url}, fmt.Sprint("drone-", i), &audiences[i]
		publishNumbered(t, client.PublishConfig{Relays: relays, Camera: name})
		a.Viewer = testkit.Must(client.Watch(client.WatchConfig{Relays: relays, Camera: name, Carrier: client.UDP, OnFrame: func(f client.Frame) { a.judge(t, f) }}))
		defer a.Close()
	}
	for i, url := range urls {
		patiently.Until(t, "video passes both ways at "+url, func() bool { return audiences[i].Stats().Frames > 30 })
	}

	offer := strings.ReplaceAll(string(testkit.Must(os.ReadFile("../../internal/server/testdata/ffmpeg.sdp"))), "\n", "\r\n")
	for host, want := range map[string]string{"10.0.0.2": "10.0.0.2", "second.test": "10.0.0.2", "six.test": "2001:db8::2"} {
		response := testkit.Must(http.Post("http://"+net.JoinHostPort(host, "8080")+"/whip/"+strings.ReplaceAll(host, ".", "-"), "application/sdp", strings.NewReader(offer)))
		answer := testkit.Must(io.ReadAll(response.Body))
		response.Body.Close()
		if first := regexp.MustCompile(`a=candidate:.*`).Find(answer); !strings.Contains(string(first), " "+want+" ") {
			t.Errorf("a stock camera that calls %s tries only the first address of:\n%s", host, answer)
		}
	}
}
