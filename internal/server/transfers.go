package server

import (
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

// longestDrain is how long an answer that is all in the kernel may make no progress.
const longestDrain = 2 * time.Minute

// abortIfRevoked resets a request's connection if its token is revoked, or otherwise lapses, before its answer has left. Refusing the
// next write would not do: toward a slow reader that is minutes away, and the kernel holds megabytes. So done waits for those too.
func (s *Server) abortIfRevoked(r *http.Request, pass token.Pass) (done func()) {
	conn, ended := connOf(r), make(chan struct{})
	if conn == nil {
		return func() {}
	}
	before := tcp.Written(conn)
	begun := func() bool { return tcp.Written(conn) > before } // until then the client is left to get a status
	// A token may be that of an upload, which no status would stop.
	revoked := func() bool { return s.door.revoked.Load().Revokes(pass) && (pass.Link == nil || begun()) }
	go func() {
		for tick := time.Tick(500 * time.Millisecond); ; {
			select {
			case <-ended:
				return
			case now := <-tick:
				if revoked() || begun() && s.door.lapsed(pass, now) != nil {
					tcp.Abort(conn)
					return
				}
			}
		}
	}()
	return func() {
		defer close(ended)
		left, movedAt := tcp.Unsent(conn), time.Now()
		for left > 0 && r.Context().Err() == nil && time.Since(movedAt) < longestDrain {
			time.Sleep(10 * time.Millisecond)
			if now := tcp.Unsent(conn); now != left {
				left, movedAt = now, time.Now()
			}
		}
		if revoked() || time.Since(movedAt) >= longestDrain {
			tcp.Abort(conn)
		}
	}
}
