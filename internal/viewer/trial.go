package viewer

import "time"

// trial is set to a duration with the linker's -X flag, to compare leases.
var trial string

func slack() time.Duration {
	if d, err := time.ParseDuration(trial); err == nil {
		return d
	}
	return leaseSlack
}
