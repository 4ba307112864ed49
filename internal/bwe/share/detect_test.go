package share

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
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
	l.ramps, l.ramp.Number = 4*newcomer, -2
	l.follow(l.now, &l.in)
	return l
}

// together has it read the next ramp that everybody takes part in.
func (l *lone) together(r ramp.Reading) {
	l.now = l.now.Add(ramp.Period)
	l.ramp = ramp.Ramp{Number: l.ramp.Number + 2, Began: l.now.Add(-ramp.Period / 2)}
	l.part, l.repeating = part{number: l.ramp.Number, video: ladder[middle].Wire, weight: 1}, false
	l.sweep = ramp.Sweep{Video: ladder[middle].Wire, Reading: r}
	l.sweep.Ramp = l.ramp
	l.takeReading(l.now, &l.in, l.random)
}

// byItself answers, if it repeats the ramp.
func (l *lone) byItself(r ramp.Reading) {
	if l.repeating {
		l.sweep.Reading = r
		l.takeReading(l.now, &l.in, l.random)
	}
}

func full(kbps units.Bitrate) ramp.Reading { return ramp.Reading{Level: kbps * units.Kbps, Full: true} }
func lossy(kbps units.Bitrate) ramp.Reading {
	return ramp.Reading{Level: kbps * units.Kbps, Full: true, Dropped: true}
}
func passed(kbps units.Bitrate) ramp.Reading { return ramp.Reading{Level: kbps * units.Kbps} }

func TestASharedLinkCarriesMoreInARampRepeatedAlone(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		ramps [][2]ramp.Reading // in the common ramp, and off it
		want  bool
	}{
		{"twice more alone is company", [][2]ramp.Reading{{full(2000)}, {full(2000), passed(2500)}, {full(2000), passed(2500)}, {full(2000)}}, true},
		{"once may be other traffic that ended", [][2]ramp.Reading{{full(2000)}, {full(2000), passed(2500)}, {full(2000), full(2000)}, {full(2000)}}, false},
		{"a limit that is read a little late is no more", [][2]ramp.Reading{{full(2000)}, {full(2000), full(2200)}, {full(2000), full(2200)}, {full(2000)}}, false},
		{"nor is a link that goes on growing", [][2]ramp.Reading{{full(1500)}, {full(1500), passed(2000)}, {full(2000), passed(2600)}, {full(2600)}}, false},
		{"nor a download, which drops packets at any level", [][2]ramp.Reading{{full(3000)}, {full(3000), passed(4000)}, {lossy(2000), passed(2600)}, {lossy(1500)}}, false},
		{"twice full under its own video needs no asking", [][2]ramp.Reading{{full(800)}, {full(800)}}, true},
		{"unless the two differ", [][2]ramp.Reading{{full(800)}, {full(500)}}, false},
		{"or the link was dropping packets", [][2]ramp.Reading{{lossy(800)}, {lossy(800)}}, false},
		{"or no ramp had passed the lowest layer yet", [][2]ramp.Reading{{full(250)}, {full(250)}}, false},
	} {
		l := newLone()
		for _, r := range tc.ramps {
			l.together(r[0])
			l.byItself(r[1])
		}
		if l.sharing.known() != tc.want {
			t.Errorf("%s: its score is %d", tc.rule, l.sharing.score)
		}
	}
}

func TestSharingIsForgottenWhenRampsDoNotBearItOut(t *testing.T) {
	for rule, r := range map[string][2]ramp.Reading{
		"the link ends there alone too":        {full(2000), full(2000)},
		"it has room for all on the top layer": {full(8000), passed(10_000)},
		"a download keeps it full":             {{Standing: true}},
	} {
		l := newLone()
		l.sharing.presume(presumed)
		for range 4 {
			l.together(r[0])
			l.byItself(r[1])
		}
		if l.sharing.known() {
			t.Errorf("%s: it still has a score of %d", rule, l.sharing.score)
		}
	}
}

