package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads a clock that runs on while the machine sleeps.
func uptime() (time.Duration, bool) {
	var up unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &up)
	return time.Duration(up.Nano()), err == nil
}
