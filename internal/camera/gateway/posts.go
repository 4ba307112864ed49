package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/connlimit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

const (
	postPath = "/telemetry"
	// mostPosters bounds the connections to that port.
	mostPosters  = 1024
	postPatience = 10 * time.Second
	// siblingPatience is how long a process may be silent and still be given posts. It speaks four times a second.
	siblingPatience = 3 * time.Second
)

var (
	errNoCall       = errors.New("no pilot is connected to this gateway with that stream key")
	errTooManyPosts = fmt.Errorf("post at most %d a second", telemetry.MostPostsASecond)
	errPostsWait    = errors.New("the process that has this pilot does not answer")
)

// post is telemetry for a call, on its way to the process that has the call.
type post struct {
	Camera string        `json:"camera"`
	Key    string        `json:"key"` // the ID
	At     handover.Time `json:"at"`
	Waited time.Duration `json:"waited_ns"` // before then, while the process that read it was paused
	Object string        `json:"object"`
}

func (g *Gateway) servePosts() error {
	if g.config.Telemetry == "" {
		return nil
	}
	port, err := g.siblings.group.TCP(g.config.Telemetry, &g.requests)
	if err != nil {
		return fmt.Errorf("--telemetry: %w", err)
	}
	g.Addrs.Telemetry = port.Addr().String()
	var listener net.Listener = port
	if secure := g.secure(); secure != nil {
		listener = tls.NewListener(port, secure)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+postPath, g.takePost)
	mux.HandleFunc("OPTIONS "+postPath, func(w http.ResponseWriter, _ *http.Request) { // for a phone's page. No cookie is read
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		w.Header().Set("Access-Control-Max-Age", "86400")
	})
	g.serveHTTP(listener, &http.Server{
		Handler: mux, ConnState: connlimit.ConnState(mostPosters), ReadTimeout: postPatience, WriteTimeout: postPatience, MaxHeaderBytes: 16 << 10,
	})
	return nil
}

func (g *Gateway) takePost(w http.ResponseWriter, r *http.Request) {
	now := time.Now()
	w.Header().Set("Access-Control-Allow-Origin", "*")
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	_, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	k, err := g.door.admit(now, &ingest.Call{From: net.TCPAddrFromAddrPort(from), Key: text})
	if err != nil {
		status := map[bool]int{true: http.StatusTooManyRequests, false: http.StatusUnauthorized}[err == errGuessing]
		w.Header().Set("WWW-Authenticate", "Bearer")
		http.Error(w, `give the pilot's stream key as "Authorization: Bearer KEY": `+err.Error(), status)
		return
	}
	object, err := telemetry.ReadPost(w, r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	read := time.Now() // the values are as old as the request's first byte, and match no picture from before its last
	p := post{Camera: k.camera, Key: k.id, At: handover.At(read), Waited: max(read.Sub(now), decode.ProcessStalls().Waited(read)), Object: object}
	switch err := g.route(p); err {
	case nil:
		w.WriteHeader(http.StatusNoContent)
	case errNoCall:
		http.Error(w, err.Error(), http.StatusConflict)
	case errTooManyPosts:
		http.Error(w, err.Error(), http.StatusTooManyRequests)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// route gives a post to the process that has its call. It must be by the call's own key, so that revoking one sets aside both.
func (g *Gateway) route(p post) error {
	g.mu.Lock()
	r := g.redials[p.Camera]
	g.mu.Unlock()
	if r == nil {
		return errNoCall
	} else if !r.posts.Allow() {
		return errTooManyPosts
	} else if g.keepPost(p) {
		return nil
	}
	err := errNoCall
	for _, peer := range g.siblings.peers() {
		if peer.Status.Cameras[p.Camera].Key != p.Key {
			continue
		}
		if time.Since(peer.Status.At.Local()) < siblingPatience && g.siblings.group.Send(peer.ID, p) {
			err = nil
		} else if err != nil {
			err = errPostsWait
		}
	}
	return err
}

// keepPost returns false unless this process has the call.
func (g *Gateway) keepPost(p post) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	pilot := g.pilots[p.Camera]
	if pilot == nil || pilot.key.id != p.Key || pilot.life.Err() != nil {
		return false
	}
	pilot.camera.Posts.PostLate(p.At.Local(), p.Waited, p.Object)
	return true
}
