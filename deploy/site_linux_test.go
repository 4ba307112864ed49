package deploy

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/acme/acmetest"
	"github.com/steadycast/steadycast/internal/server/overview"
)

const (
	relaysName, gatewaysName = "video.example.com", "gateway.example.com"
	storeURL                 = "http://s3.example.com/video/fleet?plain-http=true"
	issuer                   = "https://login.example.com" // which is down: a relay starts without it
	// launcher stands for the program wherever that is installed, since copies would be slow.
	launcher = "#!/bin/sh\nexec /build/steadycast \"$@\"\n"
)

var eventually = testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until

// site is what an operator has before deploying, and then the programs that are deployed.
type site struct {
	*network
	ca                            *acmetest.Authority
	web                           *http.Transport
	signer                        *token.Signer
	relaySecret, gatewaySecret    token.Secret
	gatewayToken, ownToken        string
	relays, gateways, transcoders []*program
}

func (s *site) programs() []*program { return slices.Concat(s.relays, s.gateways, s.transcoders) }

func (s *site) add(p *program) {
	switch {
	case strings.Contains(p.hostname, "relay"):
		s.relays = append(s.relays, p)
	case strings.Contains(p.hostname, "gateway"):
		s.gateways = append(s.gateways, p)
	default:
		s.transcoders = append(s.transcoders, p)
	}
}

// newSite returns nil in the run that only starts the isolated one.
func newSite(t *testing.T) *site {
	if t.Parallel(); !testkit.Isolated(t) {
		return nil
	}
	s := &site{network: newNetwork(t), signer: token.NewSigner(), relaySecret: token.NewSecret(), gatewaySecret: token.NewSecret()}
	s.sh("go build -o %s/build/steadycast ../cmd/steadycast", s.dir)
	s.gatewayToken = testkit.Must(s.signer.Sign("gateway", token.Grant{Publish: []string{"drone-*"}}, time.Now().Add(time.Hour)))
	s.ownToken = testkit.Must(s.signer.Sign("ada", token.Everything, time.Now().Add(time.Hour)))
	s.ca = acmetest.Start(t, acmetest.Config{Host: services})
	s.web = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: s.ca.Roots}, DialContext: (&net.Dialer{Timeout: time.Second}).DialContext}
	store, files := &url.URL{Scheme: "http", Host: s3test.Start(t).Address}, http.NewServeMux()
	files.Handle("s3.example.com/", httputil.NewSingleHostReverseProxy(store))
	files.Handle("/", http.FileServer(http.Dir(s.dir)))
	go http.Serve(testkit.Must(net.Listen("tcp", services+":80")), files)
	return s
}

// program is a relay or a gateway, as its supervisor would run it.
type program struct {
	*machine
	env, args []string
	grace     time.Duration // from SIGTERM to SIGKILL
	ready     string        // a URL that passes once it is
	process   *os.Process
	exited    chan error
}

