package ramp

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestOneOddReadingIsNoChangeButTwoAlikeAre(t *testing.T) {
	var l Level
	for i, step := range []struct{ read, want units.Bitrate }{
		{2000, 2000}, {2000, 2000}, {2000, 2000}, {900, 2000}, {2000, 2000}, {900, 2000}, {500, 2000}, {500, 500},
	} {
		if l.Take(Reading{Level: step.read, Full: true}, false); l.Rate != step.want {
			t.Fatalf("after reading %d the level is %d, want %d", i, l.Rate, step.want)
		}
	}
}

func TestALimitJustUnderWhatUsedToPassIsBelievedTheSecondTime(t *testing.T) {
	var l Level
	for range remembered {
		l.Take(Reading{Level: 4300}, false)
	}
	l.Take(Reading{Level: 3950, Full: true}, false)
	if l.Take(Reading{Level: 3950, Full: true}, false); l.Rate != 3950 {
		t.Errorf("the level is %d", l.Rate)
	}
}

func TestAWaryLevelDoesNotRiseOnOneReading(t *testing.T) {
	var l Level
	for i, step := range []struct{ read, want units.Bitrate }{{2000, 2000}, {3000, 2000}, {4000, 4000}} {
		if l.Take(Reading{Level: step.read, Full: true}, true); l.Rate != step.want {
			t.Fatalf("after reading %d the level is %d, want %d", i, l.Rate, step.want)
		}
	}
}
