package server

import (
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

// abortIfRevoked resets a request's connection if its token is revoked before done is called. Refusing the next write
// would not do: toward a slow reader that is minutes away, and the kernel holds megabytes.
func (s *Server) abortIfRevoked(r *http.Request, pass token.Pass) (done func()) {
	conn, ended := connOf(r), make(chan struct{})
	go func() {
		for tick := time.Tick(500 * time.Millisecond); conn != nil; {
			select {
			case <-ended:
				return
			case <-tick:
				if s.door.revoked.Load().Revokes(pass) {
					tcp.Abort(conn)
					return
				}
			}
		}
	}()
	return func() {
		if close(ended); conn != nil && s.door.revoked.Load().Revokes(pass) {
			tcp.Abort(conn)
		}
	}
}
