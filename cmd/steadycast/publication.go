package main

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera"
)

// publication is a camera's present publisher.
type publication struct {
	atomic.Pointer[client.Publisher]
	config client.PublishConfig
}

func (p *publication) start() error {
	publisher, err := client.Publish(p.config)
	if err == nil {
		p.Store(publisher)
	}
	return err
}

// run renews and reports until ctx ends or the token is refused. If that would end a recording too, it goes on trying instead.
func (p *publication) run(ctx context.Context, log *slog.Logger, a access, source *camera.Camera, recording bool) error {
	for complain := (&rate.Sometimes{Interval: time.Minute}); ; {
		publisher := p.Load()
		renewing, stop := context.WithCancel(ctx)
		go a.keepRenewing(renewing, log, p.config.Token, publisher.Renew)
		err := a.stopped(reportCamera(ctx, log, source, publisher))
		stop()
		if publisher.Close(); err == nil || !recording {
			return err
		}
		complain.Do(func() {
			log.Error("the camera is still recorded, but nobody can watch it until its token is taken", "why", err)
		})
		select {
		case <-time.After(retryRefused):
		case <-ctx.Done():
			return nil
		}
		if token, err := a.token(); err == nil {
			p.config.Token = token
			p.start() // if it fails, the last refusal stands
		}
	}
}
