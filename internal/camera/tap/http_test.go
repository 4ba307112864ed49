package tap

import (
	"bufio"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

func TestAServerIsAskedWhatFFmpegWouldHaveAskedIt(t *testing.T) {
	const rest = " HTTP/1.1\r\nAuthorization: Digest uri=\"/v\"\r\n\r\n"
	for target, want := range map[string][2]string{
		"http://camera:81/v?next=http://x/": {"camera:81", "/v?next=http://x/"},
		"http://[::1]:81":                   {"[::1]:81", "/"},
		"http://camera?v":                   {"camera", "/?v"},
	} {
		r, err := readRequest(bufio.NewReader(strings.NewReader("GET " + target + rest)))
		if err != nil || r.host != want[0] || r.direct != "GET "+want[1]+rest {
			t.Errorf("%s: got %+v, %v", target, r, err)
		}
	}
}

// The answer to the request for the stream takes half a second, and the connection no time.
func TestALinkIsToldFromACameraThatIsSlowToStart(t *testing.T) {
	const slow = 500 * ms
	answer := func(after time.Duration) func(net.Conn) {
		return func(c net.Conn) {
			c.Read(make([]byte, 4096))
			time.Sleep(after)
			io.WriteString(c, "HTTP/1.0 200 OK\r\n\r\n")
		}
	}
	for _, tc := range []struct {
		rule   string
		second func(net.Conn) // what becomes of another call, if it is taken
		far    bool
	}{
		{"a link holds up any answer", answer(slow), true},
		{"and a proxy drops a call that it cannot put through", func(c net.Conn) { c.Close() }, true},
		{"a camera answers other requests at once", answer(0), false},
		{"or leaves them waiting while it streams", func(net.Conn) {}, false},
		{"or listens no more", nil, false},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			defer server.Close()
			go func() {
				for _, serve := range []func(net.Conn){answer(slow), tc.second} {
					c, err := server.Accept()
					if err != nil {
						return
					}
					defer c.Close()
					if tc.second == nil {
						server.Close()
					}
					serve(c)
				}
				<-t.Context().Done()
			}()
			tap := testkit.Must(OpenProxy(url.URL{}))
			go tap.Carry(t.Context())
			ffmpeg := testkit.Must(net.Dial("tcp", tap.Inner.Host))
			defer ffmpeg.Close()
			io.WriteString(ffmpeg, "GET http://"+server.Addr().String()+"/video HTTP/1.1\r\n\r\n")
			testkit.Must(ffmpeg.Read(make([]byte, 1)))
			testkit.Poll{Every: 10 * ms, Patience: time.Minute}.Until(t, "the link is timed", func() bool { return !tap.Heard().Pending })
			if got := tap.Heard().RoundTrip; got >= slow != tc.far {
				t.Errorf("the round trip is %v", got)
			}
		})
	}
}
