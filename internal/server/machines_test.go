package server_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	natsd "github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/link"
)

// machine is a relay in a process of its own, which can be killed and paused, and cut off from NATS and the other relays. Clients always reach it.
type machine struct {
	machineSettings
	firm    *firm
	url     string
	cut     atomic.Bool
	process *exec.Cmd
}

// machineSettings reach the process in settingsVariable.
type machineSettings struct {
	Listen, Proxy, NATS, Disk, Keys, Webhook, WebhookSecret string
	Peers                                                   []string
	Secret                                                  token.Secret
}

const settingsVariable = "STEADYCAST_TEST_MACHINE"

// servedAsMachine is to be called first by a test that has machines, since each one's process runs that test.
func servedAsMachine(t *testing.T) bool {
	var s machineSettings
	if json.Unmarshal([]byte(os.Getenv(settingsVariable)), &s) != nil {
		return false
	}
	c := server.Config{
		Listen: s.Listen, NATS: []string{s.NATS}, Peers: s.Peers, Secret: s.Secret, Keys: []string{s.Keys}, PlainHTTP: true, StateHome: stateHome(s.Disk),
		Webhook: s.Webhook, WebhookSecret: s.WebhookSecret, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("machine", s.Listen),
	}
	c.Lab.HTTP = &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: s.Proxy})}
	signalled, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := testkit.Must(server.Start(c)).Wait(signalled); err != nil {
		t.Error(err)
	}
	return true
}

// machines returns a cluster of them that is ready, and sends webhooks to h.
func (f *firm) machines(n int, h *receiver) (all []*machine) {
	nats := testkit.Must(natsd.NewServer(&natsd.Options{Host: "127.0.0.1", Port: natsd.RANDOM_PORT, NoSigs: true}))
	f.Cleanup(nats.Shutdown)
	if nats.Start(); !nats.ReadyForConnections(patience) {
		f.Fatal("NATS did not start")
	}
	network := testkit.Must(link.NewNetwork())
	f.Cleanup(network.Close)
	var urls []string
	for range n {
		m := &machine{firm: f, machineSettings: machineSettings{
			Listen: settledAddress(f.T), Disk: f.TempDir() + "/disk", Keys: f.keys, Secret: f.secret, Webhook: h.Webhook, WebhookSecret: h.WebhookSecret,
		}}
		m.url = "http://" + m.Listen
		all, urls = append(all, m), append(urls, m.url)
	}
	for _, m := range all {
		gateway := &link.Gateway{Path: network.NewPath(), Cut: func(host string, _ link.Heading) bool {
			return m.cut.Load() || slices.ContainsFunc(all, func(other *machine) bool { return other.Listen == host && other.cut.Load() })
		}}
		proxy, bus := testkit.Must(net.Listen("tcp", "127.0.0.1:0")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		network.ServeProxy(proxy, gateway, nil)
		go gateway.Forward(bus, nats.Addr().String())
		m.Proxy, m.NATS, m.Peers = proxy.Addr().String(), "nats://"+bus.Addr().String(), urls
		m.start()
		f.Cleanup(func() { m.stop(syscall.SIGKILL) })
	}
	f.Cleanup(func() {
		if log := f.log.String(); strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic:") {
			f.Error("a relay raced or panicked")
		}
	})
	for _, m := range all {
		m.awaitReady()
	}
	return all
}

func (m *machine) start() {
	m.process = exec.Command(os.Args[0], "-test.run=^"+m.firm.Name()+"$")
	m.process.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0", settingsVariable+"="+string(testkit.Must(json.Marshal(m.machineSettings))))
	m.process.Stderr, m.process.SysProcAttr = &m.firm.log, testkit.Must(orphan.Prevent(m.firm.Context()))
	if err := m.process.Start(); err != nil {
		m.firm.Fatal(err)
	}
}

func (m *machine) signal(s syscall.Signal) { m.process.Process.Signal(s) }

func (m *machine) stop(how syscall.Signal) {
	m.signal(how)
	m.process.Wait()
}

func (m *machine) awaitReady() {
	m.firm.Helper()
	eventually(m.firm.T, m.url+" is ready", func() bool { return m.ask("GET", "/readyz", "", "", nil) == http.StatusOK })
}

// ask returns the status of an answer, or zero if none comes soon. A session that it makes is ended at once.
func (m *machine) ask(method, path, bearer, sdp string, into any) (status int) {
	request := testkit.Must(http.NewRequest(method, m.url+path, strings.NewReader(sdp)))
	request.Header = http.Header{"Authorization": {"Bearer " + bearer}, "Content-Type": {"application/sdp"}}
	request.Close = true
	answer, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	if session, err := answer.Location(); err == nil {
		m.ask("DELETE", session.RequestURI(), bearer, "", nil)
	}
	if into != nil && json.NewDecoder(answer.Body).Decode(into) != nil {
		return 0
	}
	return answer.StatusCode
}
