package share

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const mbps = units.Mbps

func TestARampReadsTheFairShare(t *testing.T) {
	for name, l := range map[string]*link{
		"of a plain queue":              {rate: 10 * mbps},
		"beside constant traffic":       {rate: 20 * mbps, cross: 10 * mbps},
		"behind a shaper's deep bucket": {rate: 10 * mbps, bucket: 150 * time.Millisecond},
	} {
		w := newWorld().address(0)
		viewers := w.join(10, l)
		w.run(3*ramp.Period + time.Second)
		for _, v := range viewers {
			if got := float64(v.level.Rate) / float64(mbps); math.Abs(got-1) > 0.04 {
				t.Errorf("%s: read %v of 1Mbps", name, v.level.Rate)
			}
		}
	}
}

func TestAQueueThatWasThereBeforeTheRampIsNoRoom(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(10, &link{rate: 3250 * units.Kbps, backlog: 200 * time.Millisecond}) // exactly full
	if w.run(4 * ramp.Period); layers(viewers)[media.Base] != 10 || !viewers[0].last.Standing {
		t.Errorf("layers %v, after a reading of %+v", layers(viewers), viewers[0].last.Reading)
	}
}

func TestAGroupHandsOut85PercentAFewAtATimeAndThenHolds(t *testing.T) {
	w, office := newWorld().address(0), &link{rate: 90 * mbps}
	viewers := w.join(40, office)
	w.run(15 * time.Second)
	if got := layers(viewers); got[media.Base] != 0 || w.fill(office) > 0.85 {
		t.Fatalf("the fair layer is the middle one, and a few may have leftovers, but they are on %v", got)
	}
	began := w.now
	w.run(75 * time.Second)
	if fill := w.fill(office); fill < 0.74 || fill > 0.85 || layers(viewers)[media.Base] != 0 {
		t.Errorf("layers %v fill %.2f", layers(viewers), fill)
	}
	for i, at := 2, w.changes(began); i < len(at); i++ {
		if at[i].Sub(at[i-2]) < time.Second {
			t.Fatalf("three changed layer within %v", at[i].Sub(at[i-2]))
		}
	}
	settled := w.now
	if w.run(100 * time.Second); len(w.changes(settled)) != 0 {
		t.Errorf("%d changes on a steady link", len(w.changes(settled)))
	}
}

func TestNewcomersGetTheirShareOutOfTheLeftovers(t *testing.T) {
	for _, away := range []bool{false, true} {
		w, office := newWorld().address(0), &link{rate: 45 * mbps}
		viewers := w.join(20, office)
		w.run(90 * time.Second)
		held, since := layers(viewers), w.now
		w.away = away
		if w.run(time.Minute); held[top] == 0 || len(w.changes(since)) != 0 {
			t.Errorf("bus away %t: layers %v did not hold, but became %v", away, held, layers(viewers))
		}
		viewers = append(viewers, w.join(4, office)...)
		if w.run(30 * time.Second); layers(viewers)[media.Base] != 0 || w.fill(office) > 0.85 {
			t.Errorf("bus away %t: layers %v fill %.2f", away, layers(viewers), w.fill(office))
		}
	}
}

func TestAQuietFallIsAnsweredWithOrWithoutAGroup(t *testing.T) {
	for name, w := range map[string]*world{"one address": newWorld().address(0), "an address each": newWorld()} {
		l := &link{rate: 110 * mbps}
		viewers := w.join(20, l)
		if w.run(40 * time.Second); layers(viewers)[top] != 20 {
			t.Errorf("%s: there is room for all on top, but they are on %v", name, layers(viewers))
		}
		l.rate = 78 * mbps // nothing queues
		if w.run(30 * time.Second); w.fill(l) > 0.85 || layers(viewers)[media.Base] != 0 {
			t.Errorf("%s: layers %v fill %.2f", name, layers(viewers), w.fill(l))
		}
	}
}

