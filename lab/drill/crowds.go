package drill

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

// clientsEach keeps a crowd under half of a slow core, with the fleet's mix of layers.
const clientsEach = 100

// Crowded returns how many of a scenario's cameras and viewers Options.Crowds puts in crowds.
func Crowded(s *scenario.Scenario) (clients int) {
	for i := range s.Cameras {
		if cameraFitsCrowd(s, i) {
			clients++
		}
	}
	for i := range s.Viewers {
		if viewerFitsCrowd(s, &s.Viewers[i]) {
			clients++
		}
	}
	return clients
}

func cameraFitsCrowd(s *scenario.Scenario, index int) bool {
	isIt := func(w scenario.Watch) bool { return w.Camera == index }
	decodes := func(v scenario.Viewer) bool { return v.InBrowser() && slices.ContainsFunc(v.Watches, isIt) }
	return fitsCrowd(s, &s.Cameras[index].Client) && !slices.ContainsFunc(s.Viewers, decodes)
}

func viewerFitsCrowd(s *scenario.Scenario, v *scenario.Viewer) bool {
	needsTunnel := v.InBrowser() || v.OverTCP() || len(v.Rebinds) > 0
	return !needsTunnel && fitsCrowd(s, &v.Client)
}

// fitsCrowd reports whether a crowd's loop can be all of a client's links: they are its alone, and hold no packet back.
func fitsCrowd(s *scenario.Scenario, c *scenario.Client) bool {
	for _, i := range c.Path {
		if s.Links[i].Shared || holdsPackets(&s.Links[i].Spec) {
			return false
		}
	}
	for _, z := range s.Zones {
		if slices.ContainsFunc(s.Legs(c.In, z.Name), func(leg scenario.Leg) bool { return leg.Edge != nil || holdsPackets(leg.Spec) }) {
			return false
		}
	}
	return true
}

func holdsPackets(spec *netem.Spec) bool {
	schedules := func(l netem.Lane) bool { return l.Queue.Kind == netem.CoDel || l.Queue.Kind == netem.FQCoDel }
	return schedules(spec.Lane) || schedules(spec.Reverse)
}

// crowds is the clients that share loops, and the offers that they have made.
type crowds struct {
	*drill
	joining []joiner
	calls   sync.Map // *call by its ticket
}

type joiner struct {
	at    time.Duration
	begin func(*crowd.Member) session.Machine
}

// takeCamera puts a camera in a crowd, and reports whether it could.
func (c *crowds) takeCamera(camera *camera) bool {
	fits := c.Crowds && cameraFitsCrowd(c.scenario, camera.index)
	if fits {
		c.joining = append(c.joining, joiner{0, func(m *crowd.Member) session.Machine { return c.beginCamera(m, camera) }})
	}
	return fits
}

// takeViewer is likewise for a viewer.
func (c *crowds) takeViewer(v *viewer) bool {
	fits := c.Crowds && len(v.spec.Watches) > 0 && viewerFitsCrowd(c.scenario, v.spec)
	if fits {
		c.joining = append(c.joining, joiner{v.spec.Watches[0].At, func(m *crowd.Member) session.Machine { return c.beginViewer(m, v) }})
	}
	return fits
}

// run plays all who were taken, until ctx ends.
func (c *crowds) run(ctx context.Context) {
	if len(c.joining) == 0 {
		return
	}
	all := make([]crowd.Crowd, min((len(c.joining)-1)/clientsEach+1, runtime.NumCPU()))
	for i, j := range c.joining {
		all[i%len(all)].Add(c.zero.Add(j.at), j.begin)
	}
	transport.Reserve(len(all))
	way := transport.Config{Signal: c.signal, Crowded: true}.WithSocketsFor(c.socket)
	var running sync.WaitGroup
	for i := range all {
		running.Go(func() { c.must(all[i].Run(ctx, way)) })
	}
	running.Wait()
}

// callOf finds the call that a request is for. A crowd's endpoint has one way to signal, so each request carries a ticket.
func (c *crowds) callOf(request session.Request) *call {
	found, _ := c.calls.Load(request.Viewing)
	return found.(*call)
}

func (c *crowds) signal(ctx context.Context, _ session.Address, request session.Request, offer string) (transport.Answer, *session.Refusal) {
	answer, refusal := c.callOf(request).signal(ctx, request, offer)
	if refusal != nil {
		c.calls.Delete(request.Viewing)
	}
	return answer, refusal
}

func (c *crowds) socket(request session.Request) (net.PacketConn, error) {
	defer c.calls.Delete(request.Viewing)
	return c.callOf(request).openSocket()
}
