//go:build !linux

package client

import "time"

// timeAsleep knows of no sleep, since it has a clock to tell by only on Linux.
func timeAsleep() time.Duration { return 0 }
