package server_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestATokenThatIsMadeAfterItsNamesRevocationWorksThoughTheOperatorsClockIsAhead(t *testing.T) {
	f := newFirm(t)
	issue, config := f.issuerAhead("steadycast"), server.Config{StateDir: t.TempDir()}
	r := f.start(config)
	revoke := func(name string) {
		call("POST", r.url+revocation.Path, f.token(token.Everything), fmt.Sprintf(`{"kind": "name", "id": %q, "at": %d}`, name, time.Now().Unix()+500))
	}
	revoke("ada")
	ada := issue("new")
	call("GET", r.url+"/api/relays", ada, "")
	r.Close()
	r = f.start(config)
	eventually(t, "ready", func() bool { return call("GET", r.url+"/readyz", "", "").StatusCode == http.StatusOK })
	if revoke("bo"); call("GET", r.url+"/api/relays", ada, "").StatusCode != http.StatusOK {
		t.Error("the new token is refused")
	}
	if revoke("ada"); !refusesAsRevoked(r, ada) {
		t.Error("it escapes the name's next revocation")
	}
}
