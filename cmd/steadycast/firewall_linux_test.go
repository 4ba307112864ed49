package main

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/link"
)

func TestTheAgentOutlivesItsRelaysWhereOnlyTCP443Passes(t *testing.T) { outliveRelaysBehind(t, false) }

func TestTheAgentOutlivesItsRelaysWhereOnlyAProxyPasses(t *testing.T) { outliveRelaysBehind(t, true) }

// outliveRelaysBehind runs three relays and a viewer here, and the agent in the other namespace, behind a firewall.
func outliveRelaysBehind(t *testing.T, proxied bool) {
	if ranCommand() {
		return
	}
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	v, passes := newVan(t), "tcp dport 443"
	if proxied {
		passes = "ip daddr 10.0.0.9 tcp dport 3128"
	}
	v.sh(`ip link add near type veth peer name tower netns %d; ip link set near up; far ip link set tower up
		for i in 9 1 2 3; do ip address add 10.0.0.$i/24 dev near; done; far ip address add 10.0.0.50/24 dev tower
		far nft 'add table inet t; add chain inet t out { type filter hook output priority 0; policy drop; }; add rule inet t out oifname lo accept; add rule inet t out %s accept'
		nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }'`, v.internet, passes)
	v.sh("mount --bind %s /etc/hosts", v.write("hosts", []byte("10.0.0.1 r1.example.com\n10.0.0.2 r2.example.com\n10.0.0.3 r3.example.com\n")))
	authority := httptest.NewTLSServer(nil)
	authority.Close()
	v.write("key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(authority.TLS.Certificates[0].PrivateKey))}))
	os.Setenv("SSL_CERT_FILE", v.write("cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate().Raw})))
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"} {
		os.Unsetenv(name)
	}
	v.run(0, "steadycast token keygen")
	pass := strings.TrimSpace(v.run(0, "steadycast token --watch * --publish *"))
	urls, relays, hosts := []string{"https://r1.example.com", "https://r2.example.com", "https://r3.example.com"}, map[string]*os.Process{}, map[string]string{}
	for i, url := range urls {
		hosts[url] = fmt.Sprint("10.0.0.", i+1)
		relays[url] = v.start("steadycast relay --url %s --listen %[2]s:443 --udp %[2]s:8189 --admin 127.0.0.1:0 --tls-cert cert --tls-key key --keys steadycast.pub --state-dir state-%d --peers %s --log-level error",
			url, hosts[url], i, strings.Join(urls, ",")).Process
	}
	if proxied {
		network := testkit.Must(link.NewNetwork())
		defer network.Close()
		network.ServeProxy(testkit.Must(net.Listen("tcp", "10.0.0.9:3128")), nil, new(net.Dialer).DialContext)
		v.env = append(v.env, "HTTPS_PROXY=http://10.0.0.9:3128")
	}
	v.startFar("steadycast camera test --name drone --layers 144p:200kbps --relay %s --token %s", urls[0], pass)
	var a audience
	a.Viewer = testkit.Must(client.Watch(client.WatchConfig{Relays: urls, Camera: "drone", Token: pass, OnFrame: func(f client.Frame) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.longest, a.shownAt = max(a.longest, time.Since(a.shownAt)), f.Captured // a viewer holds back its last frames to bridge a gap
	}}))
	defer a.Close()

	// settle returns the agent's relay, once there has been a picture for a while and neither client needs the one that has failed.
	// The agent may move home meanwhile, so its log must name the same relay before and after.
	settle := func(failed string) (relay string) {
		t.Helper()
		frames := a.Stats().Frames
		patiently.Until(t, "there is a picture, and both have two relays other than "+failed, func() bool {
			said := regexp.MustCompile(`msg=connected relay=(\S+) standby=(\S+)`).FindAllStringSubmatch(string(testkit.Must(os.ReadFile(filepath.Join(v.dir, "log")))), -1)
			if len(said) == 0 {
				return false
			}
			last, viewer := said[len(said)-1], a.Stats()
			lacking := func(url string) bool { return relays[url] == nil || url == failed }
			if last[1] != relay || slices.ContainsFunc([]string{last[1], last[2], viewer.Relay, viewer.Standby}, lacking) {
				relay, frames = last[1], viewer.Frames
			}
			return viewer.Frames > frames+60
		})
		return relay
	}
	for _, fault := range []struct {
		name     string
		do, undo func(relay string)
	}{
		{"paused", func(r string) { relays[r].Signal(syscall.SIGSTOP) }, func(r string) { relays[r].Signal(syscall.SIGCONT) }},
		{"cut off", func(r string) {
			v.sh("nft 'add rule inet t in ip daddr %[1]s drop; add rule inet t in ip saddr %[1]s drop; add chain inet t out { type filter hook postrouting priority 0; }; add rule inet t out ip saddr %[1]s drop'", hosts[r])
		}, func(string) { v.sh("nft flush table inet t") }},
		{"killed", func(r string) { relays[r].Kill() }, func(string) {}},
	} {
		relay := settle("")
		a.takeLongestGap()
		fault.do(relay)
		settle(relay)
		gap := a.takeLongestGap()
		if t.Logf("the agent's relay was %s, and the picture stopped for %v", fault.name, gap); gap > 3*time.Second {
			t.Error("that is over 3 s")
		}
		fault.undo(relay)
	}
}
