package archive

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAnUploadIsWaitedForWhileItMayBeOnItsWay(t *testing.T) {
	const second, piece, never = time.Second, 3 << 20, 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		// The proxy takes a body at once, and answers when it has passed it on.
		proxy := func(conn net.Conn) {
			defer conn.Close()
			r := testkit.Must(http.ReadRequest(bufio.NewReader(conn)))
			testkit.Must(io.Copy(io.Discard, r.Body))
			select {
			case <-time.After(testkit.Must(time.ParseDuration(r.URL.RawQuery))):
				_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\n")
			case <-t.Context().Done():
			}
		}
		transport := watchedTransport{&awaitingTransport{RoundTripper: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go proxy(theirs)
			return ours, nil
		}}}}
		for _, step := range []struct {
			rule        string
			size        int
			needs, ends time.Duration
		}{
			{"a question is given up soon", 0, never, Patience},
			{"and so is a body that no link takes long over", 100, never, Patience},
			{"a piece has twice as long each time", piece, 100 * second, (15 + 30 + 60 + 100) * second},
			{"which the next does not go through again", piece, 110 * second, 110 * second},
			{"a question has no longer for that", 0, never, Patience},
			{"once the link is fast", piece, 0, 0},
			{"a store that takes pieces and says nothing is given up too", piece, never, (15 + 30 + 60 + 120 + 240 + 480) * second},
		} {
			began := time.Now()
			var answer *http.Response
			err := ErrOnItsWay
			for err == ErrOnItsWay {
				answer, err = transport.RoundTrip(testkit.Must(http.NewRequest(http.MethodPut, "http://store/?"+step.needs.String(), bytes.NewReader(make([]byte, step.size)))))
			}
			if err == nil {
				answer.Body.Close()
			}
			if took := time.Since(began); (err != nil) != (step.needs == never) || (took-step.ends).Abs() > 2*second {
				t.Errorf("%s: it ends after %v with %v", step.rule, took, err)
			}
		}
	})
}
