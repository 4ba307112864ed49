package server

import (
	"context"
	"sync"

	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
)

// A cluster spills a hot camera on to other relays. A relay that is alone has only
// its other loops, so it spills on to those, and they pull the camera as a peer would.
// In a cluster they must not: a viewer and its standby would be in different planes.

// helping is how many of a camera's viewers one loop takes before it is the next one's turn.
const helping = 128

// audiences counts each camera's viewers on each loop.
type audiences struct {
	mu       sync.Mutex
	byCamera map[string][maxLoops]int32
}

func (a *audiences) count(r *resource, n int32) {
	if r.request.Role != session.Watch {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	counts := a.byCamera[r.request.Camera]
	if counts[r.carrier.index] += n; counts == [maxLoops]int32{} {
		delete(a.byCamera, r.request.Camera)
	} else {
		a.byCamera[r.request.Camera] = counts
	}
}

// next returns the loop with the fewest whole helpings of a camera, its own if it can be.
func (a *audiences) next(camera string, loops int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	counts, own := a.byCamera[camera], placement.Loop(camera, loops)
	best := own
	for i := range loops {
		if l := (own + i) % loops; counts[l]/helping < counts[best]/helping {
			best = l
		}
	}
	return best
}

// ownLoop returns the loop that a camera publishes to.
func (s *Server) ownLoop(camera string) *loop { return s.loops[placement.Loop(camera, len(s.loops))] }

// Lends implements relay.Siblings.
func (l *loop) Lends(camera string) bool {
	return !l.server.config.clustered() && l.server.ownLoop(camera) != l
}

// borrow carries an offer to the camera's own loop.
func (l *loop) borrow(ctx context.Context, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	_, answer, refusal := l.server.ownLoop(request.Camera).endpoint.AcceptLocal(ctx, request, offer)
	return transport.Answer{SDP: answer}, refusal
}
