package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
)

// TestMain runs the command in the process that --detach starts, whose arguments name no test.
func TestMain(m *testing.M) {
	if os.Getenv(detachedVariable) != "" {
		main()
		return
	}
	m.Run()
}

const airfieldSecret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"

// airfield is a relay, a store, and the ports and directory of a gateway whose processes come and go.
type airfield struct {
	site
	relay, rtmp, srt, admin, posts string
	flags                          string
	s3                             *s3test.Server
	disk, store                    archive.Dir
	flights                        []*flight
	processes                      []*gatewayProcess
	refusals                       atomic.Int32 // of calls
	web                            *http.Client
}

func newAirfield(t *testing.T) *airfield {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", StateDir: t.TempDir(), Log: testkit.Logger(t)}))
	t.Cleanup(relay.Close)
	s3, donor := s3test.Start(t), httptest.NewTLSServer(nil)
	donor.Close()
	a := &airfield{
		relay: string(relay.Addrs().URL), s3: s3, store: archive.Dir(s3.Dir),
		rtmp: cameratest.FreeAddress(), srt: cameratest.FreeAddress(), admin: cameratest.FreeAddress(), posts: cameratest.FreeAddress(),
		web: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}},
	}
	a.site = site{t, t.TempDir(), []string{
		"STEADYCAST_RELAY=" + a.relay, "STEADYCAST_GATEWAY_SECRET=" + airfieldSecret, "GORACE=atexit_sleep_ms=0",
		"AWS_ACCESS_KEY_ID=" + s3test.ID, "AWS_SECRET_ACCESS_KEY=" + s3test.Secret,
	}}
	a.write("tls.pem", append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey))})...))
	a.disk = archive.Dir(filepath.Join(a.dir, "video"))
	a.flags = fmt.Sprintf("--rtmp %s --srt %s --admin %s --telemetry %s --tls-cert tls.pem --tls-key tls.pem --cores 64 --layers 180p:300kbps --record video --store %s",
		a.rtmp, strings.TrimPrefix(a.srt, "127.0.0.1"), a.admin, a.posts, s3.URL)
	return a
}

func (a *airfield) until(what string, holds func() bool) {
	a.Helper()
	testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until(a.T, what, holds)
}

func (a *airfield) keyFor(camera string) string {
	key, _, err := gateway.NewKey(airfieldSecret, camera, time.Hour)
	return testkit.Must(key, err)
}

// gatewayProcess is one command, with a log of its own.
type gatewayProcess struct {
	*exec.Cmd
	file  string
	ended chan struct{}
}

func (a *airfield) launch(s site, line string) *gatewayProcess {
	p := &gatewayProcess{Cmd: s.command("%s", line), file: filepath.Join(a.dir, fmt.Sprint("log-", len(a.processes))), ended: make(chan struct{})}
	log := testkit.Must(os.Create(p.file))
	defer log.Close()
	p.Stderr, a.processes = log, append(a.processes, p)
	testkit.Must(0, p.Start())
	go func() { p.Wait(); close(p.ended) }()
	a.Cleanup(func() {
		if <-p.ended; a.Failed() || strings.Contains(p.log(), "DATA RACE") {
			a.Errorf("%s, of process %d:\n%s", filepath.Base(p.file), p.Process.Pid, p.log())
		}
	})
	return p
}

func (p *gatewayProcess) log() string { return string(testkit.Must(os.ReadFile(p.file))) }

func (p *gatewayProcess) said(text string) func() bool {
	return func() bool { return strings.Contains(p.log(), text) }
}

func (p *gatewayProcess) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// has reports whether a call came to it.
func (p *gatewayProcess) has(call *flightCall) bool { return p.said(" from=" + call.from + " by=")() }

// ask returns the status of an answer, or 0 and the error.
func (a *airfield) ask(method, url, key, body string) (status int, text string) {
	request := testkit.Must(http.NewRequest(method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+key)
	answer, err := a.web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer answer.Body.Close()
	said, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(said)
}

// listed returns what /api/cluster says of the gateway.
func (a *airfield) listed() overview.Gateway {
	var cluster overview.Cluster
	_, text := a.ask("GET", a.relay+"/api/cluster", "", "")
	if json.Unmarshal([]byte(text), &cluster); len(cluster.Gateways) > 1 {
		a.Errorf("one gateway is listed as %+v", cluster.Gateways)
	}
	return cmp.Or(cluster.Gateways...)
}

// awaitUploads waits until the store has all that the flights are owed. They must have landed.
func (a *airfield) awaitUploads() {
	for _, f := range a.flights {
		a.until("the disk has "+f.name, func() bool { lost, _ := f.lacking(a.disk, false); return lost == nil })
		a.until("the store has "+f.name, func() bool { lost, _ := f.lacking(a.store, false); return lost == nil })
	}
}

// judgeRecordings comes once every process has ended.
func (a *airfield) judgeRecordings() {
	for _, f := range a.flights {
		for _, store := range []archive.Dir{a.disk, a.store} {
			if lost, owed := f.lacking(store, true); lost != nil || owed == 0 {
				a.Errorf("of the %d pictures that %s sent, %s lacks %v", owed, f.name, store, lost)
			}
		}
		if damaged, _ := os.ReadDir(filepath.Join(string(a.disk), f.name, "damaged")); len(damaged) > 0 {
			a.Logf("%s has %d pieces that were torn", f.name, len(damaged))
		}
	}
}
