// Package handover lets the processes of one gateway find each other on their machine, and share its ports.
// Every process holds every port, and only the newest reads them. So a port is never closed, and if the newest process dies,
// the one before it reads the ports again. Only Linux can do this. journal/decisions/gateway/a-gateway-drains.md has the design.
package handover

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// MostProcesses bounds those of one gateway. Each listens at the first of so many addresses that is free.
	MostProcesses = 8
	// answerWithin is how long a process that starts waits to hear from the others.
	answerWithin = 3 * time.Second
)

// ErrTooMany is returned to a process that would be one more than MostProcesses.
var ErrTooMany = fmt.Errorf("%d processes of this gateway are running, which is the limit; wait until one has drained, or end one with SIGINT", MostProcesses)

// Group is this process's view of the others. S is what each says of itself, and N is a note from one to another. Both travel as JSON.
type Group[S, N any] struct {
	// Changed is signalled when a process has spoken or has gone.
	Changed chan struct{}

	id       string
	listener *net.UnixListener // nil if no other process can find this one
	hooks    Hooks[S, N]

	mu      sync.Mutex
	secret  string
	links   map[*link[S, N]]bool
	said    *word[S]
	ports   map[string]syscall.Conn
	offered map[string]*os.File // by the others, and not taken yet
	left    bool
}

// Hooks are called on the group's goroutines, with no lock held.
type Hooks[S, N any] struct {
	// Greet returns what a process that is starting should know, and Greeted is given that.
	Greet   func() json.RawMessage
	Greeted func(json.RawMessage)
	// Heard is given each status of another process, and Noted each note.
	Heard func(S)
	Noted func(N)
}

// Peer is another process.
type Peer[S any] struct {
	ID string
	// Since is when it began to read the ports. It is zero while the process is starting, and once it is ending.
	Since  Time
	Status S
	// Mute says that it has not spoken yet, as when it is paused. All else is then unknown.
	Mute bool
}

// Join meets the processes that have given the same name. With an empty name, or on a system that cannot share ports, the group stays empty.
func Join[S, N any](name string, hooks Hooks[S, N]) (*Group[S, N], error) {
	g := &Group[S, N]{
		Changed: make(chan struct{}, 1), id: rand.Text(), secret: rand.Text(), hooks: hooks, said: new(word[S]),
		links: map[*link[S, N]]bool{}, ports: map[string]syscall.Conn{}, offered: map[string]*os.File{},
	}
	if name == "" || !Possible {
		return g, nil
	}
	// It listens before it dials, so that of two which start together, at least one finds the other.
	own, err := g.listen(name)
	if err != nil {
		return nil, err
	}
	for slot := range MostProcesses {
		if slot == own {
			continue
		}
		if conn, err := net.DialUnix("unix", nil, address(name, slot)); err == nil {
			g.add(conn)
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			g.Leave()
			return nil, fmt.Errorf("another process of this gateway cannot be reached: %w", err)
		}
	}
	go g.accept()
	for late := time.After(answerWithin); slices.ContainsFunc(g.Peers(), func(p Peer[S]) bool { return p.Mute }); {
		select {
		case <-g.Changed:
		case <-late:
			return g, nil
		}
	}
	return g, nil
}

// address is in Linux's abstract namespace, which has the same scope as the ports, and needs no file. Another user's gateway has other addresses.
func address(name string, slot int) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@steadycast-gateway/%d/%.64s/%d", os.Geteuid(), name, slot)}
}

func (g *Group[S, N]) listen(name string) (slot int, err error) {
	for slot := range MostProcesses {
		g.listener, err = net.ListenUnix("unix", address(name, slot))
		if !errors.Is(err, syscall.EADDRINUSE) {
			return slot, err
		}
	}
	return 0, ErrTooMany
}

func (g *Group[S, N]) accept() {
	for {
		conn, err := g.listener.AcceptUnix()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // as when there are no more file descriptors
			time.Sleep(100 * time.Millisecond)
		default:
			g.add(conn)
		}
	}
}

func (g *Group[S, N]) add(conn *net.UnixConn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.left || !isOwnUser(conn) {
		conn.Close()
		return
	}
	l := newLink(g, conn)
	g.links[l] = true
	go l.write()
	go func() {
		l.read()
		g.mu.Lock()
		delete(g.links, l)
		g.mu.Unlock()
		signal(g.Changed)
	}()
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Peers returns the other processes.
func (g *Group[S, N]) Peers() (peers []Peer[S]) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for l := range g.links {
		if l.heard == nil {
			peers = append(peers, Peer[S]{Mute: true})
		} else if !slices.ContainsFunc(peers, func(p Peer[S]) bool { return p.ID == l.id }) { // two that start together have two links
			peers = append(peers, Peer[S]{ID: l.id, Since: l.heard.Since, Status: l.heard.Status})
		}
	}
	return peers
}

// Newest returns the peer that began to read the ports last, if any did so after some time.
func Newest[S any](peers []Peer[S], after Time) (newest Peer[S], found bool) {
	for _, p := range peers {
		if p.Since > max(after, newest.Since) {
			newest, found = p, true
		}
	}
	return newest, found
}

// Secret returns a random text that all the processes share.
func (g *Group[S, N]) Secret() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.secret
}

// Say tells the others since when this process reads the ports, and its status. It does not wait, and one that is behind hears only the last.
func (g *Group[S, N]) Say(since Time, status S) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.said = &word[S]{since, status}
	for l := range g.links {
		signal(l.news)
	}
}

// Send gives a peer a note. It returns false if that peer has gone, or is far behind.
func (g *Group[S, N]) Send(peer string, note N) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for l := range g.links {
		if l.id != peer {
			continue
		}
		select {
		case l.notes <- note:
			return true
		default:
		}
	}
	return false
}

// Leave ends the group, once the others have been sent what was last said.
func (g *Group[S, N]) Leave() {
	g.mu.Lock()
	links := slices.Collect(maps.Keys(g.links))
	g.left = true
	g.mu.Unlock()
	if g.listener != nil {
		g.listener.Close()
	}
	g.ClosePorts()
	for _, l := range links {
		l.close()
	}
}
