//go:build !linux && !darwin && !windows

package client

import "time"

// uptime knows of no clock that runs on while the machine sleeps.
func uptime() (time.Duration, bool) { return 0, false }
