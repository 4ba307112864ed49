package units_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestRateSizeAndTimeEachFollowFromTheOtherTwo(t *testing.T) {
	for _, tc := range []struct {
		rule string
		rate units.Bitrate
		size units.Bytes
		took time.Duration
	}{
		{"a byte is eight bits", 8, 1, time.Second},
		{"a packet on a slow link", 400 * units.Kbps, 1200, 24 * time.Millisecond},
		{"a day of a whole fleet overflows nothing", 64 * units.Gbps, 8e9 * 86400, 24 * time.Hour},
	} {
		if rate, size, took := tc.size.Over(tc.took), tc.rate.In(tc.took), tc.rate.TimeFor(tc.size); rate != tc.rate || size != tc.size || took != tc.took {
			t.Errorf("%s: got %v, %d bytes and %v, want %v, %d and %v", tc.rule, rate, size, took, tc.rate, tc.size, tc.took)
		}
	}
}

func TestNoTimeGivesNoRate(t *testing.T) {
	for _, d := range []time.Duration{0, -time.Second} {
		if rate := units.Bytes(1200).Over(d); rate != 0 {
			t.Errorf("1200 bytes in %v is %v, want zero", d, rate)
		}
	}
}

func TestRatesPrintInTheLargestUnitThatFits(t *testing.T) {
	for rate, want := range map[units.Bitrate]string{345_000: "345kbps", 1_000_000: "1Mbps", 3_685_400: "3.685Mbps", 66e9: "66Gbps"} {
		if got := rate.String(); got != want {
			t.Errorf("%d prints as %q, want %q", int64(rate), got, want)
		}
	}
}

func TestLeastRemembersForOneToTwoMemories(t *testing.T) {
	const memory = 3 * time.Second
	for _, tc := range []struct {
		rule        string
		everySecond []time.Duration // zero adds nothing
		want        time.Duration
	}{
		{"the smallest wins", []time.Duration{5, 2, 7}, 2},
		{"it lasts a memory wherever it falls", []time.Duration{9, 9, 9, 2, 9, 9, 9}, 2},
		{"it is forgotten in the end", []time.Duration{2, 9, 9, 9, 9, 9, 9, 9, 9}, 9},
		{"a long silence forgets everything", []time.Duration{2, 0, 0, 0, 0, 0, 0, 9}, 9},
	} {
		var least units.Least
		for i, d := range tc.everySecond {
			if least.Known() != (i > 0) {
				t.Errorf("%s: known = %v after %d s", tc.rule, least.Known(), i)
			}
			if d != 0 {
				least.Add(units.Instant(time.Hour+time.Duration(i)*time.Second), d, memory)
			}
		}
		if got := least.Value(); got != tc.want {
			t.Errorf("%s: got %d, want %d", tc.rule, got, tc.want)
		}
	}
}
