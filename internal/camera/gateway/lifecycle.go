package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
)

const (
	reviewEvery = 250 * time.Millisecond
	// relayPatience is how long a gateway may go without a relay's answer, which it asks for twice a second.
	relayPatience = 5 * time.Second
	closePatience = 10 * time.Second
)

var (
	errClosed   = errors.New("the gateway is stopping")
	errOldToken = errors.New("the token has expired, so nobody could watch this process's pilots; the running gateway goes on")
	errNoRelay  = errors.New("no relay answers this process, though one answers the running gateway, which goes on; check --relay and the token")
)

// TakeOver has this process read the ports in place of its siblings, once it has shown that it can do their work.
// A gateway with no siblings has read them since Start. If ctx ends first, the siblings go on, and Wait returns at once.
func (g *Gateway) TakeOver(ctx context.Context) error {
	if before, found := handover.Newest(g.siblings.peers(), 0); found && before.Status.Heard && !before.Status.Stopping {
		if end := g.tokenExpires(); !end.IsZero() && time.Now().After(end) {
			return errOldToken
		}
		select {
		case <-g.caughtUp:
		case <-time.After(relayPatience):
			return errNoRelay
		case <-ctx.Done():
		}
	}
	if ctx.Err() == nil || g.Speaks() {
		g.begin()
	} else {
		g.drained()
	}
	return nil
}

func (g *Gateway) begin() {
	g.mu.Lock()
	if now := time.Now(); g.drain.phase == starting {
		g.drain.enter(now, serving)
		g.since = handover.At(now)
	}
	g.mu.Unlock()
	g.review()
}

// Drain makes the gateway unready, and has it take no new pilot. Wait returns once the others have gone, or their time is up.
func (g *Gateway) Drain() {
	g.mu.Lock()
	g.drain.told = true
	g.mu.Unlock()
	g.review()
}

// Wait returns nil once ctx has ended or this process has drained, or else why a port has failed.
func (g *Gateway) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-g.draining.Done():
		if g.life.Err() != nil {
			return context.Cause(g.life)
		}
		return nil
	}
}

// Finish takes no more calls, and returns once the recorders have all that has reached this machine.
func (g *Gateway) Finish() error {
	g.resign()
	return g.intake.Finish()
}

// Close hangs up on every pilot. It does not wait long for a camera that hangs, which must not keep the recorders from being closed.
func (g *Gateway) Close() {
	g.resign()
	g.end(errClosed)
	ended := make(chan struct{})
	go func() { g.running.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(closePatience):
		g.log.Error("a camera has not ended, which is a bug that should be reported; the gateway stops without it")
	}
	g.review()
	if g.config.Siblings == nil {
		g.siblings.Leave()
	}
}

// CloseRecorders comes after Close. It fails if any frame is not recorded, and the siblings then hear of that.
func (g *Gateway) CloseRecorders() error {
	err := g.config.Recorders.Close()
	g.review()
	return err
}

// resign leaves the ports to any sibling.
func (g *Gateway) resign() {
	g.mu.Lock()
	g.drain.enter(time.Now(), ending)
	g.since = 0
	g.mu.Unlock()
	g.review()
	g.shut()
	g.siblings.group.ClosePorts()
}

// changed has the siblings told, and does not wait.
func (g *Gateway) changed() {
	select {
	case g.news <- struct{}{}:
	default:
	}
}

func (g *Gateway) keepReviewing() {
	for tick := time.Tick(reviewEvery); ; {
		select {
		case <-tick:
		case <-g.news:
		case <-g.siblings.group.Changed: // which is not answered, or two processes would never fall silent
			g.steer()
			continue
		case <-g.life.Done():
			return
		}
		g.review()
		g.allowChecking()
	}
}

