package handover

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// A link carries one byte with the sender's sockets attached, a greeting, and then messages. The byte is the version of what follows.
// An upgrade has two releases at its ends, so fields may be added, but never changed.
const version = 1

type greeting struct {
	ID     string          `json:"id"`
	Ports  []string        `json:"ports"` // the names of the sockets, in their order
	Secret string          `json:"secret"`
	More   json.RawMessage `json:"more,omitempty"`
}

type word[S any] struct {
	Since  Time `json:"since"`
	Status S    `json:"status"`
}

type message[S, N any] struct {
	Word *word[S] `json:"word,omitempty"`
	Note *N       `json:"note,omitempty"`
}

// mostNotes wait for a process that is paused.
const mostNotes = 256

// link is a connection to one other process. It ends only when either process does.
type link[S, N any] struct {
	group   *Group[S, N]
	conn    *net.UnixConn
	news    chan struct{}
	notes   chan N
	closing chan struct{}
	finish  func() // closes that
	written chan struct{}

	// These are under the group's lock.
	id    string
	heard *word[S]
}

func newLink[S, N any](g *Group[S, N], conn *net.UnixConn) *link[S, N] {
	l := &link[S, N]{group: g, conn: conn, news: make(chan struct{}, 1), notes: make(chan N, mostNotes), closing: make(chan struct{}), written: make(chan struct{})}
	l.finish = sync.OnceFunc(func() { close(l.closing) })
	signal(l.news)
	return l
}

func (l *link[S, N]) write() {
	defer close(l.written)
	out := json.NewEncoder(l.conn)
	for err, last := l.greet(out), false; err == nil && !last; {
		var m message[S, N]
		select {
		case note := <-l.notes:
			m.Note = &note
		case <-l.news:
		case <-l.closing:
			last = true
		}
		if m.Note == nil {
			l.group.mu.Lock()
			m.Word = l.group.said
			l.group.mu.Unlock()
		}
		err = out.Encode(m)
	}
}

func (l *link[S, N]) greet(out *json.Encoder) (err error) {
	g := l.group
	hello := greeting{ID: g.id, More: g.hooks.Greet()}
	g.mu.Lock() // so that no port is closed meanwhile. A new connection has room for one byte
	hello.Secret = g.secret
	hello.Ports, err = sendSockets(l.conn, version, g.ports)
	g.mu.Unlock()
	if err != nil {
		return err
	}
	return out.Encode(hello)
}

// read returns once the other process has gone. One that cannot be understood stays mute until then.
func (l *link[S, N]) read() {
	defer l.conn.Close()
	defer l.finish()
	defer io.Copy(io.Discard, l.conn)
	g, in := l.group, json.NewDecoder(l.conn)
	var hello greeting
	first, sockets, err := receiveSockets(l.conn)
	if err != nil || first != version || in.Decode(&hello) != nil || len(hello.Ports) != len(sockets) {
		closeAll(sockets)
		return
	}
	l.greeted(hello, sockets)
	g.hooks.Greeted(hello.More)
	for {
		var m message[S, N]
		if in.Decode(&m) != nil {
			return
		}
		if m.Note != nil {
			g.hooks.Noted(*m.Note)
		}
		if m.Word != nil {
			g.hooks.Heard(m.Word.Status)
			g.mu.Lock()
			l.heard = m.Word
			g.mu.Unlock()
			signal(g.Changed)
		}
	}
}

func (l *link[S, N]) greeted(hello greeting, sockets []*os.File) {
	g := l.group
	g.mu.Lock()
	defer g.mu.Unlock()
	l.id = hello.ID
	for i, name := range hello.Ports {
		if g.offered == nil || g.offered[name] != nil {
			sockets[i].Close()
		} else {
			g.offered[name] = sockets[i]
		}
	}
	if len(g.ports) == 0 && len(sockets) > 0 {
		g.secret = hello.Secret
	}
}

func (l *link[S, N]) close() {
	l.conn.SetWriteDeadline(time.Now().Add(time.Second)) // the other process may be paused
	l.finish()
	<-l.written
	l.conn.Close()
}

func closeAll(files []*os.File) {
	for _, f := range files {
		f.Close()
	}
}