func TestTheLastOfACrowdTakesTheRoomThatTheOthersHaveLeft(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(4, &link{rate: 7 * mbps})
	w.run(6 * ramp.Period)
	if last := viewers[0]; last.now != middle || !last.allotted() {
		t.Fatalf("in the crowd it is on layer %d", last.now)
	}
	for _, v := range viewers[1:] {
		g := v.group
		g.Leave(&v.Member)
		if len(g.members) == 0 {
			w.groups = slices.DeleteFunc(w.groups, func(other *Group) bool { return other == g })
		}
	}
	w.viewers = viewers[:1]
	if w.run(6 * ramp.Period); viewers[0].now != top {
		t.Errorf("alone, it is on layer %d", viewers[0].now)
	}
}

func TestThumbnailsDoNotHoldDownTheViewerWhoWantsMore(t *testing.T) {
	for _, small := range []media.Layer{media.Base, middle} {
		w := newWorld().address(0)
		viewers := w.join(6, &link{rate: 1000 * mbps})
		for _, v := range viewers {
			v.highest = small
		}
		w.run(40 * time.Second)
		viewers[0].highest = top
		if w.run(2 * ramp.Period); viewers[0].now != top {
			t.Errorf("beside five who want layer %d, it is on layer %d", small, viewers[0].now)
		}
	}
}

func TestACarriersNATIsNotACrowd(t *testing.T) {
	w := newWorld().address(0)
	for _, rate := range []units.Bitrate{700, 1100, 1900, 2500, 3300} {
		w.join(1, &link{rate: rate * units.Kbps})
	}
	w.run(time.Minute)
	for _, v := range w.viewers {
		if v.share.Crowded || v.now != v.within(v.link.rate) {
			t.Errorf("on its own %v, a viewer has %+v", v.link.rate, v.share)
		}
	}
}

func TestAPolicersBucketIsNotTakenForItsRate(t *testing.T) {
	w := newWorld().address(0)
	l := &link{rate: 50 * mbps, bucket: 300 * time.Millisecond, polices: true}
	viewers := w.join(20, l)
	if w.run(30 * time.Second); layers(viewers)[media.Base] != 0 || w.fill(l) > 0.85 || w.fill(l) < 0.7 {
		t.Errorf("layers %v fill %.2f", layers(viewers), w.fill(l))
	}
}

func TestAToldCapacityIsOnlyACeiling(t *testing.T) {
	for _, tc := range []struct{ told, real units.Bitrate }{{20 * mbps, 100 * mbps}, {100 * mbps, 20 * mbps}} {
		w, l := newWorld().address(tc.told), &link{rate: tc.real}
		viewers := w.join(10, l)
		w.run(90 * time.Second)
		if l.rate = 20 * mbps; w.fill(l) > 0.85 || w.fill(l) < 0.7 || layers(viewers)[media.Base] != 0 {
			t.Errorf("told %v of %v: layers %v", tc.told, tc.real, layers(viewers))
		}
	}
}

func TestAViewerAloneAtItsAddressCostsTheBusNextToNothing(t *testing.T) {
	w := newWorld().address(0)
	w.groups = w.groups[:1]
	w.join(1, &link{rate: 8 * mbps})
	if w.run(time.Minute); w.messages > 5 {
		t.Errorf("%d messages in a minute", w.messages)
	}
}

func TestATallyMustAddUp(t *testing.T) {
	g := newWorld().address(0).groups[0]
	for _, message := range []string{`{`, `{}`, `{"relay":"relay-0"}`, `{"relay":"x","members":-1}`, `{"relay":"x","demand":{"reserved":9000000000000000000}}`, `{"relay":"x","link":{"capacity":{"n":-1}}}`} {
		if g.Heard([]byte(message)) == nil {
			t.Errorf("%s was taken", message)
		}
	}
}

