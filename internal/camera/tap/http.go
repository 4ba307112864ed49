package tap

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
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
	// askWithin ends the calls of those that say nothing.
	askWithin = 5 * time.Second
)

// web is ffmpeg's proxy for an http:// or https:// source, so that redirects and playlists pass it too.
// The server is asked what ffmpeg would have asked it directly.
type web struct {
	*Tap
	calls     chan struct{} // one for each that has been let in
	key       string        // that ffmpeg gives, and others on this machine cannot
	authority *authority
}

// OpenProxy returns a tap whose Inner is for ffmpeg's http_proxy. ffmpeg is to ask it for its
// StandIn, and is redirected to the source at u. The caller must go on to Carry.
func OpenProxy(u url.URL, access Access) (*Tap, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	authority, err := newAuthority()
	if err != nil {
		listener.Close()
		return nil, err
	}
	trusted, err := authority.save()
	if err != nil && Secure(u.Scheme) { // plain HTTP needs no place to write
		listener.Close()
		return nil, err
	}
	t := &Tap{Inner: url.URL{Scheme: "http", Host: listener.Addr().String()}, Trusted: trusted, outer: u, access: access}
	w := &web{Tap: t, calls: make(chan struct{}, mostCalls), authority: authority}
	if next := anyProxy(); next != nil && next.User != nil { // ffmpeg answers only one challenge, so that must be this proxy's
		t.Inner.User = next.User
	} else {
		t.Inner.User = url.UserPassword("ffmpeg", rand.Text())
		w.key = basic(t.Inner.User)
	}
	t.carry = func(life context.Context) {
		context.AfterFunc(life, func() { os.Remove(trusted); listener.Close() })
		var waiting []func() // each ends a call, unless it has been let in
		for ffmpeg, err := listener.Accept(); err == nil; ffmpeg, err = listener.Accept() {
			turn, end := context.WithCancel(life)
			if waiting = append(waiting, end); len(waiting) > mostCalls {
				waiting[0]()
				waiting = waiting[1:]
			}
			go w.serve(life, turn, ffmpeg)
		}
	}
	return t, nil
}

// serve passes bytes between ffmpeg and the server that it asks for, until either ends. A caller
// that has not been let in when its turn ends gives way to newer ones, so that no stranger keeps ffmpeg waiting.
func (w *web) serve(life, turn context.Context, ffmpeg net.Conn) {
	call, hangUp := context.WithCancel(life)
	defer hangUp()
	context.AfterFunc(call, func() { ffmpeg.Close() })
	letIn := context.AfterFunc(turn, hangUp)
	said := bufio.NewReader(ffmpeg)
	ffmpeg.SetReadDeadline(time.Now().Add(askWithin))
	r, err := readRequest(said)
	if err != nil {
		return
	}
	if (w.key != "" || r.host == Door) && !same(r.key, basic(w.Inner.User)) {
		io.WriteString(ffmpeg, "HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: Basic realm=\"tap\"\r\nConnection: close\r\n\r\n")
		return
	}
	if r.host == Door {
		io.WriteString(ffmpeg, "HTTP/1.1 302 Found\r\nLocation: "+w.outer.Scheme+"://"+w.access.User+w.outer.Host+w.access.behindDoor(strings.Fields(r.direct)[1])+"\r\nConnection: close\r\n\r\n")
		return
	}
	if Secure(w.outer.Scheme) && !r.tunnel {
		w.Note(func(h *Heard) { h.Failed = ErrDowngrade })
		return
	}
	select {
	case w.calls <- struct{}{}:
		defer func() { <-w.calls }()
	case <-turn.Done():
		return
	}
	letIn()
	ffmpeg.SetReadDeadline(time.Time{})
	server, next := Address(url.URL{Scheme: "http", Host: r.host}), operatorsProxy(r.host)
	if next != nil {
		server = Address(*next)
	}
	source, connecting, err := connect(call, server)
	if w.Note(func(h *Heard) { h.Failed = err }); err != nil {
		return
	}
	defer source.Close()
	context.AfterFunc(call, func() { source.Close() })

	timed := &firstTurn{Conn: source, took: func(answering time.Duration) { w.answered(life, server, connecting, answering) }}
	if r.tunnel {
		if near, far := w.tunnel(call, ffmpeg, timed, r, next); near != nil {
			defer near.Close()
			go func() {
				defer hangUp()
				io.Copy(far, near)
			}()
			io.Copy(near, far)
		}
		return
	}
	go func() {
		defer hangUp()
		pass := func() error {
			_, err := io.WriteString(timed, w.passOn(r, next))
			return err
		}
		for err := pass(); err == nil; err = pass() {
			if r, err = readRequest(said); err != nil || r.host == Door { // it asks again on a new connection
				return
			}
		}
	}()
	io.Copy(ffmpeg, timed)
}

