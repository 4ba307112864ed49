package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestLateReportsAreTrustedOnlyWhenAllHaveBeenLateForASecond(t *testing.T) {
	const every, wait = 50 * time.Millisecond, 300 * time.Millisecond
	var d lag
	now := units.Instant(time.Hour)
	for range 2 { // one report on time starts the count again
		for since := time.Duration(0); since < 2*habitAfter; since, now = since+every, now.Add(every) {
			if got, want := d.read(now, now.Add(-wait)), since < habitAfter; got != want {
				t.Fatalf("after %v of late reports, doubtful is %v", since, got)
			}
		}
		if d.read(now, now) {
			t.Error("a report read on time is in doubt")
		}
	}
}

func TestTheLeastLatenessThatARelayTellsOfCanBecomeAHabit(t *testing.T) {
	var d lag
	now := units.Instant(time.Hour)
	for end := now.Add(2 * habitAfter); now < end; now = now.Add(50 * time.Millisecond) {
		if d.read(now, now.Add(-Late)) {
			t.Fatal("a report that is only just late is in doubt")
		}
	}
	if !d.habitual() {
		t.Error("it is no habit, so every probe would be interrupted")
	}
}
