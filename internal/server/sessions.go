package server

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// resource is a session as HTTP knows it.
type resource struct {
	id      session.ID
	key     string // the secret in its URL
	request session.Request
	pass    token.Pass
	// opener is the pass that a publisher began with, if it has since shown one of another name or rank. It keeps the first's.
	opener  token.Pass
	holder  string // whose count of sessions it is in
	viewing string // a viewer's own name for all its sessions
	began   time.Time
	// carried is closed once a session on a WebSocket has been given its connection, or has failed to be. It is nil for others.
	carried chan struct{}
}

// sessions is the relay's resources. The loops take its lock, so nothing slow
// happens under it.
type sessions struct {
	mu    sync.Mutex
	byID  map[session.ID]*resource
	byKey map[string]*resource
	held  map[string]int // by holder, offers being answered included
	gone  []resource     // since the last sweep
	// over has the sessions that ended lately. One may end between the loop's
	// yes and the handler's add, and most end by DTLS just before their DELETE.
	over map[session.ID]ending
}

type ending struct {
	at  time.Time
	key string // still in byKey; empty if the session was never added
}

func newSessions() *sessions {
	return &sessions{
		byID: map[session.ID]*resource{}, byKey: map[string]*resource{},
		held: map[string]int{}, over: map[session.ID]ending{},
	}
}

// reserve counts one more session for a holder, unless it is at its limit.
// Either add or release follows.
func (ss *sessions) reserve(holder string, limit int) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.count(holder, limit)
}

func (ss *sessions) count(holder string, limit int) bool {
	if limit > 0 && ss.held[holder] >= limit {
		return false
	}
	ss.held[holder]++
	return true
}

func (ss *sessions) release(holder string) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.uncount(holder)
}

func (ss *sessions) uncount(holder string) {
	if ss.held[holder]--; ss.held[holder] == 0 {
		delete(ss.held, holder)
	}
}

// add lists a session, and returns its key.
func (ss *sessions) add(r resource) string {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if _, over := ss.over[r.id]; over {
		ss.uncount(r.holder)
	} else {
		ss.byID[r.id], ss.byKey[r.key] = &r, &r
	}
	return r.key
}

// ended is called on the loop for every session that ends.
func (ss *sessions) ended(id session.ID) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	r := ss.byID[id]
	if r == nil {
		ss.over[id] = ending{at: time.Now()}
		return
	}
	delete(ss.byID, id)
	ss.over[id] = ending{time.Now(), r.key}
	ss.uncount(r.holder)
	ss.gone = append(ss.gone, *r)
}

// find returns a session that has not ended.
func (ss *sessions) find(key string) (resource, bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if r := ss.byKey[key]; r != nil && ss.byID[r.id] != nil {
		return *r, true
	}
	return resource{}, false
}

// take uses up the key of a session that is open, or has only just ended.
func (ss *sessions) take(key string) (resource, bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	r := ss.byKey[key]
	if r == nil {
		return resource{}, false
	}
	delete(ss.byKey, key)
	return *r, true
}

// names returns whom a session's token was made for, and its client's name for all its sessions.
func (ss *sessions) names(id session.ID) (name, viewing string) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if r := ss.byID[id]; r != nil {
		return r.pass.Subject, r.viewing
	}
	return "", ""
}

// renew gives a session another pass, and moves it to that holder's count. It
// reports false, and changes nothing, if the holder is at its limit.
func (ss *sessions) renew(key string, pass token.Pass, holder string) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	r := ss.byKey[key]
	if r == nil || ss.byID[r.id] == nil {
		return true // it has ended, and is counted no more
	}
	if holder != r.holder {
		if !ss.count(holder, pass.Sessions) {
			return false
		}
		ss.uncount(r.holder)
	}
	if r.request.Role == session.Publish && r.opener.ID == "" && (pass.Subject != r.pass.Subject || pass.Rank != r.pass.Rank) {
		r.opener = r.pass
	}
	r.pass, r.holder = pass, holder
	return true
}

