package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime reads a clock that runs on while the machine sleeps. Go's own is CLOCK_UPTIME_RAW, which does not.
func uptime() (time.Duration, bool) {
	var up unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &up)
	return time.Duration(up.Nano()), err == nil
}
