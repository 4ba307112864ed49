package server_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/transport"
)

func TestClientsThatStopHalfwayHoldUpNobodysHandshake(t *testing.T) {
	r, trusting := newFirm(t).startWithTLS()
	const patience = 8 * time.Second // the relay drops them itself after ten
	for range transport.Cores() {
		for _, sent := range []string{"\x16\x03\x01", "no TLS at all"} {
			conn := testkit.Must(net.Dial("tcp", r.Addrs().HTTP))
			defer conn.Close()
			testkit.Must(io.WriteString(conn, sent))
		}
		for _, sent := range []string{"", "GET /heal", "POST /whep/drone HTTP/1.1\r\nHost: relay\r\nContent-Length: 9\r\n\r\n"} {
			conn := testkit.Must(tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", r.Addrs().HTTP, trusting.TLSClientConfig))
			defer conn.Close()
			testkit.Must(io.WriteString(conn, sent))
		}
	}
	answer, err := (&http.Client{Transport: trusting, Timeout: patience}).Get(r.url + "/healthz")
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()
}
