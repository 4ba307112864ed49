package camera

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// behind is a Recorder that keeps how late each connection's last unit is known to be.
type behind struct {
	tally
	last map[int]time.Duration
}

func (b *behind) Unit(id SourceID, u ingest.Unit) {
	b.last[id.Connection] = u.Behind
	b.tally.Unit(id, u)
}

func TestABacklogThatIsUpstreamOutlivesAChangeover(t *testing.T) {
	const backlog = 90 // frames
	for _, tc := range []struct {
		rule               string
		reports, carriesOn bool
		late               int // the second connection
		want               time.Duration
	}{
		{"by its reports", true, false, backlog, backlog * frameTime},
		{"by timestamps that carry on", false, true, backlog, backlog * frameTime},
		{"not if it is on time", true, true, 0, 0},
		{"not by timestamps that begin again", false, false, 0, 0},
	} {
		kept, start := &behind{last: map[int]time.Duration{}}, time.Now()
		h := changeover{Observer: kept}
		bring := func(connection, n, at int) {
			u := ingest.Unit{Key: n%30 == 0, Data: []byte{byte(connection)}, DTS: time.Duration(n) * frameTime, Arrived: start.Add(time.Duration(at) * frameTime)}
			if tc.reports {
				u.Reported = time.Unix(0, 0).Add(u.DTS)
			}
			if connection > 1 && !tc.carriesOn {
				u.DTS -= time.Duration(390-tc.late) * frameTime
			}
			h.Unit(SourceID{connection, int64(n)}, u)
		}
		for at := range 500 {
			if at == 390 {
				h.begin()
				h.commit(func() {})
			}
			if at >= 390 {
				bring(2, at-tc.late, at)
			}
			if at < 100 {
				bring(1, at, at)
			} else if at >= 100+backlog {
				bring(1, at-backlog, at)
			}
		}
		if units, _ := kept.got(); (kept.last[2]-tc.want).Abs() > frameTime || len(units) > 501-tc.late || len(units) < 500-tc.late {
			t.Errorf("%s: it is %v behind, and %d units are recorded", tc.rule, kept.last[2], len(units))
		}
	}
}
