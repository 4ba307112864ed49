package telemetry

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/values"
)

// MostPostsASecond is the limit for one camera.
const MostPostsASecond = 100

const (
	// mostPosted leaves KLV the other half.
	mostPosted = media.MaxTelemetry / 2
	// leastSecret is as for a source that is pushed.
	leastSecret           = 16
	mostBody, mostCallers = 16 << 10, 64
	patience              = 10 * time.Second
)

// Listen takes JSON that is posted to a URL, until ctx ends, and returns where it listens.
// If other machines can reach that, its path must be a secret, unless it is to be open.
func (l *Log) Listen(ctx context.Context, address string, open bool) (net.Addr, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" || u.Port() == "" || u.User != nil || u.RawQuery != "" {
		return nil, errors.New("give a URL to listen at, such as http://127.0.0.1:8090")
	}
	path := strings.Trim(u.Path, "/")
	if local := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback(); !local && !open && len(path) < leastSecret {
		return nil, fmt.Errorf("anybody could post to that address; end it with a secret of %d characters or more (openssl rand -hex 8), as in http://%s/SECRET, or give --open", leastSecret, u.Host)
	}
	listener, err := net.Listen("tcp", u.Host)
	if err != nil {
		return nil, err
	}
	// A web page that is open on this machine must not be able to post.
	server := &http.Server{Handler: http.NewCrossOriginProtection().Handler(l.handler(path)), ReadTimeout: patience, WriteTimeout: patience, MaxHeaderBytes: mostBody}
	context.AfterFunc(ctx, func() { server.Close() })
	go server.Serve(netutil.LimitListener(listener, mostCallers))
	return listener.Addr(), nil
}

func (l *Log) handler(path string) http.HandlerFunc {
	ration := rate.NewLimiter(MostPostsASecond, MostPostsASecond)
	return func(w http.ResponseWriter, r *http.Request) {
		switch now := time.Now(); {
		case subtle.ConstantTimeCompare([]byte(strings.Trim(r.URL.Path, "/")), []byte(path)) != 1:
			http.Error(w, "that is not the path that --telemetry gave", http.StatusNotFound)
		case r.Method != http.MethodPost:
			w.Header().Set("Allow", http.MethodPost)
			http.Error(w, `POST an object such as {"distance_m": 38.6}`, http.StatusMethodNotAllowed)
		case !ration.Allow():
			http.Error(w, fmt.Sprintf("post at most %d a second", MostPostsASecond), http.StatusTooManyRequests)
		default:
			object, err := ReadPost(w, r)
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			l.Post(now, object)
			w.WriteHeader(http.StatusNoContent)
		}
	}
}

// ReadPost returns a request's body as a compact object.
func ReadPost(w http.ResponseWriter, r *http.Request) (object string, err error) {
	text, err := io.ReadAll(transform.NewReader(http.MaxBytesReader(w, r.Body, mostBody), unicode.BOMOverride(transform.Nop)))
	if err == nil {
		object, err = values.Compact(text, mostPosted)
	}
	if err != nil {
		return "", fmt.Errorf("that is no telemetry: %w", err)
	}
	return object, nil
}
