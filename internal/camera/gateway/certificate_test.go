package gateway

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestTLSFilesAreReadAsARelayReadsThem(t *testing.T) {
	host, dir := httptest.NewTLSServer(nil), t.TempDir()
	host.Close()
	g := &Gateway{config: Config{TLSCert: filepath.Join(dir, "chain"), TLSKey: filepath.Join(dir, "key")}}
	one := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: host.Certificate().Raw}))
	key := testkit.Must(x509.MarshalPKCS8PrivateKey(host.TLS.Certificates[0].PrivateKey))
	os.WriteFile(g.config.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)
	for chain, good := range map[string]bool{"\ufeff" + one: true, strings.ReplaceAll(one, "\n", "\r"): true, one + one[:200]: false} {
		os.WriteFile(g.config.TLSCert, []byte(chain), 0o600)
		if err := g.readFiles(); (err == nil) != good {
			t.Errorf("%.40q, of %d bytes: %v", chain, len(chain), err)
		}
	}
}
