package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// measured returns a group of ten on one relay, whose ramps have found the link full at 20 Mbps.
func measured() *Group {
	g := &Group{self: "here", share: ramp.Span{Least: 2 * mbps, Most: 2 * mbps}}
	g.total.Demand.Size, g.sizes[0] = 10, 10
	for range ramp.SettledAfter {
		g.reads(all(10, 2*mbps))
	}
	return g
}

// all is a ramp that so many found full at one level.
func all(n int, level units.Bitrate) outcome {
	return outcome{Heavy: poll{Read: n, Full: n, Level: level, Agreed: n}, Weight: float64(n)}
}

func (g *Group) reads(o outcome) {
	g.tallies.of(g.self).Ramp = o
	g.conclude(o.Number)
}

func TestWhatARampSaysOfTheCapacity(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		amend func(*Group, *outcome)
		want  units.Bitrate
	}{
		{"it is what was being sent", func(*Group, *outcome) {}, 15 * mbps},
		{"those who did not pad count too", func(_ *Group, o *outcome) { o.Idle = mbps }, 16 * mbps},
		{"those who stopped at their edges count with less", func(g *Group, o *outcome) { g.meanEdge, o.Capped = mbps, 4 }, 13 * mbps},
		{"behind a policer it is what got through", func(_ *Group, o *outcome) { o.Policed, o.Passed = 10, 9*mbps }, 9 * mbps},
		{"a fall is not believed while many are between relays", func(_ *Group, o *outcome) { *o = all(8, 1500*units.Kbps) }, 20 * mbps},
		{"nor when a policer's bucket runs out where it always does", func(g *Group, o *outcome) {
			g.bounded, g.link.Policed, g.link.Onset, o.Dropped, o.Policed, o.Passed = true, true, 15*mbps, 10, 10, 5*mbps
		}, 20 * mbps},
	} {
		g, o := measured(), all(10, 1500*units.Kbps)
		tc.amend(g, &o)
		g.reads(o)
		if g.reads(o); !ramp.Same(g.link.Capacity.Rate, tc.want) {
			t.Errorf("%s: it is %v, want %v", tc.rule, g.link.Capacity.Rate, tc.want)
		}
	}
}

func TestAfterOneOutlierNobodyIsRaisedOrLowered(t *testing.T) {
	for level, want := range map[units.Bitrate]ramp.Span{mbps: {Least: 10 * mbps, Most: 20 * mbps}, 3 * mbps: {Least: 20 * mbps, Most: 20 * mbps}} {
		g := measured()
		if g.reads(all(10, level)); g.room() != want {
			t.Errorf("after a reading of %v each, the room is %+v", level, g.room())
		}
	}
}

func TestACapacityThatMostReadOnlyOnceIsForgotten(t *testing.T) {
	g, split := &Group{self: "here"}, all(10, mbps)
	g.reads(all(10, 2*mbps))
	split.Heavy.Agreed = 4
	if g.reads(split); g.room().Least != 0 {
		t.Errorf("the room is %+v", g.room())
	}
}

func TestWhoIsBehindTheBottleneck(t *testing.T) {
	for _, tc := range []struct {
		rule                    string
		level                   units.Bitrate
		proven, split, behindIt bool
	}{
		{"one who reads as most do", 2100, false, false, true},
		{"not one who stops well before", 1500, true, false, false},
		{"nor one who goes on", 3000, false, false, false},
		{"unless it has been proved to be", 3000, true, false, true},
		{"with no majority, a proven member who reads as before", 2000, true, true, true},
		{"but not one who reads otherwise", 3000, true, true, false},
	} {
		m := Member{last: part{weight: 1, Reading: full(tc.level)}}
		if tc.proven {
			m.agreements = ramp.SettledAfter
		}
		if measured().agrees(&m, &finding{poll: all(10, 2*mbps).Heavy, majority: !tc.split}) != tc.behindIt {
			t.Error(tc.rule)
		}
	}
}

func TestOfTwoWhoDifferTheOneWhoFoundALimitIsBelieved(t *testing.T) {
	if p := merge([]poll{pollOf(full(2000)), pollOf(ramp.Reading{Level: 12 * mbps})}); p.Level != 2*mbps {
		t.Errorf("the poll is %+v", p)
	}
}

func TestHowFarAGroupsRampGoes(t *testing.T) {
	const wanted = 4 * mbps
	policed := func(g *Group) { g.link.Policed, g.link.Onset = true, 30*mbps }
	for _, tc := range []struct {
		rule   string
		number int64
		amend  func(*Group)
		past   units.Bitrate
		queue  time.Duration
	}{
		{"just far enough to read a known capacity again", 2, func(*Group) {}, 2 * mbps, gentle},
		{"until a report stops it, if the last one missed", 2, func(g *Group) { g.link.Missed = 1 }, wanted, deep},
		{"no further than a far member's frames can bear", 2, func(g *Group) { g.total.Demand.Late = media.Deadline - 80*time.Millisecond }, 2 * mbps, 20 * time.Millisecond},
		{"only to a capacity that is configured", 2, func(g *Group) { g.configured = 15 * mbps }, 1500 * units.Kbps, shallow},
		{"it leaves a policer's bucket alone", 2, policed, 2 * mbps, shallow},
		{"but for one ramp in a few", recheckPolicer, policed, 3 * mbps, graze},
	} {
		g := measured()
		tc.amend(g)
		if past, queue := g.reach(tc.number, wanted, 0); !ramp.Same(past, tc.past) || queue != tc.queue {
			t.Errorf("%s: it goes %v past %v", tc.rule, queue, past)
		}
	}
}
