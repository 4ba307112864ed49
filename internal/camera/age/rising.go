package age

import "time"

const (
	// The clock in a source's reports and that of its pictures drift apart by at most one part in parting.
	parting = 400
	// reportJitter is how far reports differ that give the last picture's timestamp as the present.
	reportJitter = 100 * time.Millisecond
)

// rising finds a delay that a source first owns up to late in a connection, by clocks that nobody vouches for.
//
// A report dates a picture twice: by when the report came, and by its wall clock. A report that was held up
// moves only the first, and a clock that is set moves only one of them. A delay moves both, and faster than drift.
type rising struct {
	at                time.Time     // of the last report
	said              time.Duration // by it
	byArrival, byWall time.Duration // the least that each has said, with the drift since
}

// observe takes how old a report makes its picture in each way, and returns by how much that has risen.
func (r *rising) observe(at time.Time, byArrival, byWall time.Duration) time.Duration {
	if r.at.IsZero() || (byArrival-r.said).Abs() > absurd {
		*r = rising{at, byArrival, byArrival, byWall}
	}
	drift := at.Sub(r.at) / parting
	*r = rising{at, byArrival, min(r.byArrival+drift, byArrival), min(r.byWall+drift, byWall)}
	return min(byArrival-r.byArrival, byWall-r.byWall)
}
