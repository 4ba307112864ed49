package path_test

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
	size  = 1000
)

func sentAt(n int) units.Instant { return start.Add(time.Duration(n) * ms) }

func ledgerOf(packets int) *path.Ledger {
	var l path.Ledger
	for n := range packets {
		l.Add(path.Sent{At: sentAt(n), Size: size})
	}
	return &l
}

// settle takes a report drawn with + for arrived and - for lost, and draws the
// news in it, with ? for doubtful.
func settle(l *path.Ledger, base uint16, fates string) string {
	report := wire.Report{Base: base}
	for _, fate := range fates {
		report.Arrivals = append(report.Arrivals, wire.Arrival{Received: fate == '+'})
	}
	samples, ok := l.Settle(nil, &report)
	if !ok {
		return "refused"
	}
	var news strings.Builder
	for _, s := range samples {
		switch {
		case s.Lost:
			news.WriteByte('-')
		case s.Doubtful:
			news.WriteByte('?')
		default:
			news.WriteByte('+')
		}
	}
	return news.String()
}

func TestWhatIsNewsInAReport(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		base     uint16 // of a report that follows "+-+" from 0, with 6 packets sent
		fates    string
		news     string
		inFlight units.Bytes
	}{
		{"each fate is told once", 0, "+-++", "+", 2 * size},
		{"a straggler has arrived, but its delay is no queue", 1, "++", "?", 3 * size},
		{"an arrival cannot be taken back", 0, "---", "", 3 * size},
		{"a lost report is no lost packet", 5, "+", "+", 0},
		{"a packet not yet sent cannot have arrived", 3, "++++", "refused", 3 * size},
		{"nor one before the first", 65535, "++", "refused", 3 * size},
	} {
		l := ledgerOf(6)
		settle(l, 0, "+-+")
		news := settle(l, tc.base, tc.fates)
		if inFlight, _ := l.InFlight(); news != tc.news || inFlight != tc.inFlight {
			t.Errorf("%s: got %q with %d bytes in flight, want %q with %d", tc.rule, news, inFlight, tc.news, tc.inFlight)
		}
	}
}

func TestSequenceNumbersWrap(t *testing.T) {
	var l path.Ledger
	for n := 0; n < 200_000; n += 3 {
		base := l.NextSeq()
		for i := range 3 {
			l.Add(path.Sent{At: sentAt(n + i), Size: size})
		}
		if news := settle(&l, base, "+-+"); news != "+-+" || l.Acked() != sentAt(n+2) {
			t.Fatalf("from packet %d: got %q", n, news)
		}
	}
}

func TestALossAcknowledgesNothing(t *testing.T) {
	l := ledgerOf(3)
	if settle(l, 0, "+--"); l.Acked() != sentAt(0) {
		t.Errorf("acknowledged up to %v after the only arrival", l.Acked().Sub(sentAt(0)))
	}
}

func TestAViewerWhoStopsReportingCostsBoundedMemory(t *testing.T) {
	l := ledgerOf(30_000)
	if inFlight, _ := l.InFlight(); inFlight > 10_000*size {
		t.Errorf("%d packets are remembered", inFlight/size)
	}
	news := settle(l, 29_999, "+")
	if inFlight, since := l.InFlight(); news != "+" || inFlight != 0 || since != units.Never {
		t.Errorf("when it reports again: %q, with %d bytes in flight", news, inFlight)
	}
}

func TestOnlyWhatLeftDuringAHoldUpIsDoubted(t *testing.T) {
	l := ledgerOf(6)
	l.Doubt(sentAt(2), sentAt(3))
	if news := settle(l, 0, "++++++"); news != "++??++" {
		t.Errorf("got %q", news)
	}
}
