package link

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

var errOtherSecret = errors.New("it does not have this gateway's STEADYCAST_GATEWAY_SECRET")

// Trust has a certificate for each of a gateway's secrets. Any gateway with the same secret makes the same, so nothing need be handed out or renewed.
type Trust struct {
	certificates []tls.Certificate
	roots        *x509.CertPool
}

// NewTrust takes the gateways' secrets.
func NewTrust(secrets []token.Secret) (*Trust, error) {
	t := &Trust{roots: x509.NewCertPool()}
	for _, secret := range secrets {
		certificate, err := certificateOf(secret)
		if err != nil {
			return nil, err
		}
		t.certificates = append(t.certificates, certificate)
		t.roots.AddCert(certificate.Leaf)
	}
	return t, nil
}

func certificateOf(secret token.Secret) (tls.Certificate, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "steadycast transcoding v1", ed25519.SeedSize)
	if err != nil {
		return tls.Certificate{}, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	name := fmt.Sprintf("%x.transcoding.invalid", public[:8])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, DNSNames: []string{name},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280 §4.1.2.5: it does not expire
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

// Listen admits only those who have one of the secrets. Each is shown the certificate that it names.
func (t *Trust) Listen(listener net.Listener) net.Listener {
	return tls.NewListener(listener, &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: t.certificates, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: t.roots, SessionTicketsDisabled: true,
	})
}

// Dialer is a net.Dialer's DialContext.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// secured tries each secret in turn, so that two gateways need have only one in common.
func (t *Trust) secured(dial Dialer) Dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		for _, certificate := range t.certificates {
			plain, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			conn := tls.Client(plain, &tls.Config{
				MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, RootCAs: t.roots, ServerName: certificate.Leaf.DNSNames[0],
			})
			err = conn.HandshakeContext(ctx)
			if err == nil {
				return conn, nil
			}
			plain.Close()
			if !errors.As(err, new(*tls.CertificateVerificationError)) {
				return nil, err
			}
		}
		return nil, errOtherSecret
	}
}