// allowChecking gives the idle cores to the one process that takes new pilots.
func (g *Gateway) allowChecking() {
	g.mu.Lock()
	defer g.mu.Unlock()
	cores := leastChecking * g.config.Cores
	if g.drain.phase == serving {
		cores = g.room().forChecking()
	}
	g.proofreading.SetCores(cores)
}

// review acts on the siblings' state and its own, and tells them that.
func (g *Gateway) review() {
	g.steer()
	g.saying.Lock()
	defer g.saying.Unlock()
	s := g.status(time.Now(), g.siblings.Present())
	g.mu.Lock()
	since := g.since
	g.mu.Unlock()
	g.siblings.group.Say(since, s)
}

// steer opens and shuts the ports, and ends a drain that is over.
func (g *Gateway) steer() {
	g.steering.Lock()
	defer g.steering.Unlock()
	now, peers := time.Now(), g.siblings.peers()
	g.mu.Lock()
	changed := g.drain.review(now, newerOf(peers, g.since))
	d, left := g.drain, remains{calls: g.calls + len(g.guests), acceptedAt: handover.Time(g.acceptedAt.Load()).Local()}
	if d.phase == relieved || d.phase == stopping {
		left.unsaved = g.config.Recorders != nil && g.config.Recorders.Health().Unsaved > 0
		for _, r := range g.redials {
			if r.leftAt.After(left.leftAt) {
				left.leftAt = r.leftAt
			}
		}
	}
	for _, p := range peers {
		if d.newer == noNewer && (p.Since != 0 || p.Status.Stopping) {
			left.older++
		}
	}
	over, late := d.over(now, left)
	if over { // so that it cannot come to serve again
		g.drain.enter(now, ending)
	}
	g.mu.Unlock()

	g.callers.Set(d.takesCalls(now))
	if g.requests.Set(d.hasPorts()) && d.hasPorts() && g.config.Serving != nil {
		g.config.Serving()
	}
	if changed {
		g.tellOfPhase(d.phase, left.calls)
	}
	if fleet := g.config.Recorders; fleet != nil && d.phase == relieved {
		fleet.Yield(g.hasCall)
	} else if fleet != nil && d.phase == serving {
		fleet.Resume()
	}
	if over {
		if late {
			g.log.Warn("the drain's time is up, so its pilots are hung up on", "pilots", left.calls)
		}
		g.drained()
	}
}

func newerOf(peers []sibling, since handover.Time) newer {
	switch newest, found := handover.Newest(peers, since); {
	case !found:
		return noNewer
	case newest.Status.Stopping:
		return newerStops
	}
	return newerServes
}

func (g *Gateway) tellOfPhase(p phase, pilots int) {
	switch p {
	case serving:
		g.log.Warn("the newer process has gone, so this one takes calls again")
	case relieved:
		g.log.Info("a newer process has the ports, and this one is draining", "pilots", pilots, "for", g.config.UpgradeDrainFor)
	case stopping:
		g.log.Info("draining; a second signal hangs up now", "pilots", pilots, "for", g.config.DrainFor)
	}
}

func (g *Gateway) hasCall(camera string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.redials[camera] != nil && g.redials[camera].calls > 0
}

// relaySilence returns how long ago a relay last said what is revoked, or the process began.
func (g *Gateway) relaySilence(now time.Time) time.Duration {
	return now.Sub(handover.Time(g.heardAt.Load()).Local())
}

// siblingSilence returns how long ago the most silent of the other processes last spoke. One that never has counts from when this one began.
func (g *Gateway) siblingSilence(now time.Time) (longest time.Duration) {
	g.mu.Lock()
	since := g.since
	g.mu.Unlock()
	for _, peer := range g.siblings.peers() {
		if at := cmp.Or(peer.Status.At, since); at != 0 {
			longest = max(longest, now.Sub(at.Local()))
		}
	}
	return longest
}

func (g *Gateway) tokenExpires() time.Time {
	if g.config.TokenExpires == nil {
		return time.Time{}
	}
	return g.config.TokenExpires()
}
