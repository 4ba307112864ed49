package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// lifetime is that of the certificate and of each token. It outlasts any run.
const lifetime = 7 * 24 * time.Hour

// Credentials is what an operator sets up: a certificate, and a key that signs tokens.
type Credentials struct {
	Flags       []string // for the relay
	Certificate string   // its file
	Client      *tls.Config
	signer      *token.Signer
	issued      atomic.Int64
}

// NewCredentials writes the relays' files in dir. The certificate is for those addresses.
func NewCredentials(dir string, addresses ...net.IP) (*Credentials, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(lifetime), IPAddresses: addresses}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	c := &Credentials{signer: token.NewSigner(), Client: &tls.Config{RootCAs: x509.NewCertPool()}}
	files := map[string][]byte{
		"tls-cert": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		"tls-key":  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
		"keys":     c.signer.PublicPEM(),
	}
	c.Client.RootCAs.AppendCertsFromPEM(files["tls-cert"])
	for flag, content := range files {
		path := filepath.Join(dir, flag+".pem")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return nil, err
		}
		c.Flags = append(c.Flags, "--"+flag+"="+path)
	}
	c.Certificate = filepath.Join(dir, "tls-cert.pem")
	return c, nil
}

// Token returns one that the relay has not seen, so that no cache flatters it.
func (c *Credentials) Token(session.Request) string {
	all := []string{"*"}
	signed, _ := c.signer.Sign(fmt.Sprint("client-", c.issued.Add(1)), token.Grant{Watch: all, Publish: all}, time.Now().Add(lifetime))
	return signed // if that failed, the relay's refusal ends the run
}

// Forged returns credentials whose tokens no relay takes.
func Forged() *Credentials { return &Credentials{signer: token.NewSigner()} }
