// Package gateway takes the streams of many pilots on one RTMP port and one SRT port, and publishes each as the camera that
// its key names. Gateways share a secret and no state, so any of them takes any key. journal/decisions/gateway/the-gateway.md has the design.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/camera/transcode/link"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Config is a gateway's settings.
type Config struct {
	RTMP, SRT, Admin string        // where to listen; empty for nowhere
	Telemetry        string        // the same, for posts
	TLSCert, TLSKey  string        // files
	Certificates     *Certificates // in place of those
	Secrets          []token.Secret
	Cores            float64
	Memory           Memory
	PassThrough      bool
	Transcoding      Transcoding
	// Pilots are kept for DrainFor after Drain, and for UpgradeDrainFor once a newer process has the ports.
	DrainFor, UpgradeDrainFor time.Duration
	// Siblings, if set, is from Meet. Otherwise the gateway replaces only one that is stopping.
	Siblings *Siblings
	// Serving, if set, is called whenever this process comes to have the ports.
	Serving func()
	// TokenExpires, if set, returns when its present token does, or zero. Relays tell even an expired one what is revoked, so nothing else shows that.
	TokenExpires func() time.Time
	// Recorders is set if the gateway records.
	Recorders *archiver.Fleet
	// Camera is what every camera's settings are made from.
	Camera camera.Config
	// Revoked, if set, returns what the gateway knew when it last ran, as far as its disk has told it yet.
	Revoked func() *revocation.List
	// Revocations gives take the cluster's list whenever a relay confirms it, until ctx ends.
	// Until then pilots are recorded, since that cannot be done later, but not published.
	Revocations func(ctx context.Context, take func(*revocation.List))
	// Publish says how a camera is to reach the relays, and may add to its settings.
	Publish func(name, keyID string, c *camera.Camera) *camera.Publication
}

// Gateway is one that is listening.
type Gateway struct {
	// Addrs are where.
	Addrs struct{ RTMP, SRT, Admin, Telemetry, ACME, Transcode string }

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
	helpers      *link.Peers   // nil if it has none
	shedding     *rate.Limiter

	siblings          *Siblings
	callers, requests handover.Gate   // for the pilots' ports, and for HTTP
	draining          context.Context // ends once this process has drained
	drained           context.CancelFunc
	news              chan struct{}
	steering, saying  sync.Mutex
	acceptedAt        atomic.Int64 // a handover.Time: of the last RTMP caller
	heardAt           atomic.Int64 // the same, of a relay's last answer

	mu       sync.Mutex
	drain    drain
	since    handover.Time     // this process has read the ports
	lostAt   handover.Time     // a sibling last failed to record a frame
	calls    int               // with those that have been replaced, and are still read
	pilots   map[string]*pilot // by camera
	redials  map[string]*redial
	guests   map[*guest]struct{}
	deniedAt time.Time // a layer last had no room
}

// Start opens a gateway's ports, or shares those of its siblings. See TakeOver.
func Start(c Config) (*Gateway, error) {
	g := &Gateway{
		config: c, log: c.Camera.Log, door: door{secrets: c.Secrets},
		siblings: c.Siblings, news: make(chan struct{}, 1), drain: drain{limit: c.DrainFor, upgradeLimit: c.UpgradeDrainFor},
		counters: newCounters(), logRation: rate.NewLimiter(5, 100), proofreading: verify.NewAllowance(leastChecking * c.Cores),
	}
	if err := errors.Join(c.check(), c.Transcoding.check(), g.readFiles()); err != nil {
		return nil, err
	}
	if g.siblings == nil {
		var err error
		if g.siblings, err = Meet(c, false); err != nil {
			return nil, err
		}
	}
	g.pilots, g.redials, g.guests = map[string]*pilot{}, map[string]*redial{}, map[*guest]struct{}{}
	g.shedding = rate.NewLimiter(rate.Every(shedEvery), 1)
	g.life, g.end = context.WithCancelCause(context.Background())
	g.open, g.shut = context.WithCancel(g.life)
	g.draining, g.drained = context.WithCancel(g.life)
	g.followRevocations()
	g.siblings.gateway.Store(g)
	peers := g.siblings.peers()
	for _, peer := range peers {
		g.heed(peer.Status)
	}
	if err := errors.Join(g.shareTranscoding(), g.serveRTMP(), g.serveSRT(), g.serveAdmin(), g.servePosts(), g.serveChallenges()); err != nil {
		g.Close()
		if slices.ContainsFunc(peers, isMute) {
			err = fmt.Errorf("%w; a process of this gateway does not answer, as when it is paused", err)
		}
		return nil, err
	}
	if g.siblings.group.Settle(); len(peers) == 0 {
		g.begin()
	}
	g.running.Go(g.keepReviewing)
	go g.watchFiles() // nothing can interrupt a mount that hangs, so Close does not wait for it
	return g, nil
}

