package ffmpeg

import (
	"sync"
	"time"
)

// Watchdog calls a function unless it is reset in time. It counts that time in steps, and a pause of our own
// is only one of them: what arrived during the pause is read before anybody is called silent.
type Watchdog struct {
	expired func()

	mu    sync.Mutex
	timer *time.Timer // nil unless it is running
}

const watchdogSteps = 10

// NewWatchdog returns one that is running.
func NewWatchdog(patience time.Duration, expired func()) *Watchdog {
	w := &Watchdog{expired: expired}
	w.Reset(patience)
	return w
}

// Reset starts the wait again.
func (w *Watchdog) Reset(patience time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stop()
	var timer *time.Timer
	step, left := patience/watchdogSteps, watchdogSteps
	timer = time.AfterFunc(step, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		switch left--; {
		case w.timer != timer:
		case left > 0:
			timer.Reset(step)
		default:
			w.timer = nil
			go w.expired()
		}
	})
	w.timer = timer
}

// Stop reports whether it was running.
func (w *Watchdog) Stop() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stop()
}

func (w *Watchdog) stop() (running bool) {
	if running = w.timer != nil; running {
		w.timer.Stop()
		w.timer = nil
	}
	return running
}
