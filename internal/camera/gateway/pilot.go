package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

var (
	errReplaced  = camera.ErrReplaced
	errDisplaced = fmt.Errorf("%w, at another gateway or publisher", camera.ErrReplaced)
	errMoved     = errors.New("it is silent, and another gateway or publisher has its camera")
)

// pilot is one connection, and its camera.
type pilot struct {
	gateway *Gateway
	call    *ingest.Call
	key     key
	log     *slog.Logger
	camera  camera.Resting
	redial  *redial
	life    context.Context
	hangUp  context.CancelCauseFunc
	cores   float64     // for its decoder and encoders, under the gateway's lock
	cutOff  atomic.Bool // from the relays
}

func (g *Gateway) newPilot(call *ingest.Call, k key) *pilot {
	p := &pilot{gateway: g, call: call, key: k, log: g.log.With("camera", k.camera)}
	p.life, p.hangUp = context.WithCancelCause(g.life)
	p.camera.Config, p.camera.PassThrough = g.config.Camera, g.config.PassThrough
	p.camera.Crew.Camera, p.camera.Crew.Reserve = k.camera, p.reserve
	if g.helpers != nil {
		p.camera.Crew.Pool = pool{g.helpers, p}
	}
	p.camera.Log, p.camera.Source.Name = p.log, source.Called
	p.camera.Intake = &g.intake
	return p
}

func (p *pilot) run() {
	began := time.Now()
	p.log.Info("a pilot has connected", "from", p.call.From, "by", p.call.Protocol, "key", p.key.id)
	p.publish()
	p.log.Info("a pilot has gone", "from", p.call.From, "after", time.Since(began).Round(time.Second), "because", context.Cause(p.life))
}

func (p *pilot) publish() {
	live := p.gateway.config.Publish(p.key.camera, p.key.id, &p.camera.Camera)
	p.camera.Wanted, p.camera.Explain, p.camera.Alive, p.camera.Deadline = live.Wanted, live.Explain, live.Alive, live.Deadline
	p.camera.Connected, p.camera.Describe = live.Connected, live.Describe
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { p.hangUp(p.attend(live)) })
	beside.Go(func() { p.hangUp(contain.Call(func() error { return p.goLive(live) })) })
	afterlife, end := context.WithCancel(p.gateway.life)
	defer end()
	p.camera.Afterlife = afterlife
	beside.Go(func() { p.attendReplaced(afterlife); end() })
	p.hangUp(p.camera.Run(p.life, p.call, live.Write))
}

// attendReplaced returns once the key of a call that is still being drained is no longer good.
func (p *pilot) attendReplaced(afterlife context.Context) {
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-afterlife.Done():
			return
		}
		if p.life.Err() != nil && p.gateway.door.stillGood(time.Now(), p.key) != nil {
			return
		}
	}
}

// goLive publishes the camera, once the gateway knows that its key is not revoked.
func (p *pilot) goLive(live *camera.Publication) error {
	for late := time.After(time.Second); ; {
		select {
		case <-p.gateway.caughtUp:
			if err := p.gateway.door.stillGood(time.Now(), p.key); err != nil {
				return err
			}
			return live.Run(p.life, p.log, p.supervise)
		case <-late:
			p.log.Warn("nobody can watch, until a relay has said which stream keys are revoked")
		case <-p.life.Done():
			return nil
		}
	}
}

// attend keeps the pilot's figures, with a publisher or without. It returns once its key is no longer good, or it has gone.
func (p *pilot) attend(live *camera.Publication) (err error) {
	for tick := time.Tick(time.Second); err == nil; err = p.gateway.door.stillGood(time.Now(), p.key) {
		select {
		case <-tick:
		case <-p.life.Done():
			return nil
		}
		p.gateway.counters.count(p.camera.Crew.TakeStats())
		p.cutOff.Store(!live.Connected())
	}
	return err
}

func (p *pilot) reserve(cores float64) bool {
	g := p.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if cores > max(p.cores, p.redial.kept(now)) && g.roomBeside(now, p).forDecoder(p.cores, cores) != nil {
		g.counters.denied.Inc()
		g.deniedAt = now
		return false
	}
	p.hold(cores)
	return true
}

// hold needs the gateway's lock.
func (p *pilot) hold(cores float64) {
	if p.cores != cores {
		p.cores = cores
		p.gateway.changed()
	}
}

// supervise returns why a publisher has stopped, or nil once the pilot has gone.
func (p *pilot) supervise(publisher *client.Publisher) error {
	var last client.PublisherStats
	var name tenure
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-publisher.Done():
			if errors.Is(publisher.Err(), client.ErrRefused) {
				return fmt.Errorf("the relays refuse the gateway's own token: %w", publisher.Err())
			}
			return publisher.Err()
		case <-p.life.Done():
			return nil
		}
		now := publisher.Stats()
		if now.Relay == "" && now != last {
			p.log.Warn("not connected", "why", cmp.Or(now.Problem, "no relay has answered yet"))
		} else if now.Relay != last.Relay {
			p.log.Info("connected", "relay", now.Relay)
		}
		last = now
		switch lost := name.lost(now); {
		case lost && p.camera.Recorder == nil:
			p.hangUp(errDisplaced)
		case name.abandoned(time.Now(), lost, p.camera.HeardAt()):
			p.hangUp(errMoved)
		}
	}
}

// tenure follows whose a camera's name is, second by second. The relays decide that, so gateways need not know of each other.
type tenure struct {
	held, displaced int
	// Once a recorded pilot has lost it: when that was, and for how long its link may still bring what was queued.
	lostAt   time.Time
	patience time.Duration
}

// lost reports whether a publisher that had the name has it no longer. One that never had it is
// outranked, and stays as a spare: if it were hung up on, it would only call again.
func (t *tenure) lost(s client.PublisherStats) bool {
	const settled = 3 // seconds, in which a stream is proved and relays hear of each other's publishers
	if s.Displaced {
		t.displaced++
	} else if t.displaced = 0; s.Relay != "" {
		t.held++
	}
	return t.held >= settled && t.displaced >= settled
}

// abandoned reports whether a recorded pilot who has lost the name has moved elsewhere. One that goes on sending is only outranked.
func (t *tenure) abandoned(now time.Time, lost bool, heardAt time.Time) bool {
	switch {
	case !lost:
		t.lostAt = time.Time{}
	case t.lostAt.IsZero():
		t.lostAt, t.patience = now, max(source.CalledPatience, source.RetransmitsWithin(now.Sub(cmp.Or(heardAt, now))))
	case heardAt.After(t.lostAt):
		*t = tenure{}
	default:
		return now.Sub(t.lostAt) > t.patience
	}
	return false
}
