package tap

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

const (
	// mostCalls bounds the connections that ffmpeg has at once. A playlist takes three for each rendition.
	mostCalls = 64
	// prompt is how much longer than its connection an answer may take, and all of it be put down to the link.
	prompt = 30 * time.Millisecond
)

// web is ffmpeg's proxy for an http:// or https:// source, so that redirects and playlists pass it too.
// The server is asked what ffmpeg would have asked it directly.
type web struct {
	*Tap
	server string // the last to answer, whose round trip stands. It is under the tap's lock
}

// OpenProxy returns a tap whose Inner is for ffmpeg's http_proxy. The caller must go on to Carry.
func OpenProxy(u url.URL) (*Tap, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	t := &Tap{Inner: url.URL{Scheme: "http", Host: listener.Addr().String()}, Called: make(chan struct{})}
	if next := operatorsProxy(u.Host); next != nil { // it is ffmpeg that answers its challenge
		t.Inner.User = next.User
	}
	close(t.Called)
	t.carry = func(life context.Context) {
		context.AfterFunc(life, func() { listener.Close() })
		w, calls := &web{Tap: t}, make(chan struct{}, mostCalls)
		for ffmpeg, err := listener.Accept(); err == nil; ffmpeg, err = listener.Accept() {
			calls <- struct{}{}
			go func() { w.serve(life, ffmpeg); <-calls }()
		}
	}
	return t, nil
}

// operatorsProxy returns the proxy that ffmpeg would have used for a host, if any. It knows only this variable.
func operatorsProxy(host string) *url.URL {
	if !strings.HasPrefix(os.Getenv("http_proxy"), "http://") {
		return nil
	}
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "http", Host: host}})
	return proxy
}

// serve passes bytes between ffmpeg and the server that it asks for, until either ends.
func (w *web) serve(life context.Context, ffmpeg net.Conn) {
	call, hangUp := context.WithCancel(life)
	defer hangUp()
	context.AfterFunc(call, func() { ffmpeg.Close() })
	said := bufio.NewReader(ffmpeg)
	r, err := readRequest(said)
	if err != nil {
		return
	}
	server, next := address(url.URL{Scheme: "http", Host: r.host}), operatorsProxy(r.host)
	if next != nil {
		server = address(*next)
	}
	source, connecting, err := connect(call, server)
	if w.note(func(h *Heard) { h.Failed = err }); err != nil {
		return
	}
	context.AfterFunc(call, func() { source.Close() })

	first := r.to(next)
	if r.tunnel && next == nil { // TLS starts with ffmpeg's hello
		io.WriteString(ffmpeg, "HTTP/1.1 200 OK\r\n\r\n")
		if _, err := said.Peek(1); err != nil {
			return
		}
		first = ""
	}
	asked := time.Now()
	go func() {
		defer hangUp()
		for _, err := io.WriteString(source, first); err == nil && !r.tunnel; _, err = io.WriteString(source, r.to(next)) {
			if r, err = readRequest(said); err != nil {
				return
			}
		}
		io.Copy(source, said)
	}()
	answer := bufio.NewReader(source)
	if _, err := answer.Peek(1); err == nil {
		w.answered(life, server, connecting, time.Since(asked))
		io.Copy(ffmpeg, answer)
	}
}

// answered takes how long a server took to connect, and to answer. The first ends at the nearest
// proxy, and the second may be a camera's time to start, so where they differ it is asked again.
func (w *web) answered(life context.Context, server string, connecting, answering time.Duration) {
	w.note(func(h *Heard) {
		if server == w.server {
			h.RoundTrip = min(h.RoundTrip, answering)
			return
		}
		if w.server, h.RoundTrip, h.Pending = server, answering, answering > connecting+prompt; !h.Pending {
			return
		}
		h.RoundTrip = connecting
		go func() {
			roundTrip := min(cmp.Or(ping(life, server, answering), connecting), answering)
			w.note(func(h *Heard) {
				if server == w.server {
					h.RoundTrip, h.Pending = roundTrip, false
				}
			})
		}()
	})
}

// ping times the request that starts nothing (RFC 9110 §9.3.7). Any answer will do. It is sent only once the
// stream has begun, so it takes no server's only place. It returns zero if the server is too busy with that.
func ping(life context.Context, server string, before time.Duration) time.Duration {
	life, hangUp := context.WithTimeout(life, min(3*before+prompt, dialPatience))
	defer hangUp()
	conn, _, err := connect(life, server)
	if err != nil {
		return 0
	}
	context.AfterFunc(life, func() { conn.Close() })
	asked := time.Now()
	io.WriteString(conn, "OPTIONS * HTTP/1.1\r\nHost: "+server+"\r\nConnection: close\r\n\r\n")
	switch _, err := conn.Read(make([]byte, 1)); {
	case err == nil:
		return time.Since(asked)
	case life.Err() != nil:
		return 0
	}
	return before // what takes a call only to drop it is a proxy, whose own call was refused
}

// request is the head of one that ffmpeg has made of its proxy. None has a body.
type request struct {
	head, direct string // as it came, and as a server expects it
	host         string
	tunnel       bool
}

func (r request) to(proxy *url.URL) string {
	if proxy != nil {
		return r.head
	}
	return r.direct
}

func readRequest(from *bufio.Reader) (r request, err error) {
	const longest = 64 << 10
	for !strings.HasSuffix(r.head, "\r\n\r\n") {
		line, err := from.ReadSlice('\n')
		if r.head += string(line); err != nil && err != bufio.ErrBufferFull {
			return r, err
		} else if len(r.head) > longest {
			return r, errors.New("the request is too long")
		}
	}
	method, rest, _ := strings.Cut(r.head, " ")
	rest = strings.TrimPrefix(rest, "http://")
	end := max(0, strings.IndexAny(rest, "/? "))
	r.host, r.tunnel = rest[:end], method == http.MethodConnect
	r.direct = method + " /" + strings.TrimPrefix(rest[end:], "/") // which is also what a digest signs
	return r, nil
}
