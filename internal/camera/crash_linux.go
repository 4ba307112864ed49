package camera

import (
	"time"

	"golang.org/x/sys/unix"
)

// crashed reports whether a signal has ended a child that has closed its output. It leaves the child to be waited for.
func (c *child) crashed() bool { return c.crashedWithin(3 * time.Second) } // which a busy machine may take to finish it

func (c *child) crashedWithin(patience time.Duration) bool {
	const exited = 1 // CLD_EXITED
	for began := time.Now(); c.Process != nil && c.life.Err() == nil && time.Since(began) < patience; time.Sleep(time.Millisecond) {
		var info unix.Siginfo
		if unix.Waitid(unix.P_PID, c.Process.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0 {
			return info.Code != exited && c.life.Err() == nil
		}
	}
	return false
}
