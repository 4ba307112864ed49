package tap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"sync"
	"time"
)

// mostServers bounds those to which a Client keeps connections.
const mostServers = 8

// Client asks an http:// or https:// source, and the servers to which its redirects and playlists lead.
// It checks their certificates, gives the source's password only to the source, keeps cookies, and times the link.
type Client struct {
	tap     *Tap
	life    context.Context
	client  http.Client
	cookies cookies
	conns   sync.Map // each key is a net.Conn that is open

	mu      sync.Mutex
	servers map[string]*server // by scheme and address
}

// server is what a Client keeps for one.
type server struct {
	transport *http.Transport
	login     login
}

// NewClient returns one whose connections end with life.
func (t *Tap) NewClient(life context.Context) *Client {
	c := &Client{tap: t, life: life, cookies: newCookies(), servers: map[string]*server{}}
	c.client = http.Client{Transport: c}
	return c
}

// Source returns the source's URL, without its user and password.
func (c *Client) Source() (*url.URL, error) {
	return url.Parse(c.tap.outer.Scheme + "://" + c.tap.outer.Host + c.tap.access.Rest)
}

// Status is that of an answer which tells of no success.
type Status int

func (s Status) Error() string {
	return fmt.Sprintf("its server answers %d %s", int(s), http.StatusText(int(s)))
}

// Get returns a good answer, whose Request has the URL to which redirects have led. The byte range may be empty.
func (c *Client) Get(ctx context.Context, u *url.URL, byteRange string) (*http.Response, error) {
	request := &http.Request{Method: http.MethodGet, URL: u, Header: http.Header{"Accept": {"*/*"}, "User-Agent": {"steadycast"}}}
	if byteRange != "" {
		request.Header.Set("Range", "bytes="+byteRange)
	}
	answer, err := c.client.Do(request.WithContext(ctx))
	if err != nil {
		return nil, errors.Unwrap(err) // without the URL
	}
	if answer.StatusCode/100 != 2 {
		discard(answer)
		return nil, Status(answer.StatusCode)
	}
	return answer, nil
}

// discard reads a short answer to its end, so that its connection serves again.
func discard(answer *http.Response) {
	if short := answer.ContentLength >= 0 && answer.ContentLength < 4<<10; short {
		io.Copy(io.Discard, answer.Body)
	}
	answer.Body.Close()
}

// RoundTrip implements http.RoundTripper.
func (c *Client) RoundTrip(r *http.Request) (*http.Response, error) {
	if Secure(c.tap.outer.Scheme) && !Secure(r.URL.Scheme) {
		return nil, ErrDowngrade
	}
	r = r.Clone(r.Context())
	r.Header.Del("Referer")       // which has the last URL's secrets
	r.Header.Del("Authorization") // a password is not sent in clear unless the server asks for that
	user := r.URL.User
	if user == nil && origin(*r.URL) == origin(c.tap.outer) {
		user = c.tap.access.Credentials()
	}
	r.URL.RawQuery = unfit.ReplaceAllStringFunc(r.URL.RawQuery, url.PathEscape)
	c.cookies.addTo(r)
	s := c.serverOf(r.URL)
	answer, err := s.login.send(s.transport, r, user)
	if err != nil {
		return nil, err
	}
	if c.cookies.keep(r, answer); c.tap.access.Answered != nil {
		c.tap.access.Answered()
	}
	return answer, nil
}

// unfit finds what a request's line cannot have. net/url escapes that only in the path.
var unfit = regexp.MustCompile(`[^!-~]`)

func origin(u url.URL) string { return u.Scheme + "://" + Address(u) }

func (c *Client) serverOf(u *url.URL) *server {
	const idleFor, longestHead = time.Minute, 256 << 10
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.servers[origin(*u)]; s != nil {
		return s
	}
	if len(c.servers) == mostServers {
		clear(c.servers)
	}
	s := &server{transport: &http.Transport{
		Proxy: http.ProxyURL(operatorsProxy(Address(*u))), DialContext: c.dial, TLSClientConfig: c.tap.trust(u.Hostname()),
		TLSHandshakeTimeout: dialPatience, IdleConnTimeout: idleFor, MaxResponseHeaderBytes: longestHead,
	}}
	c.servers[origin(*u)] = s
	return s
}

func (c *Client) dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, connecting, err := connect(ctx, address)
	if c.tap.access.Reached != nil && (err == nil || refused(err)) {
		c.tap.access.Reached()
	}
	if err != nil {
		return nil, err
	}
	c.conns.Store(conn, nil)
	unbind := context.AfterFunc(c.life, func() { conn.Close() })
	// Pictures are still decoded after their stream has ended, so the link is timed even then.
	timed := TimeFirstTurn(conn, func(answering time.Duration) {
		c.tap.answered(context.WithoutCancel(c.life), address, connecting, answering)
	})
	return boundConn{timed, func() { unbind(); c.conns.Delete(conn) }}, nil
}

// Drain ends its answers after what has reached this machine.
func (c *Client) Drain() {
	for conn := range c.conns.Range {
		Drain(conn.(net.Conn))
	}
}

// boundConn tells its Client as it is closed.
type boundConn struct {
	net.Conn
	unbind func()
}

func (c boundConn) Close() error {
	c.unbind()
	return c.Conn.Close()
}

// Passing reports whether a request's error may be gone at the next try: the server's refusal, or a fault of the link.
func Passing(err error) bool {
	if status, is := errors.AsType[Status](err); is {
		return status != http.StatusProxyAuthRequired
	}
	_, ofLink := errors.AsType[net.Error](err)
	return ofLink || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// Unsafe reports whether a request was not made, since its server could not be trusted with it.
func Unsafe(err error) bool {
	_, untrusted := errors.AsType[Untrusted](err)
	return untrusted || errors.Is(err, ErrDowngrade)
}

// Drain has a connection's reader find its end as soon as nothing waits in it.
func Drain(conn net.Conn) {
	if half, ok := conn.(interface{ CloseRead() error }); ok {
		half.CloseRead()
	} else {
		conn.Close()
	}
}
