package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeAsleep returns how long the machine has been suspended since it booted.
func timeAsleep() time.Duration {
	var awake, up unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return 0
	}
	return time.Duration(up.Nano() - awake.Nano())
}
