package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/camera/transcode/link"
)

const (
	// mostLinks bounds the connections to --transcode-listen, so that strangers cannot take the pilots' descriptors.
	mostLinks = 4 * link.MostJobs
	// shedEvery is how often a gateway that is beyond its plan sends a camera away. It has by then the last one's cores back.
	shedEvery = 2 * time.Second
	// A gateway that has denied a layer keeps no standby for so long.
	crampedFor = 30 * time.Second
)

// Transcoding says how a gateway shares that with the others of its zone. The zero Transcoding shares nothing.
type Transcoding struct {
	Listen string   // where it takes their cameras
	Peers  []string // where it may send its own
	Zone   string
}

func (t Transcoding) check() error {
	if err := link.CheckNames(t.Peers); err != nil {
		return fmt.Errorf("--transcode-peers: %w", err)
	}
	if t.Listen == "" {
		return nil
	}
	for _, codec := range []client.Codec{client.H264, client.VP8} {
		if err := encode.CheckFFmpeg(codec); err != nil {
			return errors.New("--transcode-listen needs an ffmpeg with both libx264 and libvpx, since other gateways may ask for either")
		}
	}
	return nil
}

// guest is another gateway's camera that is transcoded here.
type guest struct {
	cores    float64 // under the gateway's lock
	strained atomic.Bool
	standby  atomic.Bool // so its cores are not counted in the gateway's room, and it leaves once others have them
}

// shareTranscoding comes before any pilot.
func (g *Gateway) shareTranscoding() error {
	t := g.config.Transcoding
	trust, err := link.NewTrust(g.config.Secrets)
	if err != nil {
		return err
	}
	if len(t.Peers) > 0 {
		g.helpers = &link.Peers{Names: t.Peers, ID: g.id, Zone: t.Zone, Trust: trust, Log: g.log}
		g.running.Go(func() { g.helpers.Run(g.life) })
	}
	if t.Listen == "" {
		return nil
	}
	listener, err := g.siblings.group.TCP(t.Listen, &g.requests)
	if err != nil {
		return fmt.Errorf("--transcode-listen: %w", err)
	}
	g.Addrs.Transcode = listener.Addr().String()
	server := &link.Server{State: g.linkState, Take: g.takeGuest, Hardware: g.config.Camera.Source.Hardware, Log: g.log}
	g.serveHTTP(trust.Listen(netutil.LimitListener(listener, mostLinks)), server.HTTP(g.life))
	g.running.Go(func() {
		<-g.life.Done()
		server.Wait()
	})
	return nil
}

// id is the same at all the gateway's processes.
func (g *Gateway) id() string {
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte("id "+g.siblings.group.Secret())))
}

func (g *Gateway) linkState() link.State {
	state := link.State{ID: g.id(), Zone: g.config.Transcoding.Zone}
	g.mu.Lock()
	defer g.mu.Unlock()
	state.Room, state.Leaving = g.roomBeside(time.Now(), nil).left(), g.drain.phase != serving
	state.Spare = state.Room - g.standingBy()
	return state
}

// standingBy returns the cores of the guests who only do that. The lock is held.
func (g *Gateway) standingBy() (cores float64) {
	for visitor := range g.guests {
		if visitor.standby.Load() {
			cores += visitor.cores
		}
	}
	return cores
}

func (g *Gateway) takeGuest() link.Guest {
	visitor := new(guest)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.guests[visitor] = struct{}{}
	reserve := func(cores float64) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		left := g.roomBeside(time.Now(), nil).left()
		if visitor.standby.Load() {
			left -= g.standingBy()
		}
		if cores > visitor.cores && cores-visitor.cores > left {
			return false
		}
		visitor.cores = cores
		return true
	}
	leave := func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.guests, visitor)
		g.changed()
	}
	return link.Guest{Transcoder: transcode.Local{Reserve: reserve}, Standby: visitor.standby.Store, Strained: visitor.strained.Store, Leave: leave}
}

// shared counts this process's cameras that are at a helper, and its guests.
func (g *Gateway) shared() (sent, taken int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.pilots {
		if p.camera.Crew.Away() {
			sent++
		}
	}
	return sent, len(g.guests)
}

// pool implements transcode.Pool for one pilot.
type pool struct {
	*link.Peers
	pilot *pilot
}

func (p pool) Home(cores float64) bool {
	g := p.pilot.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.roomBeside(time.Now(), p.pilot)
	return r.holds(r.resting+r.decoding-p.pilot.cores+cores) == nil
}

func (p pool) Spare(cores float64) bool {
	g := p.pilot.gateway
	g.mu.Lock()
	cramped := time.Since(g.deniedAt) < crampedFor
	g.mu.Unlock()
	return !cramped && p.Home(cores)
}

// Overdraw may take all that the machine has, since the camera's viewers would otherwise lose their picture.
func (p pool) Overdraw(cores float64) bool {
	g := p.pilot.gateway
	g.mu.Lock()
	r := g.room()
	fits := r.resting+r.decoding-p.pilot.cores+cores <= max(r.cores, float64(runtime.GOMAXPROCS(0)))
	if fits {
		p.pilot.hold(cores)
	}
	g.mu.Unlock()
	return fits || p.pilot.reserve(cores)
}

func (p pool) MayShed() bool { return p.pilot.gateway.shedding.Allow() }

func (p pool) Moved(why transcode.Reason) {
	p.pilot.gateway.counters.moves.WithLabelValues(string(why)).Inc()
}
