package camera

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// CountedFlight returns so long of a camera whose pictures come at those times after a call. It takes none that would come before that. Each has its true time as its DTS.
func CountedFlight(called time.Time, length time.Duration, comes func(taken time.Duration) time.Duration) (stamped []Reencoded) {
	count := source.Count{Called: called}
	for taken := time.Duration(0); taken < length; taken += frameTime {
		if at := comes(taken); at >= 0 {
			f := Reencoded{Unit: ingest.Unit{DTS: taken, Arrived: called.Add(at)}, Interval: frameTime}
			f.stampByArrival(&count)
			stamped = append(stamped, f)
		}
	}
	return stamped
}