func basic(user *url.Userinfo) string {
	password, _ := user.Password()
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password))
}

// answered takes how long a server took to connect, and to answer. The first ends at the nearest
// proxy, and the second may be a camera's time to start, so where they differ it is asked again.
func (t *Tap) answered(life context.Context, server string, connecting, answering time.Duration) {
	t.Note(func(h *Heard) {
		if server == t.server {
			h.RoundTrip = min(h.RoundTrip, answering)
			return
		}
		if t.server, h.RoundTrip, h.Pending = server, answering, answering > connecting+prompt; !h.Pending {
			return
		}
		h.RoundTrip = connecting
		go func() {
			roundTrip := min(cmp.Or(ping(life, server, answering), connecting), answering)
			t.Note(func(h *Heard) {
				if server == t.server {
					h.RoundTrip, h.Pending = roundTrip, false
				}
			})
		}()
	})
}

// ping times the request that starts nothing (RFC 9110 §9.3.7). Any answer will do. It is sent only once the
// stream has begun, so it takes no server's only place. It returns zero if the server is too busy with that.
func ping(life context.Context, server string, before time.Duration) time.Duration {
	took, dropped := try(life, server, "OPTIONS * HTTP/1.1\r\nHost: "+server+"\r\nConnection: close\r\n\r\n", 3*before)
	if !dropped {
		return took
	}
	// What drops a call in which nothing was said is a proxy, whose own call was refused.
	if _, dropped = try(life, server, "", before); dropped {
		return before
	}
	return took // to hang up was its answer, as it is of most servers of TLS
}

// try makes a call, and returns how soon it was answered or dropped, or zero.
func try(life context.Context, server, say string, patience time.Duration) (took time.Duration, dropped bool) {
	life, hangUp := context.WithTimeout(life, min(patience+prompt, dialPatience))
	defer hangUp()
	conn, _, err := connect(life, server)
	if err != nil {
		return 0, false
	}
	context.AfterFunc(life, func() { conn.Close() })
	asked := time.Now()
	io.WriteString(conn, say)
	if _, err = conn.Read(make([]byte, 1)); err != nil && life.Err() != nil {
		return 0, false
	}
	return time.Since(asked), err != nil
}

// request is the head of one that ffmpeg has made of its proxy. None has a body.
type request struct {
	head, keyless, direct string // as it came, without its key, and as a server expects it
	host, key             string
	tunnel                bool
}

// passOn returns what is said to the next proxy, or to the server. Neither is given a key that is not its own.
func (w *web) passOn(r request, next *url.URL) string {
	switch {
	case next == nil:
		return r.direct
	case w.key == "":
		return r.head
	}
	return r.keyless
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
	for line := range strings.Lines(r.head) {
		if key, is := strings.CutPrefix(line, "Proxy-Authorization:"); is {
			r.key = strings.TrimSpace(key)
		} else {
			r.keyless += line
		}
	}
	method, rest, _ := strings.Cut(r.keyless, " ")
	rest = strings.TrimPrefix(rest, "http://")
	end := max(0, strings.IndexAny(rest, "/? "))
	r.host, r.tunnel = rest[:end], method == http.MethodConnect
	r.direct = method + " /" + strings.TrimPrefix(rest[end:], "/") // which is also what a digest signs
	return r, nil
}
