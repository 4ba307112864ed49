package wire

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The top bit of a reference time is set for half of a receiver's life, and is no sign.
func TestArrivalsAreNeverNegative(t *testing.T) {
	for days := range time.Duration(26) {
		var recorder Recorder
		var report Report
		recorder.Record(1, units.Instant(time.Hour+days*24*time.Hour))
		if err := report.Parse(recorder.Append(nil, 1)); err != nil || report.Arrivals[0].At < 0 {
			t.Errorf("from a receiver that has been up for %d days: %+v, %v", days, report.Arrivals, err)
		}
	}
}

func TestALateArrivalMayComeFromJustBeforeTheClockWraps(t *testing.T) {
	const wrap = units.Instant((1 << 24) * 64 * time.Millisecond)
	var recorder Recorder
	var report Report
	var times []time.Duration
	for seq, at := range []time.Duration{time.Millisecond, -time.Millisecond, 2 * time.Millisecond} {
		recorder.Record(uint16(seq), wrap.Add(at))
		if err := report.Parse(recorder.Append(nil, 1)); err != nil {
			t.Fatal(err)
		}
		if times = append(times, report.Arrivals[0].At); times[seq] != at {
			t.Fatalf("arrivals at 1, -1 and 2 ms were read as %v", times)
		}
	}
}
