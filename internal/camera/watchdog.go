package camera

import (
	"sync"
	"time"
)

// watchdog calls a function unless it is reset in time. It counts that time in steps, and a pause of our own
// is only one of them: what arrived during the pause is read before anybody is called silent.
type watchdog struct {
	expired func()

	mu    sync.Mutex
	timer *time.Timer // nil unless it is running
}

const watchdogSteps = 10

func newWatchdog(patience time.Duration, expired func()) *watchdog {
	w := &watchdog{expired: expired}
	w.Reset(patience)
	return w
}

// Reset starts the wait again.
func (w *watchdog) Reset(patience time.Duration) {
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
func (w *watchdog) Stop() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stop()
}

func (w *watchdog) stop() (running bool) {
	if running = w.timer != nil; running {
		w.timer.Stop()
		w.timer = nil
	}
	return running
}
