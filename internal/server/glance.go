package server

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// glance is a question to the relay's loops that is asked only so often, however
// many want the answer. A loop's time is for video.
type glance[T any] struct {
	question func(*relay.Relay, units.Instant) T
	combine  func([]T) T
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
		answers, err := ask(ctx, s, g.question)
		g.at, g.answer, g.err = time.Now(), g.combine(answers), err
	}
	return g.answer, g.err
}

func isReady(r *relay.Relay, _ units.Instant) bool { return r.Ready() }

func allPeers(r *relay.Relay, _ units.Instant) []session.Address { return r.Peers() }

func unionOf(each [][]session.Address) []session.Address { return union(nil, slices.Concat(each...)) }

// health passes if every loop answers, and if need be says that it is ready.
func (s *Server) health(needsReady bool) handler {
	return func(w http.ResponseWriter, _ *http.Request) *problem {
		switch ready, err := s.ready.take(s); {
		case err != nil:
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay is stuck, or has stopped"})
		case needsReady && s.door.shut():
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay has no keys, and admits nobody"})
		case needsReady && !ready:
			reply(w, http.StatusServiceUnavailable, whip.Problem{Error: "the relay is starting or draining"})
		default:
			reply(w, http.StatusOK, struct{}{})
		}
		return nil // a probe that fails is no refusal
	}
}

// wholeOutlook makes one of those of the loops.
func wholeOutlook(loops []relay.Outlook) (w relay.Outlook) {
	var parts []relay.Catalogue
	for _, l := range loops {
		parts, w.Isolated = append(parts, l.Catalogue), w.Isolated || l.Isolated
		w.Unwatched, w.Census = union(w.Unwatched, l.Unwatched), w.Census.Plus(l.Census)
		w.Relays, w.Heirs = union(w.Relays, l.Relays), union(w.Heirs, l.Heirs)
		w.Astray, w.Doubted, w.Unreached = union(w.Astray, l.Astray), union(w.Doubted, l.Doubted), union(w.Unreached, l.Unreached)
	}
	w.Catalogue = relay.Combine(parts)
	return w
}

// cameras lists what a token may watch. A fleet's whole list would crowd the
// video off a thin link, so a page asks for the first few that match a search,
// and by name for those that it is showing.
func (s *Server) cameras(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := s.door.check(r)
	if no != nil {
		return no
	}
	asked := time.Now()
	outlook, err := s.outlook.take(s)
	if err != nil {
		return refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped; ask another")
	}
	outlook = s.withoutBus(outlook)
	query := r.URL.Query()
	find, found := strings.ToLower(query.Get("find")), 0
	limit, noLimit := strconv.Atoi(query.Get("limit"))
	listings := outlook.List(func(name string) bool {
		if (noLimit != nil || found < limit) && strings.Contains(strings.ToLower(name), find) && pass.MayWatch(name) {
			found++
			return true
		}
		return slices.Contains(query["also"], name) && pass.MayWatch(name)
	})
	if s.config.nameless() {
		for i := range listings {
			listings[i].Relays = []session.Address{calledAs(r)}
		}
	}
	answer := map[string]any{
		"cameras": listings, "complete": outlook.Census.Complete(), "age_ms": (outlook.Census.Age + s.outlook.goodFor + time.Since(asked)).Milliseconds(),
	}
	unreached := s.strangers.without(union(slices.Clone(outlook.Unreached), outlook.Census.Unaccounted))
	unnamed := func(member session.Address) bool { return !slices.Contains(unreached, member) }
	if outlook.Census.Partial || slices.ContainsFunc(outlook.Census.Unaccounted, unnamed) {
		answer["knows_all"] = false
	}
	if removed := outlook.Census.Removed; removed > 0 {
		answer["removed"] = removed
	}
	if len(pass.Watch) == 0 {
		answer["may_watch"] = false
	}
	if len(unreached) > 0 {
		answer["unreached"] = unreached
	}
	reply(w, http.StatusOK, s.withPlainHTTP(answer))
	return nil
}

// relays lists the cluster's relays to whoever has a token. Those that are gone are among them, since they may be back.
func (s *Server) relays(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := s.door.check(r); no != nil {
		return no
	}
	outlook, err := s.outlook.take(s)
	if err != nil {
		return refuse(http.StatusServiceUnavailable, "the relay is stuck, or has stopped; ask another")
	}
	if s.config.nameless() {
		outlook.Relays = []session.Address{calledAs(r)}
	}
	reply(w, http.StatusOK, s.withPlainHTTP(map[string]any{"relays": outlook.Relays}))
	return nil
}

// calledAs returns the address at which a client found this relay.
func calledAs(r *http.Request) session.Address {
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return session.Address("https://" + r.Host)
	}
	return session.Address("http://" + r.Host)
}
