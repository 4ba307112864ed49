package gateway

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"time"
)

// Certificates is a source of them that renews by itself, and has an authority's challenges to answer.
type Certificates struct {
	Get        func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	Status     func() (ends time.Time, failing bool)
	Listen     string
	Challenges *http.Server
}

// serveChallenges shares its port with the gateway's other processes, so that an upgrade can take it over.
func (g *Gateway) serveChallenges() error {
	c := g.config.Certificates
	if c == nil {
		return nil
	}
	listener, err := g.siblings.group.TCP(c.Listen, &g.requests)
	if err != nil {
		return fmt.Errorf("--acme-listen: %w", err)
	}
	g.Addrs.ACME = listener.Addr().String()
	g.serveHTTP(listener, c.Challenges)
	return nil
}

func (c *Certificates) addGauges(gauge func(name, help string, value func() float64)) {
	status := func() (time.Time, bool) { return time.Time{}, false }
	if c != nil {
		status = c.Status
	}
	gauge("certificate_expiry_timestamp_seconds", "When its certificate from --acme ends, or 0 if it has none.", func() float64 {
		ends, _ := status()
		return float64(max(0, ends.Unix()))
	})
	gauge("certificate_failing", "1 while a certificate is due and cannot be had, or cannot be saved.", func() float64 {
		_, failing := status()
		return map[bool]float64{true: 1}[failing]
	})
}
