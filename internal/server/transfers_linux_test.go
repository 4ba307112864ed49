package server

import (
	"errors"
	"io"
	"net"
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

func TestADownloadThatIsAllInTheKernelEndsWithItsToken(t *testing.T) {
	t.Parallel()
	s, ended := &Server{door: &door{}}, make(chan struct{})
	s.door.revoked.Store(revocation.Of())
	host := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		defer close(ended)
		defer s.abortIfRevoked(r, token.Pass{ID: "T", Expires: time.Now().Add(time.Second)})()
		conn := connOf(r)
		for err := error(nil); err == nil; { // until the kernel is full
			conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
			_, err = conn.Write(make([]byte, 32<<10))
		}
	}))
	host.Listener, host.Config.ConnContext = transport.Counted(host.Listener), withConn
	host.Start()
	defer host.Close()
	reader := testkit.Must(net.Dial("tcp", host.Listener.Addr().String()))
	defer reader.Close()
	io.WriteString(reader, "GET / HTTP/1.0\r\n\r\n")
	<-ended
	if _, err := io.Copy(io.Discard, reader); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("what the kernel held was still delivered: %v", err)
	}
}
