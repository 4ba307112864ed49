package camera

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// RetryRefused is how often a refused token is shown again. It may have come before its key did.
const RetryRefused = 3 * time.Second

// Publication is a camera's present publisher. What it is given while it has none goes nowhere.
type Publication struct {
	// Start makes a publisher with the token as it is now. All else that it starts is to end with ctx.
	Start func(ctx context.Context) (*client.Publisher, error)
	// Persistent says that the camera must go on without a publisher, as when its recording would end with it.
	Persistent bool

	present  atomic.Pointer[client.Publisher]
	outdated atomic.Bool
}

// Publisher returns nil while there is none.
func (p *Publication) Publisher() *client.Publisher {
	publisher := p.present.Load()
	if p.outdated.Load() {
		return nil
	}
	return publisher
}

// Restart has Start make another publisher. The present one is given nothing more.
func (p *Publication) Restart() {
	p.outdated.Store(true)
	if publisher := p.present.Swap(nil); publisher != nil {
		go publisher.Close()
	}
}

// Run gives follow a publisher, and returns that one's error, or nil once it is time to stop. A Persistent one tries another after an error.
func (p *Publication) Run(ctx context.Context, log *slog.Logger, follow func(*client.Publisher) error) error {
	for complain := (&rate.Sometimes{Interval: time.Minute}); ; {
		err := p.runOnce(ctx, follow)
		if p.outdated.Swap(false) && ctx.Err() == nil {
			continue
		}
		if err == nil || !p.Persistent {
			return err
		}
		complain.Do(func() {
			log.Error("nobody can watch the camera until its token is taken; any recording goes on", "why", err)
		})
		select {
		case <-time.After(RetryRefused):
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *Publication) runOnce(ctx context.Context, follow func(*client.Publisher) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	publisher, err := p.Start(ctx)
	if err != nil {
		return err
	}
	defer publisher.Close()
	p.present.Store(publisher)
	defer p.present.Store(nil)
	if p.outdated.Load() {
		return nil
	}
	return follow(publisher)
}

// Wanted is the publisher's.
func (p *Publication) Wanted(layer int) bool {
	publisher := p.Publisher()
	return publisher != nil && publisher.Wanted(layer)
}

// Bitrate is the publisher's, or zero.
func (p *Publication) Bitrate(layer int) int {
	if publisher := p.Publisher(); publisher != nil {
		return publisher.Bitrate(layer)
	}
	return 0
}

// Thin is the publisher's.
func (p *Publication) Thin() bool {
	publisher := p.Publisher()
	return publisher != nil && publisher.Thin()
}

// Connected reports whether there is a publisher, and it reaches a relay.
func (p *Publication) Connected() bool {
	publisher := p.Publisher()
	return publisher != nil && publisher.Stats().Relay != ""
}

// Deadline is the publisher's.
func (p *Publication) Deadline() time.Duration {
	if publisher := p.Publisher(); publisher != nil {
		return publisher.Deadline()
	}
	return media.Deadline
}

// Write is the publisher's.
func (p *Publication) Write(f client.Frame) {
	if publisher := p.Publisher(); publisher != nil {
		publisher.Write(f)
	}
}

// Explain is the publisher's.
func (p *Publication) Explain(delay client.SourceDelay) {
	if publisher := p.Publisher(); publisher != nil {
		publisher.Explain(delay)
	}
}

// Describe is the publisher's.
func (p *Publication) Describe(layer int, d client.Passed) {
	if publisher := p.Publisher(); publisher != nil {
		publisher.Describe(layer, d)
	}
}

// Alive is the publisher's.
func (p *Publication) Alive() {
	if publisher := p.Publisher(); publisher != nil {
		publisher.Alive()
	}
}
