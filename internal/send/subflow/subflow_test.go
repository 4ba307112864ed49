package subflow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/subflow"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
	lost  = -1
)

func TestOnlyTheFirstPacketThatASubflowHoldsUpIsLost(t *testing.T) {
	// Packets leave 10 ms apart, on two subflows in turn. These are their arrivals, in milliseconds.
	for _, tc := range []struct {
		rule      string
		got, want []time.Duration
	}{
		{"a clean report stays", []time.Duration{0, 10, 20, 30, 40, 50}, []time.Duration{0, 10, 20, 30, 40, 50}},
		{"a queue stays", []time.Duration{0, 30, 60, 90, 120, 150}, []time.Duration{0, 30, 60, 90, 120, 150}},
		{"what waits behind a loss has crossed", []time.Duration{lost, 10, lost, 30, lost, 50}, []time.Duration{lost, 10, 20, 30, 40, 50}},
		{"in the queue that its neighbours met", []time.Duration{lost, 10, lost, 70, lost, 130}, []time.Duration{lost, 10, 40, 70, 100, 130}},
		{"a loss that TCP has repaired is one still", []time.Duration{55, 10, 55, 30, 55, 50}, []time.Duration{lost, 10, 20, 30, 50, 50}},
		{"two that were read out of turn are none", []time.Duration{11, 10, 20, 30, 40, 50}, []time.Duration{10, 10, 20, 30, 40, 50}},
	} {
		var reader subflow.Reader
		var ledger path.Ledger
		var report wire.Report
		for i, at := range tc.got {
			reader.Sent(ledger.NextSeq(), session.Subflow(i%2))
			ledger.Add(path.Sent{At: start.Add(time.Duration(i) * 10 * ms)})
			report.Arrivals = append(report.Arrivals, wire.Arrival{Received: at != lost, At: at * ms})
		}
		reader.Read(&report, &ledger, 40*ms)
		var read []time.Duration
		for _, a := range report.Arrivals {
			if read = append(read, a.At/ms); !a.Received {
				read[len(read)-1] = lost
			}
		}
		if !slices.Equal(read, tc.want) {
			t.Errorf("%s: read %d, want %d", tc.rule, read, tc.want)
		}
		ledger.Settle(nil, &report)
		if reader.Read(&report, &ledger, 40*ms); len(report.Arrivals) > 0 || reader.Awaits(&ledger) {
			t.Errorf("%s: the same report was news a second time", tc.rule)
		}
	}
}

func TestCongestionLimitsAllSubflowsAsItWouldOneConnection(t *testing.T) {
	// By RFC 5348's equation, one connection sends about 115 packets a second at 1% and 100 ms.
	packets := func(rtt, queue time.Duration) float64 {
		var losses subflow.Losses
		g := path.NewGauge()
		for i := range 20_000 {
			now := start.Add(time.Duration(i) * 5 * ms)
			samples := []path.Sample{{Sent: path.Sent{At: now, Size: 1200}, Arrived: time.Duration(now), Lost: i%100 == 99}}
			g.Take(now, now, samples)
			g.RTT, g.Standing = rtt, queue
			losses.Take(now, samples, &g)
		}
		return losses.Packets(&g, session.MaxSubflows)
	}
	if chance, queued := packets(100*ms, 0), packets(40*ms, 60*ms); chance < 3*115 || queued > 130 {
		t.Errorf("%.0f packets a second with chance losses, and %.0f with as many behind a queue", chance, queued)
	}
}

func TestAViewerThatOpensNoSubflowsIsAskedEverLessOften(t *testing.T) {
	var request subflow.Request
	var asked []int
	for second := range 200 {
		if count, due := request.Due(start.Add(time.Duration(second)*time.Second), second >= 10, 0); due && count == session.MaxSubflows {
			asked = append(asked, second)
		} else if due {
			t.Errorf("at %d s it was told to close what it had not", second)
		}
	}
	if want := []int{10, 12, 16, 24, 40, 72, 132, 192}; !slices.Equal(asked, want) {
		t.Errorf("asked at %v s, want %v", asked, want)
	}
}
