package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/streamkey"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Siblings are a gateway's other processes on this machine: the older ones that are draining, or a newer one that has its ports.
// It implements archiver.Siblings.
type Siblings struct {
	group   *handover.Group[status, post]
	gateway atomic.Pointer[Gateway] // once it has started
	met     atomic.Bool

	mu      sync.Mutex
	revoked *revocation.List
	secrets []string
}

type sibling = handover.Peer[status]

// greeting is what a process must know before it takes a call.
type greeting struct {
	Revoked *revocation.List `json:"revoked"`
	Secrets []string         `json:"secrets"` // see marksOf
}

var (
	errRunning     = errors.New("a gateway is running on these ports; to replace it without dropping its pilots, add --take-over")
	errOtherSecret = errors.New("the running gateway has another secret, so its pilots' keys would be refused; give STEADYCAST_GATEWAY_SECRET as NEW,OLD, or stop it first")
)

// Meet finds the processes that have the first that a gateway has of its RTMP, SRT and transcoding addresses.
// Unless this one is to take over, it fails if they are not stopping.
func Meet(c Config, takeOver bool) (*Siblings, error) {
	s, name := &Siblings{revoked: revocation.Of()}, "rtmp "+c.RTMP
	if c.RTMP == "" {
		name = "srt " + c.SRT
	}
	if c.RTMP == "" && c.SRT == "" {
		name = "transcode " + c.Transcoding.Listen
	}
	if _, port, _ := net.SplitHostPort(cmp.Or(c.RTMP, c.SRT, c.Transcoding.Listen)); port == "0" || port == "" { // each process gets another
		name = ""
	}
	var err error
	s.group, err = handover.Join(name, handover.Hooks[status, post]{
		Greet:   func() json.RawMessage { return s.greet(c.Secrets) },
		Greeted: s.greeted,
		Heard:   func(theirs status) { s.ifStarted(func(g *Gateway) { g.heed(theirs) }) },
		Noted:   func(p post) { s.ifStarted(func(g *Gateway) { g.keepPost(p) }) },
	})
	if err != nil {
		return nil, err
	}
	if err := s.mayReplace(c.Secrets, takeOver); err != nil {
		s.Leave()
		return nil, err
	}
	return s, nil
}

func (s *Siblings) mayReplace(secrets []token.Secret, takeOver bool) error {
	peers := s.peers()
	newest, found := handover.Newest(peers, 0)
	running := found && !newest.Status.Stopping
	if !takeOver && (running || slices.ContainsFunc(peers, isMute)) {
		return errRunning
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if running && !slices.ContainsFunc(marksOf(secrets), func(mark string) bool { return slices.Contains(s.secrets, mark) }) {
		return errOtherSecret
	}
	return nil
}

// peers returns none for a nil Siblings.
func (s *Siblings) peers() []sibling {
	if s == nil {
		return nil
	}
	return s.group.Peers()
}

func isMute(p sibling) bool { return p.Mute }

// marksOf tells secrets apart without giving them away. No stream key has that ID.
func marksOf(secrets []token.Secret) (marks []string) {
	for _, secret := range secrets {
		marks = append(marks, streamkey.Sign(secret, "secret "))
	}
	return marks
}

func (s *Siblings) ifStarted(do func(*Gateway)) {
	if g := s.gateway.Load(); g != nil {
		do(g)
	}
}

func (s *Siblings) greet(secrets []token.Secret) json.RawMessage {
	s.met.Store(true)
	hello := greeting{Revoked: s.Revoked(), Secrets: marksOf(secrets)}
	s.ifStarted(func(g *Gateway) { hello.Revoked = hello.Revoked.Merge(g.door.known()) })
	text, _ := json.Marshal(hello) // it has nothing that can fail
	return text
}

func (s *Siblings) greeted(text json.RawMessage) {
	s.met.Store(true)
	var hello greeting
	if json.Unmarshal(text, &hello) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.revoked, s.secrets = s.revoked.Merge(hello.Revoked), append(s.secrets, hello.Secrets...)
}

// Revoked returns the stream keys that the others knew to be revoked when they met this process.
func (s *Siblings) Revoked() *revocation.List {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.revoked
}

// Present reports whether there are any now.
func (s *Siblings) Present() bool { return len(s.peers()) > 0 }

// GoOn reports whether any will have the ports once this process has gone.
func (s *Siblings) GoOn() bool {
	_, found := handover.Newest(s.peers(), 0)
	return found
}

// Met implements archiver.Siblings.
func (s *Siblings) Met() bool { return s.met.Load() || s.Present() }

// MayWrite implements archiver.Siblings.
func (s *Siblings) MayWrite(camera string) bool {
	return slices.ContainsFunc(s.peers(), func(p sibling) bool { return p.Mute || p.Status.Cameras[camera].Writing })
}

// Uplinks implements archiver.Siblings. One that is paused sends no video.
func (s *Siblings) Uplinks() (rooms []client.Room) {
	for _, p := range s.peers() {
		if time.Since(p.Status.At.Local()) < time.Second {
			rooms = append(rooms, p.Status.Uplink)
		}
	}
	return rooms
}

// Leave comes last, once the recording is closed.
func (s *Siblings) Leave() { s.group.Leave() }
