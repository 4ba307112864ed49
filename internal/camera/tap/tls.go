package tap

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

// Secure reports whether a tap checks the certificate of a URL with that scheme.
func Secure(scheme string) bool { return scheme == "rtsps" || scheme == "rtmps" || scheme == "https" }

// Fingerprint is a certificate's SHA-256.
type Fingerprint struct{ sum [sha256.Size]byte }

// FingerprintOf returns the value that pins a certificate.
func FingerprintOf(c *x509.Certificate) Fingerprint { return Fingerprint{sha256.Sum256(c.Raw)} }

func (f Fingerprint) String() string { return hex.EncodeToString(f.sum[:]) }

// UnmarshalText takes hexadecimal digits, with or without the colons that openssl and browsers put between them.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	sum, err := hex.DecodeString(strings.ReplaceAll(string(text), ":", ""))
	if err != nil || len(sum) != len(f.sum) {
		return errors.New("a fingerprint is a certificate's SHA-256, in 64 hexadecimal digits")
	}
	copy(f.sum[:], sum)
	return nil
}

// Untrusted says that a server's certificate is neither verified nor pinned. Nothing has been sent to it.
type Untrusted struct {
	Shown Fingerprint
	Why   error
}

func (u Untrusted) Error() string {
	return fmt.Sprintf("its certificate is not trusted (%v); if it is the camera's own, give --source-fingerprint %v", u.Why, u.Shown)
}

// ErrDowngrade says that a source with a certificate has sent us to a URL without one.
var ErrDowngrade = errors.New("its redirect or playlist leads to a URL without TLS, where its password would be sent in clear; give that URL as the source if you trust the network")

// trust returns how to call a host. With pins, the source's own host must show one. Others, to which it
// may redirect, can also be vouched for by the system's authorities.
func (t *Tap) trust(host string) *tls.Config {
	verify := func(state tls.ConnectionState) error {
		leaf, chain := state.PeerCertificates[0], x509.NewCertPool()
		if slices.Contains(t.access.Pins, FingerprintOf(leaf)) {
			return nil
		}
		if len(t.access.Pins) > 0 && strings.EqualFold(host, t.outer.Hostname()) {
			return Untrusted{FingerprintOf(leaf), errors.New("it is not the one that is pinned")}
		}
		for _, c := range state.PeerCertificates[1:] {
			chain.AddCert(c)
		}
		if _, err := leaf.Verify(x509.VerifyOptions{DNSName: host, Intermediates: chain}); err != nil {
			return Untrusted{FingerprintOf(leaf), err}
		}
		return nil
	}
	// The usual check gives way to that one. Cameras' TLS is often old.
	config := &tls.Config{ServerName: host, InsecureSkipVerify: true, VerifyConnection: verify, MinVersion: tls.VersionTLS10}
	for _, suite := range slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites()) {
		config.CipherSuites = append(config.CipherSuites, suite.ID)
	}
	return config
}

// Dial calls the source at u. Over bare TCP nothing is asked, so only the connection can be timed.
func (t *Tap) Dial(ctx context.Context, u url.URL) (net.Conn, error) {
	source, took, err := connect(ctx, Address(u))
	if t.access.Reached != nil && (err == nil || refused(err)) {
		t.access.Reached()
	}
	if u.Scheme == "tcp" {
		t.NoteRoundTrip(took)
	}
	if err != nil || !Secure(u.Scheme) {
		return source, err
	}
	ctx, stop := context.WithTimeout(ctx, dialPatience)
	defer stop()
	secured := tls.Client(source, t.trust(u.Hostname()))
	if err := secured.HandshakeContext(ctx); err != nil {
		source.Close()
		return nil, err
	}
	return secured, nil
}
