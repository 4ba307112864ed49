package source

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// replaceLate has one fall so many frames behind, and be replaced at frame 300.
func replaceLate(t *testing.T, behind int) {
	kept, start, hungUp := new(unitTally), time.Now(), false
	h := changeover{Observer: kept}
	bring := func(connection, n, at int) {
		h.Unit(ID{connection, int64(n)}, ingest.Unit{Key: n%30 == 0, DTS: time.Duration(n+1000*connection) * frameTime, Arrived: start.Add(time.Duration(at) * frameTime)})
	}
	for at := range 600 + behind {
		if at < 100 {
			bring(1, at, at)
		} else if at >= 100+behind {
			bring(1, at-behind, at)
		}
		if at == 300 {
			h.begin()
			bring(2, at, at)
			h.commit(func() { hungUp = true })
		}
		if at > 300 {
			bring(2, at, at)
		}
	}
	units := kept.byConnection()
	for n, id := range units {
		if id != (ID{1 + min(n/300, 1), int64(n)}) {
			t.Fatalf("unit %d is %+v", n, id)
		}
	}
	if len(units) != 600+behind || !hungUp {
		t.Errorf("%d are recorded, and the old connection was hung up on: %v", len(units), hungUp)
	}
}

func TestALateConnectionIsRecordedUpToWhereItsSuccessorBegins(t *testing.T) {
	for _, behind := range []int{60, 3000} {
		replaceLate(t, behind)
	}
}

func TestAReplacedConnectionIsKeptUntilItsSenderHasTriedAgain(t *testing.T) {
	// Linux tries after 200 ms, and then waits twice as long each time, up to two minutes.
	for wait, tried := 200*time.Millisecond, time.Duration(0); tried < RecordedPatience; wait = min(2*wait, 2*time.Minute) {
		if got := RetransmitsWithin(tried); got < wait {
			t.Errorf("a link that heals %v into an outage is given %v, and its sender waits %v", tried, got, wait)
		}
		tried += wait
	}
}

// unitTally is a recorder that keeps the IDs of its units.
type unitTally struct{ units []ID }

func (k *unitTally) Unit(id ID, _ ingest.Unit) { k.units = append(k.units, id) }

func (*unitTally) Picture(Picture) {}

func (k *unitTally) got() ([]ID, error) { return k.units, nil }

func (k *unitTally) byConnection() []ID {
	units, _ := k.got()
	return slices.SortedStableFunc(slices.Values(units), func(a, b ID) int { return a.Connection - b.Connection })
}
