package tap

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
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

const (
	ms   = time.Millisecond
	slow = 500 * ms
)

func answer(after time.Duration) func(net.Conn) {
	return func(c net.Conn) {
		c.Read(make([]byte, 4096))
		time.Sleep(after)
		io.WriteString(c, "HTTP/1.0 200 OK\r\n\r\n")
	}
}

// ask makes a request of a tap, and returns the first line of the answer.
func ask(t *testing.T, tap *Tap, as *url.Userinfo, target string) string {
	ffmpeg := testkit.Must(net.Dial("tcp", tap.Inner.Host))
	t.Cleanup(func() { ffmpeg.Close() })
	password, _ := as.Password()
	fmt.Fprintf(ffmpeg, "GET %s HTTP/1.1\r\nHost: camera\r\nProxy-Authorization: Basic %s\r\n\r\n", target, base64.StdEncoding.EncodeToString([]byte(as.Username()+":"+password)))
	line, _ := bufio.NewReader(ffmpeg).ReadString('\n')
	return line
}

// timed returns the round trip to a server whose first answer is slow, and whose connection takes no time.
func timed(t *testing.T, later func(net.Conn)) time.Duration {
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	go func() {
		for serve := answer(slow); serve != nil; serve = later {
			c, err := server.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { c.Close() })
			if later == nil {
				server.Close()
			}
			serve(c)
		}
	}()
	tap := testkit.Must(OpenProxy(url.URL{}, Access{}))
	go tap.Carry(t.Context())
	if got := ask(t, tap, tap.Inner.User, "http://"+server.Addr().String()+"/video"); !strings.Contains(got, "200") {
		t.Fatalf("the answer is %q", got)
	}
	testkit.Poll{Every: 10 * ms, Patience: time.Minute}.Until(t, "the link is timed", func() bool { return !tap.Heard().Pending })
	return tap.Heard().RoundTrip
}

func TestALinkIsToldFromACameraThatIsSlowToStart(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		second func(net.Conn) // what becomes of another call, if it is taken
		far    bool
	}{
		{"a link holds up any answer", answer(slow), true},
		{"and a proxy drops a call that it cannot put through", func(c net.Conn) { c.Close() }, true},
		{"a camera answers other requests at once", answer(0), false},
		{"or hangs up on what it cannot read, as OpenSSL does", func(c net.Conn) { c.Read(make([]byte, 4096)); c.Close() }, false},
		{"or leaves them waiting while it streams", func(net.Conn) {}, false},
		{"or listens no more", nil, false},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			if got := timed(t, tc.second); got >= slow != tc.far {
				t.Errorf("the round trip is %v", got)
			}
		})
	}
}

// It does just what a proxy does, which has a far camera behind it that takes one call.
func TestTheStartOfACameraThatDropsASecondCallerIsNotTakenForItsLink(t *testing.T) {
	if testkit.KnownBug(t, `the round trip is`) {
		return
	}
	if got := timed(t, func(c net.Conn) { c.Close() }); got >= slow {
		t.Errorf("the round trip is %v", got)
	}
}

// Its server, being near, would have passed for the source's.
func TestAStrangerCanNeitherUseTheTapNorFillIt(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key := r.Header.Get("Proxy-Authorization"); key != "" {
			t.Errorf("the server was told %q", key)
		}
	}))
	defer server.Close()
	tap := testkit.Must(OpenProxy(url.URL{}, Access{}))
	go tap.Carry(t.Context())
	if got := ask(t, tap, url.UserPassword("a", "guess"), server.URL); !strings.Contains(got, "407") || tap.Heard() != (Heard{}) {
		t.Errorf("a stranger was told %q, and the tap has heard %+v", got, tap.Heard())
	}
	for range mostCalls {
		defer testkit.Must(net.Dial("tcp", tap.Inner.Host)).Close()
	}
	if got := ask(t, tap, tap.Inner.User, server.URL); !strings.Contains(got, "200") {
		t.Errorf("ffmpeg was told %q", got)
	}
}

func TestTheOperatorsProxyIsChosenAsFFmpegWould(t *testing.T) {
	t.Setenv("HTTP_PROXY", "http://other")
	t.Setenv("NO_PROXY", "*")
	t.Setenv("http_proxy", "http://proxy:3128")
	t.Setenv("no_proxy", ".site.test *.yard.test,192.0.2.1")
	for host, proxied := range map[string]bool{
		"camera:81": true, "offsite.test": true, "192.0.2.11": true,
		"site.test": false, "a.site.test:81": false, "a.yard.test": false, "192.0.2.1:81": false, "[::1]:81": false, "localhost": false,
	} {
		if got := operatorsProxy(host); got != nil != proxied || proxied && got.Host != "proxy:3128" {
			t.Errorf("%s is reached by %v", host, got)
		}
	}
}

// Each idle call once kept a place for askWithin, and ffmpeg waited behind them all.
func TestNoNumberOfIdleCallsKeepsFFmpegWaiting(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	tap := testkit.Must(OpenProxy(url.URL{}, Access{}))
	go tap.Carry(t.Context())
	for range 2 * mostCalls {
		defer testkit.Must(net.Dial("tcp", tap.Inner.Host)).Close()
	}
	began := time.Now()
	if got := ask(t, tap, tap.Inner.User, server.URL); !strings.Contains(got, "200") || time.Since(began) >= askWithin {
		t.Errorf("after %v ffmpeg was told %q", time.Since(began), got)
	}
}
