package age

import "time"

const (
	// So many reports in a row, over so long, must say less before a delay is taken to have gone.
	denials, deniedFor = 3, 15 * time.Second
)

// falling finds that a delay which reports owned up to has gone, or never was.
//
// It is the mirror of rising. A report that was held up says less only by when it came, and a wall
// clock that is set forward only by that clock. A delay that has gone lowers both, and faster than drift.
type falling struct {
	at                time.Time     // of the last report that bore the delay out
	byArrival, byWall time.Duration // the most that each had said by then, less the drift since

	since   time.Time // the reports have said less
	reports int
	least   time.Duration // by which they have
}

// observe takes how old a report makes its picture in each way, and returns by how much that has fallen for good.
func (f *falling) observe(at time.Time, byArrival, byWall time.Duration) time.Duration {
	if f.at.IsZero() {
		*f = falling{at: at, byArrival: byArrival, byWall: byWall}
	}
	drift, fallen := at.Sub(f.at)/parting, min(f.byArrival-byArrival, f.byWall-byWall)
	if fallen <= reportJitter+drift {
		*f = falling{at: at, byArrival: max(f.byArrival-drift, byArrival), byWall: max(f.byWall-drift, byWall)}
		return 0
	}
	if f.reports++; f.reports == 1 {
		f.since, f.least = at, fallen
	}
	if f.least = min(f.least, fallen); f.reports < denials || at.Sub(f.since) < deniedFor {
		return 0
	}
	fallen = f.least
	*f = falling{at: at, byArrival: f.byArrival - fallen, byWall: f.byWall - fallen}
	return fallen
}
