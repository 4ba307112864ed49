package client

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// lastOffer is a Shell that only keeps what it was last asked to dial.
type lastOffer struct {
	session.Shell
	session.Request
}

func (o *lastOffer) Dial(_ session.Address, request session.Request) session.ID {
	o.Request = request
	return 1
}

func TestAPublisherIsNoYoungerForHavingSlept(t *testing.T) {
	var offer lastOffer
	asleep := 9 * time.Hour // before it began
	shell := newAging(&offer, func() time.Duration { return asleep })
	asleep += time.Hour
	if shell.Dial("a", session.Request{Run: 1, Age: time.Minute}); offer.Age != time.Hour+time.Minute {
		t.Errorf("after a minute awake and an hour asleep, it says that it is %v old", offer.Age)
	}
}

func TestASleepIsMeasuredOnEverySystem(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, tc := range []struct {
		system          string
		hasUptime       bool
		runsOn          bool // Go's clock, in a sleep
		wallStep, added time.Duration
	}{
		{"Go's clock stops", true, false, 0, time.Hour},
		{"it runs on, so the age has the sleep already", true, true, 0, 0},
		{"the wall clock is set", true, false, 5 * time.Hour, time.Hour},
		{"there is only the wall clock", false, false, 0, time.Hour},
		{"and it is set for the first time", false, false, 50 * year, time.Hour},
		{"and it is set back", false, false, -5 * time.Hour, time.Hour},
	} {
		up, now, wall := 9*time.Hour, units.Instant(time.Minute), year
		slept := sleepMeter(func() (time.Duration, bool) { return up, tc.hasUptime }, func() (units.Instant, int64) { return now, int64(wall) })
		up, now, wall = up+time.Minute, now.Add(time.Minute), wall+time.Minute+tc.wallStep
		slept()
		if up, wall = up+time.Hour, wall+time.Hour; tc.runsOn {
			now = now.Add(time.Hour)
		}
		if got := slept(); got != tc.added {
			t.Errorf("%s: an hour's sleep adds %v, not %v", tc.system, got, tc.added)
		}
	}
}
