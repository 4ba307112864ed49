package viewer

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	start = units.Instant(time.Hour)
	ms    = time.Millisecond
)

func TestWhenTheOldRelayIsSureToHaveStopped(t *testing.T) {
	var (
		standby  = control.Pong{}
		running  = control.Pong{Epoch: 1}
		lapsed   = control.Pong{Epoch: 1, Why: control.NoLease}
		farewell = control.Pong{Epoch: control.Farewell}
	)
	for _, tc := range []struct {
		rule          string
		echoed, heard control.Pong
		after         time.Duration
		want          bool
	}{
		{"not within the lease", running, running, 700 * ms, false},
		{"once it has run out", running, running, 700*ms + margin, true},
		{"when it says that it has lapsed", running, lapsed, 0, true},
		{"unless an echo that restarts it is on its way", lapsed, lapsed, 0, false},
		{"or it may not have started yet", standby, lapsed, 0, false},
		{"when it says farewell, whatever was echoed", lapsed, farewell, 0, true},
	} {
		l := lease{length: 700 * ms}
		l.echo(start, tc.echoed)
		l.hear(start, tc.heard)
		if got := l.over(start.Add(tc.after)); got != tc.want {
			t.Errorf("%s: over = %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestALeaseGrowsOnlyWhenRoundTripsKeepComingCloseToIt(t *testing.T) {
	const length, slow, quick = 900 * ms, 800 * ms, 100 * ms
	for _, tc := range []struct {
		rule  string
		apart time.Duration
		rtts  []time.Duration
		want  time.Duration
	}{
		{"a way back that stays full", 150 * ms, []time.Duration{slow, slow, slow}, longestLease},
		{"not a hiccup", 150 * ms, []time.Duration{slow, slow, quick, slow}, length},
		{"nor a relay that wakes and answers all at once", ms, []time.Duration{slow, slow, slow, slow}, length},
	} {
		l := lease{length: length}
		l.extend(start)
		for i, rtt := range tc.rtts {
			l.lengthen(start.Add(time.Duration(i)*tc.apart), rtt)
		}
		if l.length != tc.want || l.over(start.Add(tc.want)) {
			t.Errorf("%s: the lease is %v, and ends after %v; want %v", tc.rule, l.length, l.ends.Sub(start), tc.want)
		}
	}
}

func TestWhichLayerIsProven(t *testing.T) {
	type stretch struct {
		layer media.Layer // NoLayer for a freeze
		lasts time.Duration
	}
	for _, tc := range []struct {
		rule      string
		delivered []stretch
		want      media.Layer
	}{
		{"base, if none has lasted", []stretch{{2, time.Second}}, 0},
		{"the last to run for two seconds", []stretch{{1, 3 * time.Second}, {2, time.Second}}, 1},
		{"a freeze starts the two seconds again", []stretch{{2, 1500 * ms}, {media.NoLayer, 300 * ms}, {2, 1500 * ms}}, 0},
		{"a step down counts at once", []stretch{{2, 3 * time.Second}, {1, 100 * ms}}, 1},
	} {
		var p proof
		now := start
		for _, s := range tc.delivered {
			for end := now.Add(s.lasts); now < end; now = now.Add(33 * ms) {
				if s.layer != media.NoLayer {
					p.delivered(now, media.Frame{Layer: s.layer, Keyframe: true}, false)
				}
			}
		}
		if got := p.message().Layer; got != tc.want {
			t.Errorf("%s: layer %d, want %d", tc.rule, got, tc.want)
		}
	}
}

func TestWhatTheNextRelayIsToldToWaitOut(t *testing.T) {
	const length, pledge, bond = 900 * ms, 400 * ms, 77
	// heard returns a lease whose relay was last heard so long after its pledge.
	heard := func(after time.Duration) lease {
		l := lease{length: length, pledge: pledge}
		l.hear(start, control.Pong{Epoch: 1, Echo: control.StampAt(start), Bond: bond})
		l.extend(start.Add(after))
		return l
	}
	for _, tc := range []struct {
		rule     string
		leases   []lease // the viewer leaves each when the first is due
		wait     time.Duration
		wantBond control.Bond
	}{
		{"the credit, with the bond on it", []lease{heard(300 * ms)}, control.Credit, bond},
		{"nothing, if the pledge had run out: the viewer has waited itself", []lease{heard(pledge)}, 0, 0},
		{"one bond does not speak for two leases", []lease{heard(300 * ms), heard(100 * ms)}, control.Credit, 0},
	} {
		var left remnant
		var ping control.Ping
		now := tc.leases[0].due()
		for _, l := range tc.leases {
			left.add(now, l)
		}
		if left.tell(now, &ping); ping.Wait < tc.wait || ping.Wait > tc.wait+ms || ping.Bond != tc.wantBond {
			t.Errorf("%s: wait %v and bond %d, want %v and %d", tc.rule, ping.Wait, ping.Bond, tc.wait, tc.wantBond)
		}
	}
}

func TestWhichKeyframesMayEndAFreeze(t *testing.T) {
	for _, tc := range []struct {
		rule      string
		layer     media.Layer
		gap, step time.Duration // since the last frame was shown, and captured
		want      bool
	}{
		{"one of the proven layer", 1, 500 * ms, 500 * ms, true},
		{"not one of a layer only just reached", 2, 500 * ms, 500 * ms, false},
		{"unless the gap was no freeze", 2, 150 * ms, 150 * ms, true},
		{"or no frame was missed", 2, 250 * ms, 40 * ms, true},
	} {
		p := proof{proven: 1, layer: 2, last: start, interval: 40 * ms}
		if got := p.allows(start.Add(tc.gap), media.Frame{Layer: tc.layer, Keyframe: true, Timestamp: p.stamp.Add(tc.step)}, false); got != tc.want {
			t.Errorf("%s: allowed = %v", tc.rule, got)
		}
	}
}

func TestOnlyAKeyframeEndsAFreezeUntilAFailoverIsOver(t *testing.T) {
	const interval = 40 * ms
	for _, tc := range []struct {
		rule        string
		failedOver  bool
		lasted, gap time.Duration
		want        bool
	}{
		{"a repaired frame does not", true, 400 * ms, 250 * ms, true},
		{"a shorter gap is no freeze", true, 400 * ms, 150 * ms, false},
		{"a picture that has lasted is like any other", true, 1200 * ms, 250 * ms, false},
		{"and so is a first picture", false, 400 * ms, 250 * ms, false},
	} {
		var p proof
		for d := time.Duration(0); d <= tc.lasted; d += interval {
			p.delivered(start.Add(d), media.Frame{Keyframe: d == 0, Timestamp: media.Timestamp(0).Add(d)}, tc.failedOver && d == 0)
		}
		if got := p.needsKeyframe(p.last.Add(tc.gap), media.Frame{}); got != tc.want {
			t.Errorf("%s: needs a keyframe = %v", tc.rule, got)
		}
	}
}
