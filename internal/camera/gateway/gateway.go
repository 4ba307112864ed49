// Package gateway takes the streams of many pilots on one RTMP port and one SRT port, and publishes each as the camera that
// its key names. Gateways share a secret and no state, so any of them takes any key. journal/the-gateway.md has the design.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Config is a gateway's settings.
type Config struct {
	RTMP, SRT, Admin string // where to listen; empty for nowhere
	TLSCert, TLSKey  string // files
	Secrets          []token.Secret
	Cores            float64
	PassThrough      bool
	// Camera is what every camera's settings are made from.
	Camera camera.Config
	// Revoked, if set, returns what the gateway knew when it last ran, as far as its disk has told it yet.
	Revoked func() *revocation.List
	// Revocations gives take the cluster's list once a relay answers, and at each change, until ctx ends.
	// Until then pilots are recorded, since that cannot be done later, but not published.
	Revocations func(ctx context.Context, take func(*revocation.List))
	// Publish says how a camera is to reach the relays, and may add to its settings.
	Publish func(name, keyID string, c *camera.Camera) *camera.Publication
}

// Gateway is one that is listening.
type Gateway struct {
	// Addrs are where.
	Addrs struct{ RTMP, SRT, Admin string }

	config       Config
	log          *slog.Logger
	life         context.Context
	end          context.CancelCauseFunc
	open         context.Context // to new calls
	shut         context.CancelFunc
	intake       source.Intake
	running      sync.WaitGroup
	door         door
	caughtUp     chan struct{} // closed once a relay has said what is revoked
	certificate  atomic.Pointer[tls.Certificate]
	counters     counters
	proofreading *verify.Allowance
	logRation    *rate.Limiter // for refusals, which strangers can cause

	mu      sync.Mutex
	pilots  map[string]*pilot // by camera
	redials map[string]*redial
}

// Start opens a gateway's ports.
func Start(c Config) (*Gateway, error) {
	g := &Gateway{
		config: c, log: c.Camera.Log, door: door{secrets: c.Secrets},
		counters: newCounters(), logRation: rate.NewLimiter(5, 100), proofreading: verify.NewAllowance(c.Cores * (1 - usable) / 2),
	}
	if err := errors.Join(c.check(), g.readFiles()); err != nil {
		return nil, err
	}
	g.pilots, g.redials = map[string]*pilot{}, map[string]*redial{}
	g.life, g.end = context.WithCancelCause(context.Background())
	g.open, g.shut = context.WithCancel(g.life)
	g.followRevocations()
	if err := errors.Join(g.serveRTMP(), g.serveSRT(), g.serveAdmin()); err != nil {
		g.Close()
		return nil, err
	}
	go g.watchFiles() // nothing can interrupt a mount that hangs, so Close does not wait for it
	return g, nil
}

func (g *Gateway) followRevocations() {
	g.caughtUp = make(chan struct{})
	g.door.saved = g.config.Revoked
	heard := sync.OnceFunc(func() { close(g.caughtUp) })
	g.running.Go(func() {
		g.config.Revocations(g.life, func(list *revocation.List) {
			g.door.revoked.Store(list)
			heard()
		})
	})
}

func (c Config) check() error {
	switch {
	case c.RTMP == "" && c.SRT == "":
		return errors.New("a gateway needs --rtmp or --srt")
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("give both --tls-cert and --tls-key, or neither")
	case c.Camera.Source.Delay < 0:
		return errors.New("--source-delay is how old pictures are when they are sent, so it cannot be negative")
	case !(c.Cores > 0):
		return errors.New("--cores must be more than 0")
	case c.PassThrough && (c.Camera.Codec != client.H264 || len(c.Camera.Ladder) == 1):
		return errors.New("--pass-through needs --codec h264, and two or three --layers")
	case len(c.Secrets) == 0:
		return checkSecret("")
	}
	for _, secret := range c.Secrets {
		if err := checkSecret(secret); err != nil {
			return err
		}
	}
	return encode.CheckFFmpeg(c.Camera.Codec)
}

var errClosed = errors.New("the gateway is stopping")

// Proofreading returns the time that the gateway has for reading recorded pictures to their ends.
func (g *Gateway) Proofreading() *verify.Allowance { return g.proofreading }

