package share

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// lone is a viewer on the middle layer, with an address of its own, whose link has carried 5 Mbps. It is told its readings.
type lone struct {
	Member
	*world
	in Input
}

func newLone() *lone {
	l := &lone{world: newWorld()}
	l.in = Input{Needs: &ladder, Layer: middle, Cap: top, Own: 5 * mbps, Spare: media.Deadline, Gauge: &path.Gauge{Noise: time.Millisecond}, Clock: l.world}
	l.ramps, l.beat.number = 4*newcomer, -2
	l.follow(l.now, &l.in)
	return l
}

// onBeat has it read the next ramp that everybody takes part in.
func (l *lone) onBeat(r Reading) {
	l.now = l.now.Add(Period)
	l.beat = ramp{l.beat.number + 2, l.now.Add(-Period / 2)}
	l.doing, l.solo = part{number: l.beat.number, video: ladder[middle].Wire, weight: 1}, false
	l.sweep = sweep{trace: trace{ramp: l.beat}, video: ladder[middle].Wire, reading: r}
	l.weigh(l.now, &l.in, l.random)
}

// offBeat answers, if it has asked.
func (l *lone) offBeat(r Reading) {
	if l.solo {
		l.sweep.reading = r
		l.weigh(l.now, &l.in, l.random)
	}
}

func full(kbps units.Bitrate) Reading   { return Reading{Level: kbps * units.Kbps, Full: true} }
func passed(kbps units.Bitrate) Reading { return Reading{Level: kbps * units.Kbps} }

func TestCompanyIsALinkThatCarriesMoreOffTheBeat(t *testing.T) {
	dropping := Reading{Level: 800 * units.Kbps, Full: true, Dropped: true}
	for _, tc := range []struct {
		rule  string
		ramps [][2]Reading // on the beat, and off it
		want  bool
	}{
		{"twice more alone is company", [][2]Reading{{full(2000)}, {full(2000), passed(2500)}, {full(2000), passed(2500)}, {full(2000)}}, true},
		{"once may be other traffic that ended", [][2]Reading{{full(2000)}, {full(2000), passed(2500)}, {full(2000), full(2000)}, {full(2000)}}, false},
		{"a limit that is read a little late is no more", [][2]Reading{{full(2000)}, {full(2000), full(2200)}, {full(2000), full(2200)}, {full(2000)}}, false},
		{"nor is a link that goes on growing", [][2]Reading{{full(1500)}, {full(1500), passed(2000)}, {full(2000), passed(2600)}, {full(2600)}}, false},
		{"twice full under its own video needs no asking", [][2]Reading{{full(800)}, {full(800)}}, true},
		{"unless the two differ", [][2]Reading{{full(800)}, {full(500)}}, false},
		{"or the link was dropping packets", [][2]Reading{{dropping}, {dropping}}, false},
		{"or no ramp had passed the lowest layer yet", [][2]Reading{{full(250)}, {full(250)}}, false},
	} {
		l := newLone()
		for _, r := range tc.ramps {
			l.onBeat(r[0])
			l.offBeat(r[1])
		}
		if l.company.known() != tc.want {
			t.Errorf("%s: it has %d signs", tc.rule, l.company.signs)
		}
	}
}

func TestCompanyIsForgottenWhenRampsDoNotBearItOut(t *testing.T) {
	for rule, r := range map[string][2]Reading{
		"the link ends there off the beat too": {full(2000), full(2000)},
		"it has room for all on the top layer": {full(8000), passed(10_000)},
		"a download keeps it full":             {{Standing: true}},
	} {
		l := newLone()
		l.company.presume(presumed)
		for range 4 {
			l.onBeat(r[0])
			l.offBeat(r[1])
		}
		if l.company.known() {
			t.Errorf("%s: it still has %d signs", rule, l.company.signs)
		}
	}
}

func TestALinkThatEndsAloneTooIsNoCrowdsWhileItEndsThere(t *testing.T) {
	l := newLone()
	l.company.presume(presumed)
	l.onBeat(full(2000))
	l.offBeat(full(2000))
	l.onBeat(full(2000))
	if l.company.presume(presumed); l.company.known() {
		t.Error("its likeness to others still counts")
	}
	l.onBeat(full(1500))
	if l.company.presume(presumed); !l.company.known() {
		t.Error("nothing counts, though the link has changed")
	}
}

func TestOnlyALinkThatContradictsItselfIsSuspect(t *testing.T) {
	congested := func(l *lone) { l.in.Congested = true }
	for _, tc := range []struct {
		rule    string
		befalls []func(*lone)
		want    bool
	}{
		{"congestion well under what it has carried", []func(*lone){congested}, true},
		{"but not near that", []func(*lone){func(l *lone) { l.in.Layer = top }, congested}, false},
		{"nor beside a download", []func(*lone){func(l *lone) { l.in.Elastic = true }, congested}, false},
		{"nor on a radio, which also stands still", []func(*lone){func(l *lone) {
			l.Observe([]path.Sample{{Sent: path.Sent{At: l.now}}, {Sent: path.Sent{At: l.now.Add(tick)}, Queue: 80 * time.Millisecond}}, l.in.Gauge)
		}, congested}, false},
		{"room for a layer well over where it has just ended", []func(*lone){
			func(l *lone) { l.in.Own, l.in.Most, l.in.Limited = 2*mbps, 2*mbps, true },
			func(l *lone) { l.in.Own, l.in.Most, l.in.Target = 5*mbps, 5*mbps, 4*mbps },
		}, true},
		{"but after a minute that is a link which has grown", []func(*lone){
			func(l *lone) { l.ramps, l.in.Own, l.in.Most, l.in.Limited = young, 2*mbps, 2*mbps, true },
			func(l *lone) { l.in.Own, l.in.Most, l.in.Target = 5*mbps, 5*mbps, 4*mbps },
		}, false},
		{"a relay's backlog is none, also just after a failover", []func(*lone){func(l *lone) {
			l.ramps = 0
			l.Resume(l.now, Proof{Layer: middle})
			l.Stalled(l.now.Add(-time.Second), l.now)
		}, congested}, false},
	} {
		l := newLone()
		l.ramps = newcomer + 1
		for _, befall := range tc.befalls {
			befall(l)
			l.follow(l.now, &l.in)
		}
		if l.company.suspected() != tc.want {
			t.Errorf("%s: suspected is %t", tc.rule, !tc.want)
		}
	}
}