func TestALinkThatEndsAloneTooIsNoCrowdsWhileItEndsThere(t *testing.T) {
	l := newLone()
	l.sharing.presume(presumed)
	l.together(full(2000))
	l.byItself(full(2000))
	l.together(full(2000))
	if l.sharing.presume(presumed); l.sharing.known() {
		t.Error("its likeness to others still counts")
	}
	l.group = &Group{byRate: true, members: []*Member{&l.Member}}
	if l.group.admit(l.last.number, &poll{Read: 5, Full: 5, Agreed: 5, Level: 2 * mbps}, certain); l.established() {
		t.Error("a rate group has let it in")
	}
	l.together(full(1500))
	if l.sharing.presume(presumed); !l.sharing.known() {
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
		{"nor through more jitter than Wi-Fi has", []func(*lone){func(l *lone) { l.in.Gauge.Noise = disorderly }, congested}, false},
		{"a ramp that fills it under that", []func(*lone){func(l *lone) { l.together(full(300)) }}, true},
		{"unless its keyframes could", []func(*lone){func(l *lone) { l.past.widest = 400 * units.Kbps; l.together(full(300)) }}, false},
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
		if l.sharing.suspected() != tc.want {
			t.Errorf("%s: suspected is %t", tc.rule, !tc.want)
		}
	}
}

func TestANewcomerWhoFindsNeighboursGivesUpWhatItTookAlone(t *testing.T) {
	for ramps, want := range map[int]media.Layer{1: media.Base, 4 * newcomer: middle} {
		l := newLone()
		l.ramps = ramps
		l.follow(l.now, &l.in)
		l.sharing.presume(presumed)
		if l.follow(l.now, &l.in); l.fair != want {
			t.Errorf("after %d ramps it is held to layer %d", ramps, l.fair)
		}
	}
}

func TestALinkThatFillsJustWhenACrowdsDoesIsTheCrowds(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		ramps int
		crowd int
		level units.Bitrate
		want  bool
	}{
		{"at the same moment as two", young - 1, 2, 2000, true},
		{"one may be chance", young - 1, 1, 2000, false},
		{"40 ms later is another link", young - 1, 2, 2100, false},
		{"a link that has long been alone has more likely changed", young, 2, 2000, false},
	} {
		l := newLone()
		l.ramps = tc.ramps
		l.together(full(tc.level))
		members := []*Member{&l.Member}
		for range tc.crowd {
			n := newLone()
			n.sharing.presume(presumed)
			n.together(full(2000))
			members = append(members, &n.Member)
		}
		if Correlate(l.now, [][]*Member{members}); l.sharing.known() != tc.want {
			t.Errorf("%s: its score is %d", tc.rule, l.sharing.score)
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
			l.ramps, l.past.widest = tc.ramps, tc.widest
			l.sharing.suspect(l.now)
			for ago := 5 * time.Second; ago > 0; ago -= 30 * time.Millisecond { // the buffer fills in 600 ms, and stays full
				l.delays.add(&path.Sample{Sent: path.Sent{At: l.now.Add(-ago)}, Queue: min(max(2*time.Second-ago, 0)/4, 150*time.Millisecond)})
			}
		}
		if Correlate(pair[0].now, [][]*Member{{&pair[0].Member}, {&pair[1].Member}}); pair[0].sharing.known() != tc.want {
			t.Errorf("%+v: its score is %d", tc, pair[0].sharing.score)
		}
	}
}

