package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// fastestUnheard returns how fast a suspect on a link of 500 kbps pads, in a ramp of which no report comes.
func fastestUnheard(amend func(in *Input, padded units.Bitrate)) (fastest units.Bitrate) {
	w, m := newWorld(), &Member{sharing: evidence{rampsLeft: 2 * suspicionRamps}}
	_, w.now = w.Count(w.now, ramp.Period)
	deaf := false
	for range ramp.Period / tick {
		in := Input{Needs: &ladder, Cap: top, Own: 500 * units.Kbps, Limited: true, Spare: media.Deadline / 2, Gauge: &path.Gauge{Noise: time.Millisecond, Lag: 170 * time.Millisecond}, Clock: w}
		amend(&in, fastest)
		in.Deaf, deaf = in.Deaf && !deaf, deaf || in.Deaf // for one decision only
		fastest = max(fastest, m.Advance(w.now, &in, w.random).Pad.Rate)
		w.now = w.now.Add(tick)
	}
	return fastest
}

func TestARampEndsWithoutWaitingForReports(t *testing.T) {
	for _, tc := range []struct {
		rule        string
		amend       func(*Input, units.Bitrate)
		least, most units.Bitrate
	}{
		{"soon after the queue that the viewer has found by itself", func(*Input, units.Bitrate) {}, 600, 700},
		{"but where reports come in time, they stop it", func(in *Input, _ units.Bitrate) { in.Gauge.Lag /= 3 }, 2000, 20_000},
		{"and a policer's bucket must be emptied", func(in *Input, _ units.Bitrate) { in.Policed = true }, 2000, 20_000},
		{"for good once the relay has been deaf", func(in *Input, padded units.Bitrate) { in.Deaf = padded > 400*units.Kbps }, 400, 420},
	} {
		if got := fastestUnheard(tc.amend); got < tc.least*units.Kbps || got > tc.most*units.Kbps {
			t.Errorf("%s: it padded to %v", tc.rule, got)
		}
	}
}

func TestAViewerWhoCannotAffordARampIsNoSuspect(t *testing.T) {
	for spare, want := range map[time.Duration]bool{rampQueue: true, rampQueue / 2: false} {
		m := Member{spare: spare}
		if m.suspect(units.Instant(time.Hour), &path.Gauge{}); m.sharing.suspected() != want {
			t.Errorf("with %v to spare, suspected = %v", spare, !want)
		}
	}
}
