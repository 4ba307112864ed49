package server_test

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestKeysFollowAnIssuersURLAndOutlastItsOutage(t *testing.T) {
	f := newFirm(t)
	var served atomic.Pointer[token.Signer]
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if signer := served.Load(); signer != nil {
			block, _ := pem.Decode(signer.PublicPEM())
			json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: testkit.Must(x509.ParsePKIXPublicKey(block.Bytes))}}})
		}
	}))
	defer issuer.Close()
	served.Store(f.signer)
	f.keys = issuer.URL + "/jwks?key=" + string(f.secret) // which the log is searched for
	r, first := f.lone(), f.token(watching("*"))
	admits := func(bearer string) bool {
		return call("GET", r.url+"/api/relays", bearer, "").StatusCode == http.StatusOK
	}

	served.Store(nil)
	eventually(t, "the outage is logged", func() bool { return strings.Contains(f.log.String(), "keeping what was loaded before") })
	if !admits(first) {
		t.Error("the outage has locked a viewer out")
	}
	f.signer = token.NewSigner()
	served.Store(f.signer)
	eventually(t, "only the new key counts", func() bool { return admits(f.token(watching("*"))) && !admits(first) })

	// The mock's own port, by an address that is not loopback's.
	plain := strings.Replace(issuer.URL, "127.0.0.1", "0.0.0.0", 1)
	if _, err := server.Start(server.Config{Keys: []string{plain}}); !errors.Is(err, server.ErrConfig) || !strings.Contains(err.Error(), "https://") {
		t.Errorf("keys by plain HTTP: %v", err)
	}
}