// sweep returns the sessions whose passes have lapsed, and those that have ended since the last sweep.
func (ss *sessions) sweep(now time.Time, hasLapsed func(token.Pass) bool) (lapsed, gone []resource) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for id, e := range ss.over {
		if now.Sub(e.at) > requestLimit {
			delete(ss.over, id)
			delete(ss.byKey, e.key)
		}
	}
	for _, r := range ss.byID {
		if hasLapsed(r.pass) {
			lapsed = append(lapsed, *r)
		}
	}
	gone, ss.gone = ss.gone, nil
	return lapsed, gone
}

// openedBy returns the sessions with an opener that matches.
func (ss *sessions) openedBy(matches func(token.Pass) bool) (found []resource) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, r := range ss.byID {
		if r.opener.ID != "" && matches(r.opener) {
			found = append(found, *r)
		}
	}
	return found
}

// pullingSince returns when an edge's oldest pull of a camera began, perhaps with a token that it has since renewed. With none, that is now.
func (ss *sessions) pullingSince(edge token.Pass, camera string, now time.Time) time.Time {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	since := now
	for _, r := range ss.byID {
		pulls := r.request.Role == session.Pull && r.request.Camera == camera
		if pulls && r.pass.Edge == edge.Edge && r.began.Before(since) {
			since = r.began
		}
	}
	return since
}

// expire ends the sessions whose tokens have lapsed.
func (s *Server) expire(now time.Time) {
	s.expireSubflows(now)
	lapsed, gone := s.sessions.sweep(now, func(pass token.Pass) bool { return s.door.lapsed(pass, now) != nil })
	if list := s.door.revoked.Load(); !s.door.revokedMarks.Load().AreOf(list) {
		s.door.revokedMarks.Store(list.Marks(s.config.secrets()))
	}
	for _, r := range gone {
		s.log.Info("session ended", r.attrs("lasted", now.Sub(r.began).Round(time.Second))...)
	}
	for _, r := range s.sessions.openedBy(s.door.revoked.Load().Revokes) {
		const why = "the token that gave it its name and rank has been revoked"
		s.log.Info("ending a session", r.attrs("why", why)...)
		s.end(r, session.Refusal{Reason: session.Ended, Detail: why}) // it may dial again, as who it is now
	}
	for _, r := range lapsed {
		if err := s.door.lapsed(r.pass, now); err != nil {
			s.log.Info("ending a session", r.attrs("why", err)...)
			reason := session.Denied
			if statusOf(err) == http.StatusServiceUnavailable { // it may be let in elsewhere, or later
				reason = session.Ended
			}
			s.end(r, session.Refusal{Reason: reason, Detail: err.Error()})
		}
	}
}

// keepPulling renews this relay's sessions with the others, which end with their
// credentials. Those last for many rounds, so one that fails needs no retry.
func (s *Server) keepPulling() {
	const longestRound = 4 * time.Minute // so that one slow relay cannot make the sessions with the others lapse
	tick := time.NewTicker(cmp.Or(s.config.Lab.RenewEvery, time.Minute))
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			round, cancel := context.WithTimeout(s.life, longestRound)
			for _, no := range []*session.Refusal{s.pullOffers.byMesh.Renew(round), s.peers.Renew(round)} {
				if no != nil && no.Reason == session.Denied {
					s.log.Warn("another relay refused to renew a session", "why", no.Detail)
				}
			}
			cancel()
		case <-s.life.Done():
			return
		}
	}
}

func (s *Server) end(r resource, why session.Refusal) {
	s.endpoint.End(s.life, r.id, why)
}

// attrs is all that a log may say of a session: neither its key nor its token.
func (r resource) attrs(more ...any) []any {
	if r.pass.ID != "" {
		more = append(more, "token_id", r.pass.ID)
	}
	return append([]any{"session", r.id, "role", verb(r.request.Role), "camera", r.request.Camera, "name", r.pass.Subject}, more...)
}
