package server

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// glance is a question to the relay that is asked only so often, however
// many want the answer. A loop's time is for video.
type glance[T any] struct {
	prepare  func(*cluster.Node, units.Instant) *cluster.Round // if set, what it first asks its peers
	question func(*relay.Relay, units.Instant) T
	goodFor  time.Duration

	mu     sync.Mutex
	at     time.Time
	answer T
	err    error
}

// loopPatience is how long a loop may take to answer before it counts as stuck.
const loopPatience = 2 * time.Second

func (g *glance[T]) take(s *Server) (T, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.at) >= g.goodFor {
		ctx, cancel := context.WithTimeout(s.life, loopPatience)
		defer cancel()
		if g.prepare != nil {
			s.await(ctx, func(now units.Instant) *cluster.Round { return g.prepare(s.relay.Cluster(), now) })
			ctx, cancel = context.WithTimeout(s.life, loopPatience)
			defer cancel()
		}
		g.answer, g.err = ask(ctx, s, func(r *relay.Relay, now units.Instant) T {
			g.at = time.Now() // and no later, or a pause would make the answer seem fresh
			return g.question(r, now)
		})
		for _, e := range s.endpoint.Loops()[1:] { // one may be stuck outside its machine
			g.err = cmp.Or(g.err, e.Visit(ctx, func(units.Instant) {}))
		}
		if g.err != nil {
			g.at = time.Now()
		}
	}
	return g.answer, g.err
}

// health passes if no loop is stuck, and if need be the relay says that it is ready.
func (s *Server) health(needsReady bool) handler {
	return func(w http.ResponseWriter, _ *http.Request) *problem {
		switch state, err := s.ready.take(s); {
		case err != nil:
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay is stuck, or has stopped"})
		case needsReady && s.certificates.Lacking(time.Now()):
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay has no valid certificate; its log says why"})
		case needsReady && s.door.behind.Load():
			reply(w, catchingUp.status, catchingUp.Problem)
		case needsReady && s.door.shut():
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay has no keys, and admits nobody"})
		case needsReady && state.impaired != "":
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay is impaired: " + state.impaired.Explain()})
		case needsReady && (!state.ready || !s.takenBack.Load()):
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay is starting or draining"})
		default:
			reply(w, http.StatusOK, struct{}{})
		}
		return nil // a probe that fails is no refusal
	}
}
