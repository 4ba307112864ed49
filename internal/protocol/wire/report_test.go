package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"

	"github.com/steadycast/steadycast/internal/base/units"
)

const ms = time.Millisecond

// traffic calls arrive for packets that meet losses, pauses and reordering, and
// whose numbers wrap, and report every so often.
func traffic(seed uint64, from time.Duration, arrive func(seq uint16, at time.Duration), report func()) {
	random, at := rand.New(rand.NewPCG(seed, 0)), from
	for seq := uint16(64000); seq < 3000 || seq >= 64000; seq++ {
		at += time.Duration(random.IntN(8)) * Tick
		switch random.IntN(100) {
		case 0:
			seq += uint16(random.IntN(40))
		case 1:
			at += 100 * ms
		case 2:
			arrive(seq+1, at)
			arrive(seq, at+Tick)
			seq, at = seq+1, at+Tick
			continue
		case 3, 4, 5:
			report()
		}
		arrive(seq, at)
	}
	report()
}

func TestReportsSayWhenEachPacketArrived(t *testing.T) {
	const beforeTheWrap = 1<<32*Tick - time.Second
	for seed := range uint64(20) {
		var recorder Recorder
		var report Report
		want, got := map[uint16]time.Duration{}, map[uint16]time.Duration{}
		traffic(seed, beforeTheWrap, func(seq uint16, at time.Duration) {
			recorder.Record(seq, units.Instant(at))
			want[seq] = at
		}, func() {
			for recorder.Pending() {
				packet, count := recorder.Append(nil, 1), report.Count
				var theirs rtcp.TransportLayerCC
				if err, theirErr := report.Parse(packet), theirs.Unmarshal(packet); err != nil || theirErr != nil {
					t.Fatalf("seed %d: %v; Pion: %v", seed, err, theirErr)
				}
				if len(got) > 0 && report.Count != count+1 || int(theirs.PacketStatusCount) != len(report.Arrivals) {
					t.Fatalf("seed %d: report %d after %d; Pion reads %v", seed, report.Count, count, theirs)
				}
				collect(got, &report)
			}
		})
		compare(t, got, want)
	}
}

func TestWeReadPionsReports(t *testing.T) {
	for seed := range uint64(20) {
		var report Report
		recorder := twcc.NewRecorder(1)
		want, got := map[uint16]time.Duration{}, map[uint16]time.Duration{}
		traffic(seed, time.Hour, func(seq uint16, at time.Duration) {
			recorder.Record(2, seq, at.Microseconds())
			want[seq] = at
		}, func() {
			for _, theirs := range recorder.BuildFeedbackPacket() {
				packet, _ := theirs.Marshal()
				if err := report.Parse(packet); err != nil {
					t.Fatal(err)
				}
				collect(got, &report)
			}
		})
		compare(t, got, want)
	}
}

func collect(into map[uint16]time.Duration, r *Report) {
	for i, a := range r.Arrivals {
		if a.Received {
			into[r.Base+uint16(i)] = a.At
		}
	}
}

func compare(t *testing.T, got, want map[uint16]time.Duration) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("%d packets reported, of %d", len(got), len(want))
	}
	const some = 64100
	first := uint16(some)
	for want[first] == 0 {
		first++
	}
	for seq, at := range want {
		if off := got[seq] - got[first] - (at - want[first]); off.Abs() > Tick {
			t.Fatalf("packet %d is reported %v off", seq, off)
		}
	}
}

func TestWhatARecorderReportsAfter(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		before, after []uint16
		base          uint16
		received      []bool
	}{
		{"a gap", []uint16{1}, []uint16{4}, 2, []bool{false, false, true}},
		{"a late packet: it again, and all since", []uint16{1, 3, 4}, []uint16{2}, 2, []bool{true, true, true}},
		{"a duplicate: nothing", []uint16{1, 2}, []uint16{1}, 0, nil},
		{"an outage of over half the numbers", []uint16{1}, []uint16{50000}, 50001 - maxRecorded, make([]bool, perReport)},
	} {
		var recorder Recorder
		var report Report
		for _, seqs := range [][]uint16{tc.before, tc.after} {
			for _, seq := range seqs {
				recorder.Record(seq, 1e9)
			}
			report = Report{}
			_ = report.Parse(recorder.Append(nil, 1))
		}
		if report.Base != tc.base || !slices.EqualFunc(report.Arrivals, tc.received, func(a Arrival, b bool) bool { return a.Received == b }) {
			t.Errorf("%s: from %d, %v", tc.rule, report.Base, report.Arrivals)
		}
	}
}

// A viewer of the top layer reports 18 packets, 20 times a second.
func BenchmarkReport(b *testing.B) {
	var recorder Recorder
	var report Report
	var packet []byte
	var seq uint16
	build := func() {
		for range 18 {
			seq++
			recorder.Record(seq, units.Instant(time.Duration(seq)*ms))
		}
		packet = recorder.Append(packet[:0], 1)
	}
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			build()
		}
	})
	b.Run("parse", func(b *testing.B) {
		for build(); b.Loop(); {
			_ = report.Parse(packet)
		}
	})
}
