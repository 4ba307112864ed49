package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

// edge is the link that a zone is behind.
type edge struct {
	in, out *link // shared by the cameras that are watched across it
	direct  *link // in, shared by the viewers: while no relay is there to make copies
	bare    bool  // it never has a relay
}

func newEdge(inward scenario.Link, bare bool, end time.Duration) *edge {
	inward.Shared = true
	outward := inward
	outward.Spec = netem.Spec{Lane: inward.Spec.Reverse, Delay: inward.Spec.ReverseDelay(), Outages: inward.Spec.Outages}
	for _, r := range inward.Spec.Routes {
		outward.Spec.Routes = append(outward.Spec.Routes, netem.Route{At: r.At, Delay: r.ReverseDelay})
	}
	return &edge{newLink(&inward, end), newLink(&outward, end), newLink(&inward, end), bare}
}

// withDirect keeps the routes into the edge to the time in which it has a relay,
// and gives each a twin for the rest.
func (e *edge) withDirect(routes []*route, served Times) []*route {
	for _, r := range routes {
		if last := len(r.trunk) - 1; last >= 0 && r.trunk[last] == e.in {
			routes = append(routes, &route{trunk: r.trunk[:last], onward: slices.Concat(r.onward, path{e.direct}), open: r.open.less(served)})
			r.open = r.open.and(served)
		}
	}
	return routes
}

// shareEdges divides each edge's link among those who need it.
func (a *atlas) shareEdges(viewers []*viewer) {
	for zone, e := range a.edges {
		served, in, out := a.served[zone], map[*camera]Times{}, map[*camera]Times{}
		for _, v := range viewers {
			for _, w := range v.watches {
				copied, uncopied := served.within(w.From, w.To), Times{w.Span}.less(served)
				if v.In == zone {
					e.direct.need(v.paths[0], uncopied, Unlimited)
				}
				switch {
				case w.camera.In == zone && v.In == zone:
					out[w.camera] = append(out[w.camera], uncopied...)
				case w.camera.In == zone:
					out[w.camera] = append(out[w.camera], w.Span)
				case v.In == zone:
					in[w.camera] = append(in[w.camera], copied...)
				}
			}
			if v.In == zone && e.bare && len(v.watches) > 0 {
				v.behind, e.direct.viewers = e.direct, append(e.direct.viewers, v)
			}
		}
		for l, watched := range map[*link]map[*camera]Times{e.in: in, e.out: out, e.direct: nil} {
			for c, times := range watched {
				l.need(c.paths[0], union(times), c.ladder.uplinkFor(len(c.ladder)-1))
			}
			divide([]*link{l}, a.Duration)
		}
	}
}

// need claims up to a rate of the link, for a client whose own links are these.
func (l *link) need(own path, during Times, most units.Bitrate) {
	for _, span := range during {
		l.claims = append(l.claims, &claim{path: slices.Concat(own, path{l}), present: span, most: most})
	}
}