func TestARateGroupAllotsLayersOnlyOnceItsShareHasSettled(t *testing.T) {
	l := newLone()
	g := NewRateGroup(octave(2*mbps), "relay", port{world: l.world})
	g.Join(l.now, &l.Member)
	for i := range ramp.SettledAfter {
		l.agree(true, true)
		if l.together(full(2000)); l.allotted() != (i == ramp.SettledAfter-1) {
			t.Errorf("after %d readings allotted is %t", i+1, l.allotted())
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
	w.run(3 * ramp.Period)
	for _, v := range w.viewers {
		if v.now != v.within(v.link.rate) {
			t.Errorf("on its own %v, a viewer is on layer %d", v.link.rate, v.now)
		}
	}
	w.run(3 * ramp.Period)
	for _, v := range w.viewers {
		if v.share.Crowded {
			t.Errorf("on its own %v, a viewer still has a score of %d", v.link.rate, v.sharing.score)
		}
	}
}

func TestACarriersAddressSaysNothingOfANewcomer(t *testing.T) {
	w := carrier(20)
	w.run(time.Minute)
	if v := w.join(1, &link{rate: 2 * mbps})[0]; v.sharing.suspected() {
		t.Errorf("its score is %d", v.sharing.score)
	}
}

func TestAViewerIsNotItsOwnNeighbourForLong(t *testing.T) {
	w := newWorld().address(0)
	viewers := w.join(2, &link{rate: 3 * mbps}) // one viewer, and its session on the relay that it has left
	w.viewers = slices.Delete(w.viewers, 0, 1)
	if w.run(ramp.Period / 2); !viewers[1].share.Crowded {
		t.Fatal("the other has had no time to get a picture")
	}
	if w.run(2 * ramp.Period); w.viewers[0].share.Crowded {
		t.Errorf("it still has a score of %d", w.viewers[0].sharing.score)
	}
}

// atAddress returns a viewer who has so many others at its address, all on the middle layer or the top.
func atAddress(others int) *lone {
	l := newLone()
	l.group = &Group{introduced: true, share: ramp.Span{Least: 2 * mbps, Most: 2 * mbps}}
	l.group.total.Members = others + 1
	l.group.total.Demand.Trials = upgrades{1, mbps}
	l.group.total.Demand.Padding[middle], l.group.total.Demand.Padding[top] = upgrades{1, l.edge(middle)}, upgrades{1, l.edge(top)}
	l.sharing.introduce()
	return l
}

func TestAPopulousAddressMustProveItselfAndAHouseholdNeedNot(t *testing.T) {
	for others, trusted := range map[int]bool{1: true, populous: false} {
		l := atAddress(others)
		_, l.now = l.Count(l.now, ramp.Period)
		if l.Advance(l.now, &l.in, l.random); l.allotted() != trusted || l.part.weight != 1 != trusted {
			t.Errorf("with %d others: allotted %t, and it pads to %.2f of the ramp", others, l.allotted(), l.part.weight)
		}
		l.together(full(2000))
		if l.byItself(passed(2500)); l.sharing.score > presumed != trusted {
			t.Errorf("with %d others one gain makes a score of %d", others, l.sharing.score)
		}
	}
}

func TestTheFewOfACarriersCustomersWhoReadAlikeAreNoMajority(t *testing.T) {
	g, alike := atAddress(19).group, &finding{poll: poll{Read: 4, Full: 4, Agreed: 4, Level: 2 * mbps}, readers: 4}
	for alone, want := range map[int]bool{0: true, 16: false} {
		if g.total.Alone = alone; g.isMajority(alike) != want {
			t.Errorf("with %d of 20 on links of their own, a majority is %t", alone, !want)
		}
	}
}

func TestArrivingViewersWhoReadAlikeEndInOneRateGroup(t *testing.T) {
	for settled, want := range map[bool]string{false: octave(1700 * units.Kbps), true: octave(1500 * units.Kbps)} {
		l := ungrouped()
		l.together(full(1700))
		NewRateGroup(octave(1500*units.Kbps), "relay", port{world: l.world}).Join(l.now, &l.Member)
		if l.settled, l.verified = settled, false; l.RateGroup() != want {
			t.Errorf("settled %t: just over the edge of its octave it belongs in %s", settled, l.RateGroup())
		}
	}
}

func TestARampThatWasNotBelievedIsNotRepeated(t *testing.T) {
	l := newLone()
	l.sharing.presume(presumed)
	l.together(full(1500))
	l.ramp.Number-- // the next is one that the neighbours may sit out
	if l.together(full(3000)); l.repeating {
		t.Error("it would read the same alone, and take that for a private link")
	}
}

func TestANewSuspectWhoseLinkIsOverloadedStartsAgainAtOnce(t *testing.T) {
	l := newLone()
	l.ramps = 1
	l.follow(l.now, &l.in)
	for i := range 100 {
		at := l.now.Add(time.Duration(i) * tick)
		l.in.Gauge.Take(at, at, []path.Sample{{Sent: path.Sent{At: at, Size: 1200}, Arrived: time.Duration(at), Lost: i%4 == 0}})
	}
	l.in.Congested = true
	if l.follow(l.now, &l.in); l.fair != media.Base {
		t.Errorf("it is held to layer %d", l.fair)
	}
}

func TestAViewerWhoHasLongBeenAloneWaitsForDelaysToMatchTwice(t *testing.T) {
	l := newLone()
	if l.meet(l.now); l.sharing.known() {
		t.Fatal("one match was enough")
	}
	if l.meet(l.now.Add(2 * bins * bin)); !l.sharing.known() {
		t.Error("two are not")
	}
}
