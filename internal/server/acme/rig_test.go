package acme

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/acme/acmetest"
)

const shared = "video.test"

var eventually = testkit.Poll{Every: 20 * time.Millisecond, Patience: time.Minute}.Until

// world is an authority, and the machines that ask it.
type world struct {
	*testing.T
	*acmetest.Internet
	ca        *acmetest.Authority
	transport *http.Transport
	secret    token.Secret
	down      atomic.Bool // the authority refuses connections
}

func newWorld(t *testing.T, c acmetest.Config) *world {
	w := &world{T: t, Internet: acmetest.NewInternet(t), secret: token.NewSecret()}
	c.Internet = w.Internet
	w.ca = acmetest.Start(t, c)
	w.transport = w.Transport(w.ca)
	return w
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	if w.down.Load() && r.URL.Scheme == "https" {
		return nil, errors.New("connection refused")
	}
	return w.transport.RoundTrip(r)
}

// machine keeps its folder and its name when it is started again.
type machine struct {
	*Keeper
	w      *world
	config Config
	dir    string
	port80 *http.Server
	at     string
}

func (w *world) machine(names ...string) *machine {
	return &machine{w: w, dir: filepath.Join(w.TempDir(), "certificates"), config: Config{Directory: w.ca.Directory, Names: names, Listen: ":80", Transport: w}}
}

func (m *machine) start() *machine {
	m.Keeper = testkit.Must(Start(m.config, m.w.secret, m.dir, testkit.Logger(m.w.T)))
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	m.port80, m.at = m.Challenges(&url.URL{Scheme: "https", Host: m.config.Names[0] + ":8443"}), listener.Addr().String()
	go m.port80.Serve(listener)
	m.w.Point(m.config.Names[0], m.at)
	m.w.Cleanup(m.halt)
	return m
}

func (m *machine) halt() {
	m.port80.Close()
	m.Close()
}

// leaf returns what the machine shows for a name, or nil if a client would refuse that.
func (m *machine) leaf(name string) *x509.Certificate {
	pair, err := m.GetCertificate(&tls.ClientHelloInfo{ServerName: name})
	if err != nil {
		return nil
	}
	between := x509.NewCertPool()
	for _, der := range pair.Certificate[1:] {
		between.AddCert(testkit.Must(x509.ParseCertificate(der)))
	}
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: m.w.ca.Roots, Intermediates: between}); err != nil {
		return nil
	}
	return pair.Leaf
}

// await returns the first good certificate for a name other than old.
func (m *machine) await(name string, old *x509.Certificate) (leaf *x509.Certificate) {
	m.w.Helper()
	eventually(m.w.T, m.config.Names[0]+" has a new certificate for "+name, func() bool {
		leaf = m.leaf(name)
		return leaf != nil && !leaf.Equal(old)
	})
	return leaf
}

func (m *machine) failing() bool {
	_, failing := m.Status()
	return failing
}

func (m *machine) file() string { return filepath.Join(m.dir, "all-names.pem") }

func (m *machine) write(content []byte) {
	if err := errors.Join(os.MkdirAll(m.dir, 0o700), os.WriteFile(m.file(), content, 0o600)); err != nil {
		m.w.Fatal(err)
	}
}
