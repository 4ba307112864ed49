package link

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/camera/transcode"
)

// MostJobs are run at once, however many cores there are.
const MostJobs = 512

// Server runs other gateways' jobs. It must be behind a Trust's listener.
type Server struct {
	// State must not wait.
	State func() State
	// Take returns the transcoder for a new job.
	Take func() Guest
	// Hardware is a source.Source's.
	Hardware string
	Log      *slog.Logger

	mu      sync.Mutex
	jobs    int
	closed  bool
	running sync.WaitGroup
}

// Guest is a place for one job.
type Guest struct {
	transcode.Transcoder
	// Standby is told with all orders whether the job only stands by, and Strained with each picture whether its decoder has no time to spare.
	Standby  func(bool)
	Strained func(bool)
	// Leave is told that the job has ended.
	Leave func()
}

// HTTP returns the server that answers for it. Its jobs end with ctx.
func (s *Server) HTTP(ctx context.Context) *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+statePath, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(s.State())
	})
	mux.HandleFunc("GET "+jobPath, func(w http.ResponseWriter, r *http.Request) {
		if s.State().Leaving || !s.admit() {
			http.Error(w, "this gateway takes no more jobs", http.StatusServiceUnavailable)
			return
		}
		defer s.dismiss()
		if conn, err := websocket.Accept(w, r, nil); err == nil {
			s.serve(ctx, conn, r.RemoteAddr)
		}
	})
	return &http.Server{Handler: mux, ReadHeaderTimeout: silence, IdleTimeout: 10 * time.Second, MaxHeaderBytes: 8 << 10}
}

// Wait takes no more jobs, and returns once the others have ended.
func (s *Server) Wait() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.running.Wait()
}

func (s *Server) admit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.jobs >= MostJobs {
		return false
	}
	s.jobs++
	s.running.Add(1)
	return true
}

func (s *Server) dismiss() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs--
	s.running.Done()
}

func (s *Server) serve(ctx context.Context, conn *websocket.Conn, from string) {
	defer conn.CloseNow()
	conn.SetReadLimit(largestMessage)
	v := &visit{server: s, conn: conn, guest: s.Take(), reports: make(chan outgoing, mostUnsent), log: s.Log.With("for", from)}
	err := v.run(ctx)
	v.guest.Leave()
	switch {
	case errors.Is(err, transcode.ErrNoRoom):
		conn.Close(closeNoRoom, "no room")
	case errors.As(err, new(badJob)):
		v.log.Warn("another gateway's job was refused", "because", err)
		conn.Close(websocket.StatusPolicyViolation, err.Error())
	default:
		v.log.Info("another gateway's camera has gone")
	}
}
