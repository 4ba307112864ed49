package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// follower returns a rate group with no members here, which has heard of a settled crowd on another relay.
func follower(w *world, read outcome) *Group {
	g := NewRateGroup(octave(mbps), "here", port{world: w})
	g.link.Capacity = ramp.Level{Rate: mbps, Full: true, N: ramp.SettledAfter}
	*g.tallies.of("there") = tally{
		Relay: "there", Members: 20, Near: 40 * time.Millisecond, Far: 50 * time.Millisecond, Ramp: read,
		Demand: demand{Size: 20, Surplus: [media.MaxLayers]upgrades{middle: {5, 5 * mbps}}},
	}
	g.count(w.now)
	return g
}

func TestARelayWithNoneOfACrowdIsSilentUntilALatecomerComesToIt(t *testing.T) {
	w := newWorld()
	g := follower(w, outcome{})
	if g.publish(); g.Close() || w.messages != 0 {
		t.Fatalf("it has stopped following the group, or sent %d messages", w.messages)
	}
	l, _ := late(func(l *lone) { l.Arrive(Crowds(map[string]*Group{octave(mbps): g})) })
	if kept := g.tallies.of("here").Demand.Expected; l.expectedBy != g || w.messages != 1 || kept == 0 {
		t.Errorf("expected is %t, and %d messages ask for %v", l.expectedBy == g, w.messages, kept)
	}
}

func TestOnlyARelayThatPlannedARampReadsACapacityFromIt(t *testing.T) {
	for _, planned := range []int64{0, 2} {
		g := follower(newWorld(), outcome{Number: 2, Planned: true, Weight: 20, Heavy: poll{Read: 20, Full: 20, Agreed: 20, Level: 3 * mbps}})
		g.planned = planned
		if g.conclude(2); (g.link.Newest == 3*mbps) != (planned == 2) {
			t.Errorf("having planned ramp %d, it read %v from ramp 2", planned, g.link.Newest)
		}
	}
}

func TestAShareAtTheEdgeOfTwoOctavesGoesWithTheLargerGroup(t *testing.T) {
	larger := map[string]*Group{octave(mbps): follower(newWorld(), outcome{})}
	for reading, want := range map[ramp.Reading]bool{full(780): true, full(600): false} {
		l := newLone()
		l.group, l.sharing.score = NewGroup("address", false, 0, "here", port{world: l.world}), presumed
		l.believe(reading)
		if name := l.RateGroupAmong(larger); (larger[name] != nil) != want {
			t.Errorf("a share of %v goes with %q", reading.Level, name)
		}
	}
}

func TestALaterClimbTakesTwoReadingsWithRoom(t *testing.T) {
	for readings, want := range map[[2]ramp.Reading]bool{{full(2000), full(3000)}: true, {full(1000), full(3000)}: false} {
		l := newLone()
		l.filled, l.part.weight = true, 1
		l.believe(readings[0])
		if l.believe(readings[1]); l.mayClimb(middle) != want {
			t.Errorf("after %v and %v it may climb: %t", readings[0].Level, readings[1].Level, !want)
		}
	}
}

func TestAFarViewersRepeatedRampIsReportedBeforeTheNext(t *testing.T) {
	l := newLone()
	l.in.Gauge.Lag, l.ramp.Began = 400*time.Millisecond, l.now.Add(-ramp.Period/2)
	for range 100 {
		l.sweep = ramp.Sweep{Reading: full(2000)}
		l.repeatAfterRamp(l.now, l.in.Gauge, l.random)
		if reported := l.sweep.From.Add(l.in.Gauge.Lag).Sub(l.ramp.Began); !l.sweep.Open || reported > ramp.Period {
			t.Fatalf("its first packet is reported %v into the period", reported)
		}
	}
}

func TestOneReadingIsNotEnoughForALayerFarOverTheShareAtItsAddress(t *testing.T) {
	l, g := newLone(), NewGroup("address", false, 0, "here", port{})
	g.introduced, g.link.Capacity.Full, g.share = true, true, ramp.Span{Least: mbps, Most: mbps}
	l.group, l.part.weight = g, 1
	g.total.Members = populous
	if l.believe(passed(12_000)); l.mayClimb(top) || !l.mayClimb(middle) {
		t.Errorf("it may take the top layer: %t, and the middle one: %t", l.mayClimb(top), l.mayClimb(middle))
	}
	if l.believe(passed(12_000)); !l.mayClimb(top) {
		t.Error("nor are two")
	}
}

// inCrowd returns a viewer who has read a ramp as a rate group did.
func inCrowd() (*lone, *Group) {
	l := newLone()
	g := follower(l.world, outcome{})
	g.Join(l.now, &l.Member)
	l.together(full(1000))
	l.agree(true, true)
	return l, g
}

func TestOneOddReadingTakesNobodyOutOfItsCrowd(t *testing.T) {
	for _, odd := range []ramp.Reading{full(500), full(9000), passed(12_000)} {
		l, g := inCrowd()
		if l.together(odd); l.RateGroup() != g.name() || !l.allotted() || l.next == top {
			t.Errorf("after %+v it belongs in %q, allotted is %t, and it plans on layer %d", odd, l.RateGroup(), l.allotted(), l.next)
		}
	}
}

func TestAViewerTakesItsRateGroupToTheNextRelay(t *testing.T) {
	l, g := inCrowd()
	var moved Member
	moved.Resume(l.now, l.Save())
	NewGroup("address", false, 0, "there", port{world: l.world}).Join(l.now, &moved)
	if moved.RateGroup() != g.name() || moved.sharing.score != l.sharing.score {
		t.Errorf("it belongs in %q, with a score of %d", moved.RateGroup(), moved.sharing.score)
	}
	for forged := range 256 {
		var m Member
		if m.Resume(l.now, Proof{Sharing: int8(forged)}); m.sharing.score < 0 || m.sharing.score > certain {
			t.Errorf("%d makes a score of %d", int8(forged), m.sharing.score)
		}
	}
}

func TestVideoAboveTheLevelCountsTowardARateGroupsShare(t *testing.T) {
	read := all(20, mbps)
	read.Number, read.Heads, read.Idle = 2, 20, 10*mbps
	g := follower(newWorld(), read)
	if g.conclude(2); g.link.Newest != 3*mbps/2 {
		t.Errorf("it read %v", g.link.Newest)
	}
}
