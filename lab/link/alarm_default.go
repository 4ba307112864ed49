//go:build !linux

package link

import (
	"context"
	"time"
)

// alarm is one of Go's timers, which are fine enough where the runtime waits in kqueue.
type alarm struct {
	timer  *time.Timer
	closed <-chan struct{}
	close  func()
}

func newAlarm() (*alarm, error) {
	ctx, stop := context.WithCancel(context.Background())
	return &alarm{time.NewTimer(0), ctx.Done(), stop}, nil
}

func (a *alarm) set(in time.Duration) { a.timer.Reset(in) }

func (a *alarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
