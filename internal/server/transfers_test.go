package server

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
)

func TestARevokedDownloadEndsThoughItsReaderHasStalled(t *testing.T) {
	t.Parallel()
	s, ended := &Server{door: &door{}}, make(chan struct{})
	s.door.revoked.Store(revocation.Of())
	host := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer close(ended)
		defer s.abortIfRevoked(r, token.Pass{ID: "T"})()
		for err := error(nil); err == nil; {
			_, err = w.Write(make([]byte, 32<<10))
		}
	}))
	host.Listener, host.Config.ConnContext = transport.Counted(host.Listener), withConn
	host.StartTLS()
	defer host.Close()
	response := testkit.Must(host.Client().Get(host.URL))
	defer response.Body.Close()
	s.door.revoked.Store(revocation.Of(revocation.Entry{Kind: revocation.Token, ID: "T"}))
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("it goes on")
	}
	if _, err := io.Copy(io.Discard, response.Body); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("what the kernel held was still delivered: %v", err)
	}
}
