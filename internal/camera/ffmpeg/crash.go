package ffmpeg

import (
	"os"
	"slices"
	"time"
)

// ErrCrashed says that a child which held some video has died.
var ErrCrashed error = Verdict("an ffmpeg was killed or has crashed, with the video that it had read")

// exit is how a child has ended, once done is closed.
type exit struct {
	done  chan struct{}
	state *os.ProcessState
}

// Crashed reports whether a signal has ended a child that has closed its output. What is left in its pipes can still be read.
func (c *Child) Crashed() bool { return c.crashedWithin(3 * time.Second) } // which a busy machine may take to finish it

func (c *Child) crashedWithin(patience time.Duration) bool {
	const bySignal, askedToEnd = -1, 255 // ffmpeg catches some
	if c.Process == nil || c.Life.Err() != nil {
		return false
	}
	first := &exit{done: make(chan struct{})}
	if c.exit.CompareAndSwap(nil, first) {
		go func() {
			defer close(first.done)
			first.state, _ = c.Process.Wait() // the command's own would close the pipes
		}()
	}
	e := c.exit.Load()
	select {
	case <-e.done:
		return e.state != nil && slices.Contains([]int{bySignal, askedToEnd}, e.state.ExitCode()) && c.Life.Err() == nil
	case <-time.After(patience):
		return false
	}
}

// reap is Wait, whether or not crashed has waited first.
func (c *Child) reap() {
	e := c.exit.Load()
	if e == nil {
		c.Wait()
		return
	}
	<-e.done
	c.Wait() // which finds no process, and closes the pipes
	c.ProcessState = e.state
}
