package relay

import (
	"testing"
	"time"
)

func TestABusyRelayLeavesAFullStandbyOnlyIfTheOthersHaveRoom(t *testing.T) {
	for _, tc := range []struct {
		rule         string
		others       func(*Load)
		keepsStandby bool
	}{
		{"the others have room", func(*Load) {}, false},
		{"the others have seats, which are all promised", func(l *Load) { l.Viewers, l.Room = l.Capacity-10, -100 }, true},
	} {
		f := newBeatingFleet(9)
		run := func(change func(*Load)) {
			for range 6 * time.Second / reviewEvery {
				f.pressure.note(f.now, busyFrom)
				f.step(change)
			}
		}
		run(func(*Load) {})
		c := f.cameras["cam"]
		standby := c.standby
		run(func(l *Load) {
			if l.Address == standby {
				l.Viewers, l.Room = l.Capacity, 0
			} else {
				tc.others(l)
			}
		})
		if kept := c.viewerRoute.Relays[0] == standby; kept != tc.keepsStandby {
			t.Errorf("%s: its viewers stood by on %s, and are told of %v", tc.rule, standby, c.viewerRoute.Relays)
		}
	}
}
