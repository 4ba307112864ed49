// Package acmetest runs a real certificate authority for a test: Pebble, which checks every challenge.
package acmetest

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// Config is an authority's settings.
type Config struct {
	Life     time.Duration     // of its certificates; zero for 90 days
	Bindings map[string]string // keys by ID, if accounts need one
	// Internet is where its challenges go. If that is nil they go to port 80, by this machine's /etc/hosts.
	Internet *Internet
	// Host is an address at which it is ca.example.com. If that is empty, it is on loopback.
	Host string
}

// Authority is one that is running.
type Authority struct {
	Directory string
	// Roots, and the same as PEM, trust both its own HTTPS and what it issues.
	Roots    *x509.CertPool
	RootsPEM []byte
	Process  *os.Process

	t          testing.TB
	management string
	client     *http.Client
	log        string
}

// Start starts one, until the test ends.
func Start(t testing.TB, c Config) *Authority {
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	donor := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1 and *.example.com
	donor.Close()
	own := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey))})
	listen := unusedAddress()
	a := &Authority{Directory: "https://" + listen + "/dir", t: t, management: unusedAddress(), client: donor.Client(), log: write("log", nil)}
	if c.Host != "" {
		listen, a.Directory = c.Host+":14000", "https://ca.example.com:14000/dir"
	}
	port, args := 80, []string{"-strict"}
	if c.Internet != nil {
		port, args = c.Internet.port(), append(args, "-dnsserver", c.Internet.names.Addr().String())
	}
	settings := write("config", testkit.Must(json.Marshal(map[string]any{"pebble": map[string]any{
		"listenAddress": listen, "managementListenAddress": a.management, "certificate": write("cert", own), "privateKey": write("key", key),
		"httpPort": port, "keyAlgorithm": "ecdsa", "profiles": map[string]any{"default": map[string]any{"validityPeriod": int(c.Life.Seconds())}},
		"externalAccountBindingRequired": c.Bindings != nil, "externalAccountMACKeys": c.Bindings,
	}})))
	a.run(append(args, "-config", settings))
	testkit.Poll{Every: 10 * time.Millisecond, Patience: time.Minute}.Until(t, "the authority listens", func() bool {
		conn, err := net.Dial("tcp", listen)
		return err == nil && conn.Close() == nil && a.readRoots(own)
	})
	return a
}

func (a *Authority) run(args []string) {
	_, here, _, _ := runtime.Caller(0)
	script := exec.Command(filepath.Join(filepath.Dir(here), "../../../../scripts/acme-server"))
	script.Stderr = os.Stderr
	pebble := exec.Command(strings.TrimSpace(string(testkit.Must(script.Output()))), args...)
	log := testkit.Must(os.OpenFile(a.log, os.O_WRONLY|os.O_APPEND, 0))
	defer log.Close()
	// With no authorization reused, each order has its names challenged.
	pebble.Env, pebble.Stdout, pebble.Stderr = []string{"PEBBLE_VA_NOSLEEP=1", "PEBBLE_AUTHZREUSE=0"}, log, log
	pebble.SysProcAttr = testkit.Must(orphan.Prevent(a.t.Context()))
	if err := pebble.Start(); err != nil {
		a.t.Fatal(err)
	}
	a.Process = pebble.Process
	a.t.Cleanup(func() {
		pebble.Process.Kill()
		pebble.Wait()
	})
}

func (a *Authority) readRoots(own []byte) bool {
	response, err := a.client.Get("https://" + a.management + "/roots/0")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	a.Roots, a.RootsPEM = x509.NewCertPool(), slices.Concat(own, testkit.Must(io.ReadAll(response.Body)))
	return a.Roots.AppendCertsFromPEM(a.RootsPEM)
}

// Count returns how often its log has some words, such as Issued.
func (a *Authority) Count(words string) int {
	return strings.Count(string(testkit.Must(os.ReadFile(a.log))), words)
}

// What it logs once for each certificate, failed challenge, and order that names what it replaces.
const Issued, Failed, Replaced = "Issued certificate serial", "set INVALID by completed challenge", "is a replacement of"

// AdviseRenewal has it say that a certificate should have been renewed by now, as it would before revoking that.
func (a *Authority) AdviseRenewal(leaf *x509.Certificate) {
	window := map[string]any{"suggestedWindow": map[string]time.Time{"start": time.Now().Add(-2 * time.Hour), "end": time.Now().Add(-time.Hour)}}
	body := testkit.Must(json.Marshal(map[string]string{
		"Certificate": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: leaf.Raw})), "ARIResponse": string(testkit.Must(json.Marshal(window))),
	}))
	response := testkit.Must(a.client.Post("https://"+a.management+"/set-renewal-info/", "application/json", strings.NewReader(string(body))))
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		a.t.Fatal("the authority takes no advice: ", response.Status)
	}
}

// Leaf returns the certificate that an address shows for a name, if a client that trusts the authority would take it.
func (a *Authority) Leaf(address, name string) (*x509.Certificate, error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", address, &tls.Config{ServerName: name, RootCAs: a.Roots})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0], nil
}

func unusedAddress() string {
	l := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	return l.Addr().String()
}
