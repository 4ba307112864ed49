package server

import (
	"net/http"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// mostAsked bounds what an offer that is refused anyway can cost a loop.
const mostAsked = 8

// makeWay ends a session of no use that holds the last place of next's token, and reports whether there was one.
// That is one whose client has died, or an offer that UDP does not carry and a WebSocket is to replace.
func (s *Server) makeWay(r *http.Request, next *resource) bool {
	why := session.Refusal{Reason: session.Unreachable, Detail: "its token needed the place for a newer session"}
	for _, old := range s.sessions.like(next) {
		if s.endpoint.EndIfIdle(r.Context(), old.id, feed.MaxLease, r.Method == http.MethodGet, why) {
			return true
		}
	}
	return false
}

// like returns some sessions with the same token, camera and role. All are steered, since a plain client may be quiet and well.
func (ss *sessions) like(next *resource) (alike []resource) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, r := range ss.byID {
		if r.holder == next.holder && r.request.Steered && r.request.Camera == next.request.Camera && r.request.Role == next.request.Role {
			if alike = append(alike, *r); len(alike) == mostAsked {
				break
			}
		}
	}
	return alike
}
