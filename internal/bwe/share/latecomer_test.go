package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// late returns a new viewer, on a relay with a crowd that is 40 to 50 ms away and has 1 Mbps each.
func late(amend func(*lone)) (*lone, *Group) {
	l := newLone()
	l.Member, l.in.Layer, l.in.Gauge.RTT, l.in.Gauge.Reported = Member{}, media.Base, 45*time.Millisecond, l.now
	g := NewRateGroup(octave(mbps), "relay", port{world: l.world})
	g.link.Capacity = ramp.Level{Rate: mbps, Full: true, N: ramp.SettledAfter}
	l.Arrive([]Crowd{{g, 40 * time.Millisecond, 50 * time.Millisecond}})
	amend(l)
	l.follow(l.now, &l.in)
	return l, g
}

func TestOnlyANewViewerAsFarAwayAsACrowdWaitsForItsRamp(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		amend func(*lone)
		want  bool
	}{
		{"as far away", func(*lone) {}, true},
		{"nearer", func(l *lone) { l.in.Gauge.RTT = 30 * time.Millisecond }, false},
		{"farther", func(l *lone) { l.in.Gauge.RTT = 70 * time.Millisecond }, false},
		{"after a failover", func(l *lone) { l.in.Moved = true }, false},
		{"a thumbnail", func(l *lone) { l.in.Cap = media.Base }, false},
	} {
		l, g := late(tc.amend)
		if held, room := l.sharing.suspected(), g.roomExpected(l.now); held != tc.want || room > 0 != tc.want {
			t.Errorf("%s: held is %t, and the crowd keeps %v for it", tc.rule, held, room)
		}
	}
}

func TestAStrangerIsLetGoByOneRampAndCostsTheCrowdItsRoomOnce(t *testing.T) {
	l, g := late(func(*lone) {})
	l.together(passed(6000))
	if l.follow(l.now, &l.in); l.expectedBy != nil || l.sharing.suspected() {
		t.Errorf("expected is %t, and suspected %t", l.expectedBy != nil, l.sharing.suspected())
	}
	next, _ := late(func(n *lone) { n.crowds[0].group = g })
	if room := g.roomExpected(next.now); room != 0 || next.expectedBy != g {
		t.Errorf("the crowd keeps %v for the next", room)
	}
}

func TestACrowdForgetsALatecomerWhoHasLeft(t *testing.T) {
	l, g := late(func(*lone) {})
	if room := g.roomExpected(l.now.Add(2 * ramp.Period)); room != 0 || len(g.expected) != 0 {
		t.Errorf("it keeps %v for %d", room, len(g.expected))
	}
}

func TestALatecomerWhoJoinsInItsCrowdsRampDoesNotTakeThatQueueForDistance(t *testing.T) {
	l, g := late(func(l *lone) {
		member := newLone()
		member.in.Gauge.Queue = 25 * time.Millisecond
		member.follow(member.now, &member.in)
		member.agree(true, true)
		member.group, member.settled = l.crowds[0].group, true
		member.group.members = []*Member{&member.Member}
		l.in.Gauge.RTT += member.in.Gauge.Queue
	})
	if l.expectedBy != g {
		t.Error("it is taken for a stranger")
	}
}
