package client

import (
	"time"

	"golang.org/x/sys/windows"
)

// uptime reads a clock that runs on while the machine sleeps.
func uptime() (time.Duration, bool) { return windows.DurationSinceBoot(), true }