func (g *Gateway) followRevocations() {
	g.caughtUp = make(chan struct{})
	g.door.saved = g.config.Revoked
	g.heardAt.Store(int64(handover.At(time.Now())))
	heard := sync.OnceFunc(func() { close(g.caughtUp) })
	g.running.Go(func() {
		g.config.Revocations(g.life, func(list *revocation.List) {
			g.door.revoked.Store(list)
			g.heardAt.Store(int64(handover.At(time.Now())))
			heard()
		})
	})
}

func (c Config) check() error {
	switch {
	case c.RTMP == "" && c.SRT == "" && c.Transcoding.Listen == "":
		return errors.New("a gateway needs --rtmp or --srt, or --transcode-listen if it only transcodes for others")
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("give both --tls-cert and --tls-key, or neither")
	case c.Camera.Source.Delay < 0:
		return errors.New("--source-delay is how old pictures are when they are sent, so it cannot be negative")
	case c.DrainFor < 0 || c.UpgradeDrainFor < 0:
		return errors.New("--drain-for and --upgrade-drain-for say how long pilots are kept, so they cannot be negative")
	case !(c.Cores > 0):
		return errors.New("--cores must be more than 0")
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

// Proofreading returns the time that the gateway has for reading recorded pictures to their ends.
func (g *Gateway) Proofreading() *verify.Allowance { return g.proofreading }

// HeapLimit returns how large this process's heap may grow, beside its decoders and its siblings.
func (g *Gateway) HeapLimit() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.config.Memory.heapLimit(g.room().watched, len(g.elsewhere()))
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
		call.Refuse(reasons[err] == "full" || err == errDraining)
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
	if err := g.makeWay(now, k.camera, call.Protocol); err != nil {
		return err
	}
	p := g.newPilot(call, k)
	p.redial = g.redialOf(now, k.camera)
	p.camera.Past, g.pilots[k.camera] = &p.redial.past, p
	p.camera.Posts = p.redial.postsFor(k.id)
	p.redial.calledAt = now
	p.redial.calls++
	g.calls++
	g.counters.connections.Inc()
	g.changed()
	g.running.Go(func() {
		p.run()
		g.unseat(p)
	})
	return nil
}

// makeWay says why a call cannot be taken. A sibling hangs up on the camera's last call when it hears of this one. The lock is held.
func (g *Gateway) makeWay(now time.Time, name, protocol string) error {
	r := g.redials[name]
	if old := g.pilots[name]; old != nil {
		old.hangUp(errReplaced)
		r.leave(now, old.cores)
		return nil
	}
	if theirs, held := g.elsewhere()[name]; held {
		g.redialOf(now, name).leave(now, theirs.Cores)
		return nil
	}
	switch room := g.room(); {
	case r.hasPlace(now, room):
		return nil
	case g.drain.phase == stopping:
		return errDraining
	default:
		return room.forPilotWith(protocol, g.helpers.MostRoom())
	}
}

func (g *Gateway) unseat(p *pilot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if g.pilots[p.key.camera] == p {
		delete(g.pilots, p.key.camera)
		p.redial.leave(now, p.cores)
	}
	p.redial.endedAt = now
	p.redial.calls--
	g.calls--
	g.changed()
}

// room adds up the needs of the pilots at all the gateway's processes. The lock is held.
func (g *Gateway) room() room {
	r := room{cores: g.config.Cores, memory: g.config.Memory, usual: transcode.UsualCores(g.config.Camera.Codec, g.config.Camera.Ladder)}
	for _, p := range g.pilots {
		r.add(p.status())
	}
	elsewhere, now := g.elsewhere(), time.Now()
	for _, c := range elsewhere {
		r.add(c)
	}
	for name, last := range g.redials {
		if now.Sub(last.leftAt) <= keptFor && g.pilots[name] == nil && !elsewhere[name].held() {
			r.awaited++
		}
	}
	for visitor := range g.guests {
		if !visitor.standby.Load() {
			r.addDecoder(visitor.cores, visitor.strained.Load())
		}
	}
	return r
}

// roomBeside also counts the cores that are kept for other cameras than p's, which may be nil. The lock is held.
func (g *Gateway) roomBeside(now time.Time, p *pilot) room {
	r := g.room()
	r.resting += g.keptFrom(now, p)
	return r
}