// Finish takes no more calls, and returns once the recorders have all that has reached this machine.
func (g *Gateway) Finish() error {
	g.shut()
	return g.intake.Finish()
}

// Close hangs up on every pilot.
func (g *Gateway) Close() {
	g.end(errClosed)
	g.running.Wait()
}

// Wait returns nil once ctx has ended, or why a port has failed.
func (g *Gateway) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-g.life.Done():
		return context.Cause(g.life)
	}
}

func (g *Gateway) serveRTMP() error {
	if g.config.RTMP == "" {
		return nil
	}
	listener, err := net.Listen("tcp", g.config.RTMP)
	if err != nil {
		return fmt.Errorf("--rtmp: %w", err)
	}
	var secure *tls.Config
	if g.config.TLSCert != "" {
		secure = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.certificate.Load(), nil }}
	}
	g.Addrs.RTMP = listener.Addr().String()
	g.running.Go(func() { ingest.ServeRTMP(g.open, listener, secure, g.malformed, g.take) })
	return nil
}

func (g *Gateway) serveSRT() error {
	if g.config.SRT == "" {
		return nil
	}
	listener, err := ingest.ListenSRT(g.config.SRT, g.malformed)
	if err != nil {
		return fmt.Errorf("--srt: %w", err)
	}
	g.Addrs.SRT = listener.Addr().String()
	g.running.Go(func() { g.end(listener.Serve(g.life, g.take)) })
	return nil
}

// readFiles keeps what it had of one that is bad.
func (g *Gateway) readFiles() error {
	if g.config.TLSCert == "" || g.config.TLSKey == "" {
		return nil
	}
	chain, chainErr := textfile.Read(g.config.TLSCert)
	key, keyErr := textfile.Read(g.config.TLSKey)
	pair, err := textfile.KeyPair(chain, key)
	if err = cmp.Or(chainErr, keyErr, err); err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	g.certificate.Store(pair)
	return nil
}

func (g *Gateway) watchFiles() {
	complain := rate.Sometimes{Interval: time.Minute}
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-g.life.Done():
			return
		}
		if err := g.readFiles(); err != nil {
			complain.Do(func() { g.log.Error("a file cannot be read again", "why", err) })
		}
	}
}

// take answers or refuses a call, and does not wait.
func (g *Gateway) take(call *ingest.Call) {
	if g.open.Err() != nil {
		call.Refuse(true)
		return
	}
	k, err := g.door.admit(time.Now(), call)
	if err == nil {
		err = g.seat(call, k)
	}
	if err != nil {
		g.refused(err, "from", call.From, "by", call.Protocol, "key", k.unproved())
		call.Refuse(reasons[err] == "full")
	}
}

func (g *Gateway) malformed(from net.Addr, why string) { g.refused(errors.New(why), "from", from) }

func (g *Gateway) refused(why error, who ...any) {
	if g.counters.refuse(why); g.logRation.Allow() {
		g.log.Warn("a pilot was refused", append(who, "because", why)...)
	}
}

// seat starts a pilot's camera, in place of any that has its name.
func (g *Gateway) seat(call *ingest.Call, k key) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if old := g.pilots[k.camera]; old != nil {
		old.hangUp(errReplaced)
		old.redial.leave(now, old.cores)
	} else if err := g.room().forPilot(call.Protocol); err != nil && !g.redials[k.camera].hasPlace(now, g.room()) {
		return err
	}
	p := g.newPilot(call, k)
	p.redial = g.redialOf(now, k.camera)
	p.camera.Past, g.pilots[k.camera] = &p.redial.past, p
	g.counters.connections.Inc()
	g.running.Go(func() {
		p.run()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.pilots[k.camera] == p {
			delete(g.pilots, k.camera)
			p.redial.leave(time.Now(), p.cores)
		}
	})
	return nil
}

// room adds up the pilots' needs. The lock is held.
func (g *Gateway) room() room {
	r := room{cores: g.config.Cores, usual: camera.UsualCores(g.config.Camera.Codec, g.config.Camera.Ladder), pilots: len(g.pilots)}
	for _, p := range g.pilots {
		r.resting, r.decoding = r.resting+restingCores[p.call.Protocol], r.decoding+p.cores
		if p.cores > 0 {
			r.watched++
		}
		if p.cutOff.Load() {
			r.cutOff++
		}
		if p.camera.Strained() {
			r.strained++
		}
	}
	return r
}