func TestDelaysThatMoveTogetherAreOneQueue(t *testing.T) {
	sawtooth := func(period, offset time.Duration) *Member {
		m := new(Member)
		m.past.widest, m.needs[0].Live = 1000*units.Gbps, true
		m.needs[0].Wire = mbps
		for at := time.Minute; at < time.Minute+6*time.Second; at += 30 * time.Millisecond {
			m.delays.add(&path.Sample{Sent: path.Sent{At: units.Instant(at)}, Queue: offset + at%period/8})
		}
		return m
	}
	one, neighbour, stranger := sawtooth(time.Second, 0), sawtooth(time.Second, 20*time.Millisecond), sawtooth(1100*time.Millisecond, 0)
	twin := sawtooth(1100*time.Millisecond, 0) // on the stranger's camera, and a link like its own
	calm, calmToo := sawtooth(8, 0), sawtooth(8, 0)
	Correlate(units.Instant(time.Minute+6*time.Second), [][]*Member{{one}, {stranger, twin}, {calm}, {neighbour}, {calmToo}})
	if !one.sharing.known() || !neighbour.sharing.known() || stranger.sharing.known() || calm.sharing.known() {
		t.Errorf("scores: one %d, its neighbour %d, a stranger %d, on a calm link %d",
			one.sharing.score, neighbour.sharing.score, stranger.sharing.score, calm.sharing.score)
	}
}

func TestANewcomerWithNoAddressInCommonIsMadeRoomFor(t *testing.T) {
	w, l := newWorld(), &link{rate: 4700 * units.Kbps}
	viewers := w.join(1, l)
	w.run(40 * time.Second)
	viewers = append(viewers, w.join(1, l)...)
	if w.run(30 * time.Second); layers(viewers)[middle] != 2 {
		t.Errorf("2.35Mbps each is the middle layer, but they are on %v", layers(viewers))
	}
}

func TestPulsesFindTheShareOfALinkThatTCPKeepsFull(t *testing.T) {
	for each, want := range map[units.Bitrate]media.Layer{1100 * units.Kbps: media.Base, 2500 * units.Kbps: middle} {
		w := newWorld().address(0)
		viewers := w.join(20, &link{rate: 20 * each, download: true})
		if w.run(40 * time.Second); layers(viewers)[want] != 20 {
			t.Errorf("%v each is layer %d, but they are on %v", each, want, layers(viewers))
		}
	}
}

func TestWhileOneRelayStallsNoSettledMemberReadsARamp(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(9, &link{rate: 20 * mbps})
	w.run(time.Minute)
	var before int64
	for i := range 30 {
		viewers[0].Stalled(w.now.Add(-150*time.Millisecond), w.now)
		if w.run(time.Second); i == 5 {
			before = viewers[1].last.number
		}
	}
	if viewers[1].last.number != before {
		t.Error("a member on another relay read one")
	}
	if w.run(3 * ramp.Period); viewers[1].last.number == before {
		t.Error("it reads none afterwards either")
	}
}

func TestAGroupWithRoomForAllTakesOnlyEverySecondRamp(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(12, &link{rate: 1000 * mbps})
	w.run(10 * ramp.Period)
	for range 4 {
		if w.run(ramp.Period); viewers[0].last.number%2 != 0 || layers(viewers)[top] != len(viewers) {
			t.Fatalf("it took part in ramp %d, on layers %v", viewers[0].last.number, layers(viewers))
		}
	}
}

// Every report adds to a member's delays, but only a decision on a live layer tells it what layers need.
func TestAMemberThatHasNeverKnownARateIsLikeNoOther(t *testing.T) {
	pair := []*Member{new(Member), new(Member)}
	for _, m := range pair {
		for at := time.Minute; at < time.Minute+6*time.Second; at += 30 * time.Millisecond {
			m.delays.add(&path.Sample{Sent: path.Sent{At: units.Instant(at)}, Queue: at % time.Second / 8})
		}
	}
	if Correlate(units.Instant(time.Minute+6*time.Second), [][]*Member{pair[:1], pair[1:]}); pair[0].sharing.known() || !pair[0].narrow() {
		t.Errorf("its score is %d, and narrow is %v", pair[0].sharing.score, pair[0].narrow())
	}
}
