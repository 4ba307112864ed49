package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"math/big"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// DTLS knows a peer by its certificate's fingerprint, but parses the certificate first.
func TestAnEncodersCertificateMayHaveANegativeSerialNumber(t *testing.T) {
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{SerialNumber: big.NewInt(0x7abbccdd)}
	positive := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	c, err := x509.ParseCertificate(bytes.Replace(positive, []byte("\x7a\xbb\xcc\xdd"), []byte("\xfa\xbb\xcc\xdd"), 1))
	if err != nil || c.SerialNumber.Sign() >= 0 {
		t.Errorf("got %v", err)
	}
}
