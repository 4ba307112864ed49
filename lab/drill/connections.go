package drill

import (
	"path"
	"strings"
	"sync/atomic"

	"github.com/steadycast/steadycast/lab/record"
)

// socketSession is a session on one or more WebSockets, as an onlooker knows it.
type socketSession struct {
	id     uint64
	camera int
	uses   atomic.Int64
	used   [record.MaxConnections]atomic.Int64 // what uses was when each connection was last seen
}

func (s *socketSession) use(connection int) { s.used[connection].Store(s.uses.Add(1)) }

// connectionOf returns the session of a WebSocket that has just been opened, and its number there. A subflow is of the viewer's
// newest session with that relay, and takes the number that has been silent for longest.
func (v *viewer) connectionOf(relay int, target string) (s *socketSession, connection int) {
	if newest, ok := v.sockets.Load(relay); ok && strings.HasPrefix(target, "/session/") {
		s, connection = newest.(*socketSession), 1
		for n := connection; n < len(s.used); n++ {
			if s.used[n].Load() < s.used[connection].Load() {
				connection = n
			}
		}
		s.use(connection)
		return s, connection
	}
	name, _, _ := strings.Cut(path.Base(target), "?")
	s = &socketSession{id: v.sessions.Add(1), camera: v.cameraNamed(name)}
	v.sockets.Store(relay, s)
	return s, 0
}
