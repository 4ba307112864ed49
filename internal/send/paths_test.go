package send

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// twoPaths counts the packets on each.
type twoPaths [2]int

func (*twoPaths) Open() (open, metered, silent session.PathSet) { return 0b11, 0, 0 }
func (p *twoPaths) SendOn(on session.Path, _, _ []byte)         { p[on]++ }

func TestReportsThatMakeNoSenseKeepSeveralPathsWithinTheirBounds(t *testing.T) {
	shell, random := new(twoPaths), rand.New(rand.NewPCG(1, 1))
	terms := session.WebSocketTerms()
	terms.Paths = shell
	l, s := NewLink(&terms, new(media.Camera), nil), &Stream{ID: 1, SSRC: 1, RTX: 2}
	const packets = 30_000
	now := units.Instant(time.Hour)
	for i := range packets {
		now = now.Add(3 * time.Millisecond)
		l.SendPadding(now, s, 1200, 0, false)
		if i%10 != 0 {
			continue
		}
		if i%10_000 < 7000 { // and then none come
			report := wire.Report{Base: l.Ledger.NextSeq() - uint16(random.IntN(1<<random.IntN(17)))}
			for range random.IntN(40) {
				report.Arrivals = append(report.Arrivals, wire.Arrival{Received: random.IntN(3) > 0, At: time.Duration(random.Int64N(int64(time.Hour)))})
			}
			l.Settle(now, now, nil, &report)
		}
		l.Rescue(now, 0, s, 0)
		if p := l.paths; p.trips.Len() > maxTrips || p.routes[0].flight.Len()+p.routes[1].flight.Len() > p.trips.Len() {
			t.Fatalf("after %d packets it keeps %d", i, p.trips.Len())
		}
	}
	if sent := shell[0] + shell[1]; sent > packets*11/10 {
		t.Errorf("%d packets were sent for %d", sent, packets)
	}
}
