package health

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestARelayOnABusyHostLeavesOnlyWhileTheRegionCanSpareIt(t *testing.T) {
	peers := func(n, room int) Region {
		return slices.Repeat(Region{{Ready: true, Room: room, Report: &Report{}}}, n)
	}
	now := units.Instant(time.Hour)
	m := NewMonitor(now)
	for _, step := range []struct {
		rule   string
		lasts  time.Duration
		region Region
		want   Cause
	}{
		{"not among few peers", 5 * time.Second, peers(8, 100), ""},
		{"nor if they keep too little room for the loss of a zone", 5 * time.Second, peers(12, 10), ""},
		{"but if they have enough", 2 * time.Second, peers(12, 20), CPU},
		{"it stays away while they have any", time.Minute, peers(12, 0), CPU},
		{"and is back at once when they have none", SampleEvery, peers(12, -1), ""},
		{"it does not leave by the room that it has brought", 50 * time.Second, peers(12, 20), ""},
		{"but does after a minute", 15 * time.Second, peers(12, 20), CPU},
		{"a zone that is down has used up the room", time.Minute, append(peers(8, -50), make(Region, 4)...), CPU},
	} {
		for end := now.Add(step.lasts); now < end; now = now.Add(SampleEvery) {
			s := Sample{Stolen: 0.7}
			if m.Impaired() == "" { // or it has handed its viewers on
				s.Seated, s.Stalled = 100, true
			}
			m.Note(now, s)
			m.Judge(now, step.region)
		}
		if m.Impaired() != step.want {
			t.Errorf("%s: impaired = %q", step.rule, m.Impaired())
		}
	}
}
