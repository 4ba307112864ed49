package tap

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"
)

// ffmpeg cannot pin a certificate, and whether it checks one depends on its version. So the tap makes each
// https:// call itself, and ffmpeg's own TLS ends on loopback, at a certificate that only it is told to trust.

// authority signs those certificates. Its key is kept in memory, for one connection to the source.
type authority struct {
	key  *ecdsa.PrivateKey
	root *x509.Certificate
}

func newAuthority() (*authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	a := &authority{key: key, root: &x509.Certificate{
		Subject: pkix.Name{CommonName: "steadycast camera"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}}
	a.root.Raw, err = a.sign(a.root, key)
	return a, err
}

// save returns the name of a new file that has the root.
func (a *authority) save() (string, error) {
	file, err := os.CreateTemp("", "steadycast-*.crt")
	if err != nil {
		return "", err
	}
	return file.Name(), errors.Join(pem.Encode(file, &pem.Block{Type: "CERTIFICATE", Bytes: a.root.Raw}), file.Close())
}

// sign makes a certificate that no setting of the clock ends.
func (a *authority) sign(c *x509.Certificate, holder *ecdsa.PrivateKey) ([]byte, error) {
	c.NotBefore, c.NotAfter = time.Unix(1, 0), time.Now().AddDate(100, 0, 0)
	return x509.CreateCertificate(rand.Reader, c, a.root, holder.Public(), a.key)
}

// as returns how to answer in a host's place.
func (a *authority) as(host string) *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return nil, err
		}
		c := &x509.Certificate{Subject: pkix.Name{CommonName: "tap"}, DNSNames: []string{host}}
		if ip := net.ParseIP(host); ip != nil {
			c.IPAddresses = []net.IP{ip}
		}
		leaf, err := a.sign(c, key)
		return &tls.Certificate{Certificate: [][]byte{leaf}, PrivateKey: key}, err
	}}
}

// tunnel returns the connections to ffmpeg and to an https:// server, once that has shown a certificate that is trusted.
func (w *web) tunnel(call context.Context, ffmpeg, source net.Conn, r request, next *url.URL) (near, far *tls.Conn) {
	if next != nil {
		io.WriteString(source, w.passOn(r, next))
		answer, err := http.ReadResponse(bufio.NewReader(source), &http.Request{Method: http.MethodConnect})
		if err != nil {
			return nil, nil
		} else if answer.StatusCode/100 != 2 { // perhaps a challenge, for ffmpeg to answer
			answer.Close = true
			answer.Write(ffmpeg)
			return nil, nil
		}
	}
	host := (&url.URL{Host: r.host}).Hostname()
	far = tls.Client(source, w.trust(host))
	if err := far.HandshakeContext(call); err != nil {
		w.Note(func(h *Heard) { h.Failed = err })
		return nil, nil
	}
	io.WriteString(ffmpeg, "HTTP/1.1 200 OK\r\n\r\n")
	return tls.Server(ffmpeg, w.authority.as(host)), far
}