func TestANewcomerWhoFindsCompanyGivesUpWhatItTookAlone(t *testing.T) {
	for ramps, want := range map[int]media.Layer{1: media.Base, 4 * newcomer: middle} {
		l := newLone()
		l.ramps = ramps
		l.follow(l.now, &l.in)
		l.company.presume(presumed)
		if l.follow(l.now, &l.in); l.fair != want {
			t.Errorf("after %d ramps it is held to layer %d", ramps, l.fair)
		}
	}
}

func TestALinkThatFillsJustWhenACrowdsDoesIsTheCrowds(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		crowd int
		level units.Bitrate
		want  bool
	}{
		{"at the same moment as two", 2, 2000, true},
		{"one may be chance", 1, 2000, false},
		{"40 ms later is another link", 2, 2100, false},
	} {
		l := newLone()
		l.ramps = newcomer + 1
		l.onBeat(full(tc.level))
		members := []*Member{&l.Member}
		for range tc.crowd {
			n := newLone()
			n.company.presume(presumed)
			n.onBeat(full(2000))
			members = append(members, &n.Member)
		}
		if Correlate(l.now, [][]*Member{members}); l.company.known() != tc.want {
			t.Errorf("%s: it has %d signs", tc.rule, l.company.signs)
		}
	}
}

func TestOneRiseInCommonIsEnoughOnlyForNewSuspectsWhoHaveFoundRoom(t *testing.T) {
	for _, tc := range []struct {
		ramps  int
		widest units.Bitrate
		want   bool
	}{{1, 5 * mbps, true}, {newcomer + 1, 5 * mbps, false}, {1, mbps, false}} {
		pair := []*lone{newLone(), newLone()}
		for _, l := range pair {
			l.ramps, l.habit.widest = tc.ramps, tc.widest
			l.company.suspect(l.now)
			for ago := 5 * time.Second; ago > 0; ago -= 30 * time.Millisecond { // the buffer fills in 600 ms, and stays full
				l.history.add(&path.Sample{Sent: path.Sent{At: l.now.Add(-ago)}, Queue: min(max(2*time.Second-ago, 0)/4, 150*time.Millisecond)})
			}
		}
		if Correlate(pair[0].now, [][]*Member{{&pair[0].Member}, {&pair[1].Member}}); pair[0].company.known() != tc.want {
			t.Errorf("%+v: it has %d signs", tc, pair[0].company.signs)
		}
	}
}

func TestStraysAreGovernedOnlyOnceTheirShareHasSettled(t *testing.T) {
	l := newLone()
	g := NewStrays(octave(2*mbps), "relay", port{world: l.world})
	g.Join(l.now, &l.Member)
	for i := range settledAfter {
		l.agree(true, true, true)
		if l.onBeat(full(2000)); l.governed() != (i == settledAfter-1) {
			t.Errorf("after %d readings governed is %t", i+1, l.governed())
		}
	}
}

// carrier has so many viewers at one address, on links of their own that all differ.
func carrier(customers int) *world {
	w := newWorld().address(0)
	for i := range customers {
		w.join(1, &link{rate: (600 + 450*units.Bitrate(i)) * units.Kbps})
	}
	return w
}

func TestACarriersCustomersSoonHaveTheLayersOfTheirOwnLinks(t *testing.T) {
	w := carrier(20)
	w.run(3 * Period)
	for _, v := range w.viewers {
		if v.now != v.within(v.link.rate) {
			t.Errorf("on its own %v, a viewer is on layer %d", v.link.rate, v.now)
		}
	}
	w.run(3 * Period)
	for _, v := range w.viewers {
		if v.share.Crowded {
			t.Errorf("on its own %v, a viewer still has %d signs of company", v.link.rate, v.company.signs)
		}
	}
}

func TestACarriersAddressSaysNothingOfANewcomer(t *testing.T) {
	w := carrier(20)
	w.run(time.Minute)
	if v := w.join(1, &link{rate: 2 * mbps})[0]; v.company.suspected() {
		t.Errorf("it has %d signs of company", v.company.signs)
	}
}

func TestAViewerIsNotItsOwnNeighbourForLong(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(2, &link{rate: 3 * mbps}) // one viewer, and its session on the relay that it has left
	if w.run(time.Second / 2); !viewers[1].share.Crowded {
		t.Fatal("two at one address are not taken for neighbours")
	}
	w.viewers = slices.Delete(w.viewers, 0, 1)
	if w.run(2 * Period); w.viewers[0].share.Crowded {
		t.Errorf("it still has %d signs of company", w.viewers[0].company.signs)
	}
}
