package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

var (
	errReplaced  = errors.New("a newer connection has its camera")
	errDisplaced = errors.New("a newer connection, at another gateway or publisher, has its camera")
)

// pilot is one connection, and its camera.
type pilot struct {
	gateway *Gateway
	call    *ingest.Call
	key     key
	log     *slog.Logger
	camera  camera.Resting
	life    context.Context
	hangUp  context.CancelCauseFunc
	cores   float64 // for its decoder and encoders, under the gateway's lock

	publish         Publish
	publisher       atomic.Pointer[client.Publisher]
	cutOff, refused atomic.Bool // from the relays, or by them
}

func (g *Gateway) newPilot(call *ingest.Call, k key) *pilot {
	p := &pilot{gateway: g, call: call, key: k, log: g.log.With("camera", k.camera)}
	p.life, p.hangUp = context.WithCancelCause(g.life)
	p.camera.Config, p.camera.Reserve, p.camera.PassThrough = g.config.Camera, p.reserve, g.config.PassThrough
	p.camera.Log, p.camera.Source.Name = p.log, camera.CalledSource
	return p
}

func (p *pilot) run() {
	began := time.Now()
	p.log.Info("a pilot has connected", "from", p.call.From, "by", p.call.Protocol, "key", p.key.id)
	p.fly()
	p.log.Info("a pilot has gone", "from", p.call.From, "after", time.Since(began).Round(time.Second), "because", context.Cause(p.life))
}

func (p *pilot) fly() {
	p.publish = p.gateway.config.Prepare(p.key.camera, &p.camera.Camera)
	if err := p.startPublisher(); err != nil {
		p.call.Refuse(false)
		p.hangUp(err)
		return
	}
	// Each of these fails only once the publisher is Done.
	p.camera.Wanted = func(layer int) bool { return p.publisher.Load().Wanted(layer) && !p.refused.Load() }
	p.camera.Explain = func(delay client.SourceDelay) { p.publisher.Load().Explain(delay) }
	p.camera.Alive = func() { p.publisher.Load().Alive() }
	p.gateway.running.Go(func() {
		p.hangUp(p.supervise())
		p.publisher.Load().Close()
	})
	p.hangUp(p.camera.Run(p.life, p.call, func(f client.Frame) { p.publisher.Load().Write(f) }))
}

func (p *pilot) startPublisher() error {
	ctx, end := context.WithCancel(p.life)
	publisher, err := p.publish(ctx)
	if err != nil {
		end()
		return err
	}
	if last := p.publisher.Swap(publisher); last != nil {
		last.Close()
	}
	go func() {
		<-publisher.Done()
		end()
	}()
	return nil
}

func (p *pilot) reserve(cores float64) bool {
	g := p.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	if cores > p.cores && g.room().forDecoder(p.cores, cores) != nil {
		g.counters.denied.Inc()
		return false
	}
	p.cores = cores
	return true
}

// supervise returns once there is a reason to hang up.
func (p *pilot) supervise() error {
	var last client.PublisherStats
	var name tenure
	complain, retry := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: 3 * time.Second}
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-p.life.Done():
			return nil
		}
		publisher := p.publisher.Load()
		select {
		case <-publisher.Done(): // the pilot stays, since its stream may be being recorded
			p.refused.Store(true)
			complain.Do(func() {
				p.log.Error("nobody can watch the camera until the relays take the gateway's token", "why", publisher.Err())
			})
			retry.Do(func() { p.startPublisher() }) // if it fails, the last refusal stands
		default:
		}
		p.gateway.counters.count(p.camera.TakeStats())
		now := publisher.Stats()
		if p.cutOff.Store(now.Relay == ""); now.Relay == "" && now != last && !p.refused.Load() {
			p.log.Warn("not connected", "why", cmp.Or(now.Problem, "no relay has answered yet"))
		} else if now.Relay != "" && now.Relay != last.Relay {
			p.refused.Store(false)
			p.log.Info("connected", "relay", now.Relay)
		}
		if last = now; name.lost(now) {
			return errDisplaced
		}
		if err := p.gateway.door.stillGood(time.Now(), p.key); err != nil {
			return err
		}
	}
}

// tenure follows whose a camera's name is, second by second. The relays decide that, so gateways need not know of each other.
type tenure struct{ held, displaced int }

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
