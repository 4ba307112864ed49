package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// These are gateways in virtual time. The crew, the link and its TLS are real. The network and ffmpeg are not.

const secret, otherSecret token.Secret = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "ZYXWVUTSRQPONMLKJIHGFEDCBA"

// cores is a machine's plan.
type cores struct {
	mu         sync.Mutex
	plan, used float64
}

func (c *cores) left() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.plan - c.used
}

// change takes one camera's, which may go so far beyond the plan.
func (c *cores) change(held *float64, to, beyond float64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if to > *held && c.used-*held+to > c.plan+beyond {
		return false
	}
	c.used, *held = c.used-*held+to, to
	return true
}

// helper is a gateway that only transcodes. It is its own net.Listener.
type helper struct {
	cores
	standbys          cores // of those, with no plan
	address, id, zone string
	delay             atomic.Int64 // each way
	life              context.Context
	kill              context.CancelFunc
	calls             chan net.Conn
	jobs              atomic.Int32
	leaving           atomic.Bool
	cutOff, hung      atomic.Bool // its network; its ffmpeg
	// transcoder, if set, stands in for the model.
	transcoder transcode.Transcoder
}

func (h *helper) Accept() (net.Conn, error) {
	select {
	case conn := <-h.calls:
		return conn, nil
	case <-h.life.Done():
		return nil, net.ErrClosed
	}
}

func (h *helper) Close() error   { return nil }
func (h *helper) Addr() net.Addr { return &net.TCPAddr{} }

// carry passes bytes on, late, and only while the helper is not cut off.
func (h *helper) carry(from, to net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	queue := make(chan packet, 4096)
	context.AfterFunc(h.life, func() { from.Close(); to.Close() })
	go func() {
		defer close(queue)
		for buffer := make([]byte, 16<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			queue <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(time.Duration(h.delay.Load()))}
		}
	}()
	defer to.Close()
	for p := range queue {
		time.Sleep(time.Until(p.due))
		waitWhile(h.life, &h.cutOff)
		to.Write(p.data)
	}
	waitWhile(h.life, &h.cutOff)
}

func waitWhile(ctx context.Context, so *atomic.Bool) {
	for so.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// zone is one gateway that has pilots, and its helpers, which all have one name.
type zone struct {
	*testing.T
	life    context.Context
	running sync.WaitGroup
	log     *slog.Logger
	home    cores
	peers   *Peers
	moves   sync.Map // of the reasons
	// atHome, if set, stands in for the model there.
	atHome transcode.Transcoder

	mu      sync.Mutex
	helpers map[string]*helper
	started int
	shedAt  time.Time
}

func newZone(t *testing.T, plan float64, secrets ...token.Secret) *zone {
	life, end := context.WithCancel(context.Background())
	z := &zone{T: t, life: life, log: testkit.Logger(t), home: cores{plan: plan}, helpers: map[string]*helper{}}
	z.peers = &Peers{
		Names: []string{"gateways:7935"}, ID: func() string { return "home" }, Zone: "eu/a", Trust: testkit.Must(NewTrust(secrets)),
		Log: z.log, Dial: z.dial, LookUp: z.lookUp,
	}
	z.running.Go(func() { z.peers.Run(life) })
	t.Cleanup(func() {
		end()
		z.running.Wait()
		time.Sleep(time.Minute) // for the network to empty
	})
	return z
}

func (z *zone) lookUp(context.Context, string) (hosts []string, _ error) {
	z.mu.Lock()
	defer z.mu.Unlock()
	for address := range z.helpers {
		host, _, _ := net.SplitHostPort(address)
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func (z *zone) dial(_ context.Context, _, address string) (net.Conn, error) {
	z.mu.Lock()
	h := z.helpers[address]
	z.mu.Unlock()
	ours, near := net.Pipe()
	far, theirs := net.Pipe()
	select {
	case h.calls <- theirs:
	case <-h.life.Done():
		return nil, errors.New("connection refused")
	}
	go h.carry(near, far)
	go h.carry(far, near)
	return ours, nil
}

// add starts the nth helper, in place of any that had its address.
func (z *zone) add(nth int, set func(*helper), secrets ...token.Secret) *helper {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.started++
	h := &helper{address: fmt.Sprintf("helper-%d:7935", nth), id: fmt.Sprint(z.started), zone: "eu/a", cores: cores{plan: 8}, calls: make(chan net.Conn)}
	h.life, h.kill = context.WithCancel(z.life)
	set(h)
	z.helpers[h.address] = h
	server := &Server{Log: z.log.With("helper", nth), Take: h.take, State: func() State {
		return State{ID: h.id, Zone: h.zone, Room: h.left() - h.standbys.left(), Spare: h.left(), Leaving: h.leaving.Load()}
	}}
	web := server.HTTP(h.life)
	web.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	z.running.Go(func() {
		web.Serve(testkit.Must(NewTrust(secrets)).Listen(h))
		web.Close()
		server.Wait()
	})
	return h
}

func (h *helper) take() Guest {
	var held, standing float64
	var standby atomic.Bool
	reserve := func(to float64) bool {
		if standby.Load() {
			return h.change(&held, to, 0) && h.standbys.change(&standing, to, h.plan)
		}
		h.standbys.change(&standing, 0, 0)
		return h.change(&held, to, -h.standbys.left())
	}
	h.jobs.Add(1)
	g := Guest{Transcoder: h.transcoder, Standby: standby.Store, Strained: func(bool) {}, Leave: func() { h.jobs.Add(-1) }}
	if g.Transcoder == nil {
		g.Transcoder = model{reserve, &h.hung}
	}
	return g
}

// pool is one camera's.
type pool struct {
	*Peers
	zone *zone
	held float64 // under the lock of the zone's cores
}

func (p *pool) reserve(to float64) bool  { return p.zone.home.change(&p.held, to, 0) }
func (p *pool) Overdraw(to float64) bool { return p.zone.home.change(&p.held, to, 8) }
func (p *pool) Spare(to float64) bool    { return p.Home(to) }

func (p *pool) Home(to float64) bool {
	home := &p.zone.home
	home.mu.Lock()
	defer home.mu.Unlock()
	return home.used-p.held+to <= home.plan
}

func (p *pool) MayShed() bool {
	z := p.zone
	z.mu.Lock()
	defer z.mu.Unlock()
	may := time.Since(z.shedAt) > 2*time.Second
	if may {
		z.shedAt = time.Now()
	}
	return may
}

func (p *pool) Moved(why transcode.Reason) { p.zone.moves.Store(why, true) }
