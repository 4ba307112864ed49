package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

const (
	// meshPatience is a round trip to any peer. A session to one that has died lasts longer than that.
	meshPatience = time.Second
	// mostMeshRequests are served at once. Those beyond it go unanswered.
	mostMeshRequests = 64
)

// meshHTTP carries the requests that open, renew and end a pull over the direct session with a peer, whose
// HTTP side may be dead. They have the usual credentials, and go to the usual handlers.
type meshHTTP struct {
	s       *Server
	routes  http.ServeMux
	serving chan struct{}
	waiting sync.Map // of chan meshMessage, by meshCall
}

type meshCall struct {
	peer   session.Address
	ticket uint64
}

// meshMessage is a request, or with a Status its response.
type meshMessage struct {
	Ticket  uint64      `json:"ticket"`
	Method  string      `json:"method,omitempty"`
	Target  string      `json:"target,omitempty"`
	Status  int         `json:"status,omitempty"`
	Headers http.Header `json:"headers"`
	Body    []byte      `json:"body,omitempty"`
}

// Header, WriteHeader and Write implement http.ResponseWriter.
func (m *meshMessage) Header() http.Header    { return m.Headers }
func (m *meshMessage) WriteHeader(status int) { m.Status = status }
func (m *meshMessage) Write(b []byte) (int, error) {
	m.Body = append(m.Body, b...)
	return len(b), nil
}

func newMeshHTTP(s *Server) *meshHTTP {
	h := &meshHTTP{s: s, serving: make(chan struct{}, mostMeshRequests)}
	h.routes.Handle("POST "+whip.Prefix(session.Pull)+"{camera}", s.api(s.offer(session.Pull)))
	h.routes.Handle("PATCH /session/{key}", s.api(s.patch))
	h.routes.Handle("DELETE /session/{key}", s.api(s.hangUp))
	return h
}

// RoundTrip implements http.RoundTripper.
func (h *meshHTTP) RoundTrip(r *http.Request) (*http.Response, error) {
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	call, answer := meshCall{session.Address(r.URL.Scheme + "://" + r.URL.Host), rand.Uint64()}, make(chan meshMessage, 1)
	h.waiting.Store(call, answer)
	defer h.waiting.Delete(call)
	ctx, cancel := context.WithTimeout(r.Context(), meshPatience)
	defer cancel()
	defer context.AfterFunc(h.s.life, cancel)()
	if !h.tell(ctx, call.peer, meshMessage{Ticket: call.ticket, Method: r.Method, Target: r.URL.RequestURI(), Headers: r.Header, Body: body}) {
		return nil, errors.New("there is no direct session")
	}
	select {
	case m := <-answer:
		return &http.Response{StatusCode: m.Status, Status: http.StatusText(m.Status), Header: m.Headers, Body: io.NopCloser(bytes.NewReader(m.Body))}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *meshHTTP) tell(ctx context.Context, peer session.Address, m meshMessage) bool {
	message, _ := json.Marshal(m)
	sent, err := askBeside(ctx, h.s, func(r *relay.Relay, now units.Instant) bool { return r.Tell(now, peer, message) })
	return err == nil && sent
}

// told is relay.Config.Told.
func (h *meshHTTP) told(peer session.Address, message []byte) {
	var m meshMessage
	if json.Unmarshal(message, &m) != nil {
		return
	}
	if m.Status != 0 {
		if answer, awaited := h.waiting.LoadAndDelete(meshCall{peer, m.Ticket}); awaited {
			answer.(chan meshMessage) <- m
		}
		return
	}
	select {
	case h.serving <- struct{}{}:
		h.s.goroutines.Go(func() {
			defer func() { <-h.serving }()
			h.s.guard().Try(0, func() { h.serve(peer, m) })
		})
	default:
	}
}

func (h *meshHTTP) serve(peer session.Address, m meshMessage) {
	ctx, cancel := context.WithTimeout(h.s.life, meshPatience)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, m.Method, m.Target, bytes.NewReader(m.Body))
	if err != nil {
		return
	}
	r.Header, r.RemoteAddr = m.Headers, string(peer)
	response := meshMessage{Ticket: m.Ticket, Status: http.StatusOK, Headers: http.Header{}}
	h.routes.ServeHTTP(&response, r)
	h.tell(ctx, peer, response)
}
