package textfile

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAChainThatIsCutOffIsNotTakenForAShorterOne(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	pair := donor.TLS.Certificates[0]
	one := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})
	chain := slices.Concat(one, one)

	for kept := len(one) + 1; kept < len(chain)-1; kept++ { // the last byte is a newline
		if _, err := KeyPair(chain[:kept], key); err == nil {
			t.Fatalf("%d bytes of %d were taken", kept, len(chain))
		}
	}
	if _, err := KeyPair(slices.Concat(one, make([]byte, len(one))), key); err == nil {
		t.Error("a chain that ends in zeros was taken")
	}
	for rule, file := range map[string][]byte{
		"as it is":             chain,
		"with no last newline": chain[:len(chain)-1],
		"with its key":         slices.Concat(key, chain),
		"among remarks":        slices.Concat([]byte("subject=relay\n"), one, []byte("---\n"), one, []byte("---\n")),
	} {
		if got, err := KeyPair(file, key); err != nil || len(got.Certificate) != 2 {
			t.Errorf("a whole chain %s: %v", rule, err)
		}
	}
}