func (p *program) start() {
	c := p.command(p.env, p.args...)
	log := testkit.Must(os.OpenFile(filepath.Join(p.dir, p.hostname+".log"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600))
	defer log.Close()
	c.Stdout, c.Stderr = log, log
	testkit.Must(0, c.Start())
	exited := make(chan error, 1)
	p.process, p.exited = c.Process, exited
	go func() {
		exited <- c.Wait()
		close(exited)
	}()
	p.Cleanup(func() {
		if <-exited; p.Failed() {
			p.Logf("%s: %q\n%s", p.hostname, p.args, p.log())
		}
	})
}

func (p *program) log() string {
	return string(testkit.Must(os.ReadFile(filepath.Join(p.dir, p.hostname+".log"))))
}

func (p *program) awaitExit() {
	p.Helper()
	select {
	case err := <-p.exited:
		if err != nil {
			p.Fatalf("%s ended with %v", p.hostname, err)
		}
	case <-time.After(p.grace):
		p.Fatalf("%s would be killed, %v after SIGTERM", p.hostname, p.grace)
	}
}

// call returns the body of an answer that is a success, or nothing.
func (s *site) call(method, url, body string) string {
	request := testkit.Must(http.NewRequest(method, url, strings.NewReader(body)))
	if request.Header.Set("Content-Type", "application/sdp"); request.URL.Scheme == "https" {
		request.Header.Set("Authorization", "Bearer "+s.ownToken)
	}
	keepToken := func(next *http.Request, _ []*http.Request) error { // as a stock WHIP client does
		next.Header = request.Header
		return nil
	}
	response, err := (&http.Client{Transport: s.web, Timeout: 10 * time.Second, CheckRedirect: keepToken}).Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode/100 == 2 {
		return string(answer)
	}
	return ""
}

func (s *site) awaitReady(programs ...*program) {
	s.Helper()
	for _, p := range programs {
		eventually(s.T, p.hostname+" is ready", func() bool {
			if len(p.exited) > 0 {
				s.Fatal(p.hostname, " has exited")
			}
			return s.call("GET", p.ready, "") != ""
		})
	}
}

// awaitCertificates waits until each of the machines behind a shared name shows a good one.
func (s *site) awaitCertificates(name, port string, machines int) {
	s.Helper()
	serials := map[string]bool{}
	eventually(s.T, "every machine has a certificate for "+name, func() bool {
		if leaf, err := s.ca.Leaf(name+port, name); err == nil {
			serials[leaf.SerialNumber.String()] = true
		}
		return len(serials) == machines
	})
}

// fly has a pilot call the gateways' name by RTMPS, and returns what lands the drone.
func (s *site) fly(camera string) (land func()) {
	key, _, err := gateway.NewKey(s.gatewaySecret, camera, time.Hour)
	pilot := exec.CommandContext(s.Context(), "ffmpeg", append(strings.Fields("-v error -re -f lavfi -i testsrc2=s=320x180 -c:v libx264 -preset ultrafast -tune zerolatency -g 15 -f flv"),
		"rtmps://"+gatewaysName+":1935/live/"+testkit.Must(key, err))...)
	pilot.Stderr = s.Output()
	testkit.Must(0, pilot.Start())
	land = func() {
		pilot.Process.Signal(os.Interrupt)
		pilot.Wait()
	}
	s.Cleanup(land)
	return land
}

// use is a day's work on a site whose programs are ready: relay-1 to relay-3, at 203.0.113.1 to 3, in zones eu/a to eu/c.
// Gateways are in the first two zones, and a transcoder is in the first.
func (s *site) use() {
	s.awaitCertificates(gatewaysName, ":1935", len(s.gateways))
	land := s.fly("drone-1")
	s.awaitCertificates(relaysName, ":443", len(s.relays))
	viewer := testkit.Must(client.Watch(client.WatchConfig{
		Relays: []string{"https://" + relaysName}, Camera: "drone-1", Token: s.ownToken, Carrier: client.UDP,
		Network: client.Network{HTTP: s.web}, OnFrame: func(client.Frame) {},
	}))
	defer viewer.Close()
	awaitPicture := func(when string) {
		s.Helper()
		frames := viewer.Stats().Frames
		eventually(s.T, "there is a picture "+when, func() bool { return viewer.Stats().Frames > frames+10 && viewer.Stats().Standby != "" })
	}
	awaitPicture("at first")
	relay := s.viewersRelay()
	s.checkSettings()

	relay.process.Signal(syscall.SIGTERM)
	relay.awaitExit()
	// A drain that cannot hand a client over waits for 25 s.
	if took := regexp.MustCompile(`msg=drained took=(\S+)`).FindStringSubmatch(relay.log()); took == nil || testkit.Must(time.ParseDuration(took[1])) > 20*time.Second {
		s.Errorf("%s did not hand its viewer over: %q", relay.hostname, took)
	}
	s.ca.Process.Kill()
	relay.start()
	awaitPicture("after a relay's drain")
	s.awaitReady(relay)

	busy := s.gateways[slices.IndexFunc(s.gateways, func(p *program) bool { return strings.Contains(p.log(), "camera=drone-1") })]
	busy.process.Signal(syscall.SIGTERM)
	eventually(s.T, "the gateway drains", func() bool { return strings.Contains(busy.log(), "draining") })
	awaitPicture("while the gateway drains")
	land()
	busy.awaitExit()
	busy.start()
	s.awaitCertificates(gatewaysName, ":1935", len(s.gateways))
	s.transcoders[0].process.Signal(syscall.SIGTERM)
	s.transcoders[0].awaitExit()
	eventually(s.T, "a relay lists the recording", func() bool {
		return strings.Contains(s.call("GET", "https://"+relaysName+"/api/recordings", ""), "drone-1")
	})
}

// overview returns the operator's, once it has the three zones, the gateways and the viewer.
func (s *site) overview() (cluster overview.Cluster) {
	eventually(s.T, "the operator sees the whole site", func() bool {
		cluster = overview.Cluster{}
		json.Unmarshal([]byte(s.call("GET", "https://"+relaysName+"/api/cluster", "")), &cluster)
		return len(cluster.Zones) == 3 && len(cluster.Gateways) == len(s.gateways)+len(s.transcoders) && len(cluster.Worst) == 1
	})
	return cluster
}

func (s *site) viewersRelay() *program {
	name := fmt.Sprintf("listening url=%s ", s.overview().Worst[0].Relay)
	return s.relays[slices.IndexFunc(s.relays, func(p *program) bool { return strings.Contains(p.log(), name) })]
}

func (s *site) checkSettings() {
	cluster := s.overview()
	var zones []string
	for i := range 3 {
		zones = append(zones, fmt.Sprint("relay ", cluster.Zones[i].Name), fmt.Sprint("gateway ", cluster.Gateways[i].Zone))
	}
	if got := fmt.Sprint(slices.Sorted(slices.Values(zones))); got != "[gateway eu/a gateway eu/a gateway eu/b relay eu/a relay eu/b relay eu/c]" {
		s.Errorf("the zones are %s", got)
	}
	eventually(s.T, "the first gateway finds the transcoder", func() bool {
		return strings.Contains(s.gateways[0].log(), "another gateway can transcode for this one")
	})
	offer := strings.ReplaceAll(string(testkit.Must(os.ReadFile("../internal/server/testdata/obs.sdp"))), "\n", "\r\n")
	if answer := s.call("POST", "https://"+relaysName+"/whip/stock", offer); !strings.Contains(answer, " 203.0.113.") || strings.Contains(answer, " 10.0.") {
		s.Errorf("a stock client is answered %q", answer)
	}
	for _, p := range s.programs() {
		shown := strings.Join(p.args, " ") + p.log()
		for _, secret := range []string{string(s.relaySecret), string(s.gatewaySecret), s.gatewayToken, s3test.Secret} {
			if strings.Contains(shown, secret) {
				s.Errorf("%s has a secret in its command or its log", p.hostname)
			}
		}
		if isRelay := slices.Contains(s.relays, p); isRelay != strings.Contains(strings.Join(p.env, " "), string(s.relaySecret)) || isRelay != strings.Contains(p.log(), issuer) {
			s.Errorf("the cluster's secret and the provider are for relays alone, which is not true of %s", p.hostname)
		}
	}
}
