package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/server/acme"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// certificates returns the settings for ACME, with the relay's own name first.
func (c Config) certificates() (acme.Config, error) {
	config := c.ACME
	if !config.On() {
		return config, config.Check()
	}
	address, _ := whip.ParseAddress(c.URL) // one that is bad has no scheme
	own, _ := url.Parse(string(address))
	switch {
	case c.TLSCert != "":
		return config, errors.New("--acme gets the certificate that --tls-cert would give; give one of the two")
	case own == nil || own.Scheme != "https":
		return config, errors.New("--acme certifies the name in --url; give one with https://, such as https://relay-1.example.com")
	case c.Secret == "":
		return config, errors.New("--acme makes its account's key from --secret; make one with: steadycast token secret")
	case c.StateDir == "":
		return config, errors.New("--acme needs a --state-dir to keep certificates in, since authorities issue only a few a week")
	}
	name, err := acme.ParseName(own.Hostname())
	if err != nil {
		return config, fmt.Errorf("--url: %w", err)
	}
	config.Names = append([]string{name}, config.Names...)
	return config, config.Check()
}

func (s *Server) openCertificates() error {
	config, err := s.config.certificates()
	if err != nil || !config.On() {
		return err
	}
	listener, err := s.listen("--acme-listen", config.Listen)
	if err != nil {
		return err
	}
	s.addrs.ACME = listener.Addr().String()
	if s.certificates, err = acme.Start(config, s.config.Secret, filepath.Join(s.config.StateDir, "certificates"), s.log); err != nil {
		return mistake("%w", err)
	}
	s.closers = append(s.closers, s.certificates.Close)
	site, _ := url.Parse(string(s.addrs.URL)) // which certificates has tried
	s.serve(listener, s.certificates.Challenges(site))
	return nil
}

// publicTLS returns nil if the relay serves plain HTTP.
func (s *Server) publicTLS() (*tls.Config, error) {
	if s.certificates != nil {
		return &tls.Config{GetCertificate: s.certificates.GetCertificate}, nil
	}
	if s.config.TLSCert == "" {
		return nil, nil
	}
	parse := func(files [][]byte) (*tls.Certificate, error) { return textfile.KeyPair(files[0], files[1]) }
	certificate, err := watch(parse, s.config.TLSCert, s.config.TLSKey)
	if err != nil {
		return nil, mistake("--tls-cert: %w", err)
	}
	s.files = append(s.files, certificate)
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.current(), nil }}, nil
}

// admitsNobody reports whether any client that other relays sent here would fail.
func (s *Server) admitsNobody() bool { return s.door.shut() || s.certificates.Lacking(time.Now()) }

func (m metrics) certificates(k *acme.Keeper) {
	ends, failing := k.Status()
	m.gauge("certificate_expiry_timestamp_seconds", "When its certificate from --acme ends, or 0 if it has none.", float64(max(0, ends.Unix())))
	m.gauge("certificate_failing", "1 while a certificate is due and cannot be had, or cannot be saved.", truth(failing))
}
