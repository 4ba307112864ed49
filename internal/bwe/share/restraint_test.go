package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// goes has the viewer take each of some layers, so long after the last.
func (l *lone) goes(after time.Duration, layers ...media.Layer) {
	for _, layer := range layers {
		l.now, l.in.Layer = l.now.Add(after), layer
		l.follow(l.now, &l.in)
		l.restrain(l.now, &l.in)
	}
}

// restless returns a viewer behind a policer who has lost the middle layer twice, soon after climbing to it.
func restless() *lone {
	l := newLone()
	l.in.Policed = true
	l.goes(10*time.Second, media.Base, middle, media.Base)
	return l
}

func TestOnlyAViewerWhoseClimbsKeepFailingBehindAPolicerIsHeld(t *testing.T) {
	for _, tc := range []struct {
		rule            string
		after           time.Duration
		layers          []media.Layer
		policed, wished bool
		want            bool
	}{
		{"two climbs that failed", 10 * time.Second, []media.Layer{media.Base, middle, media.Base}, true, false, true},
		{"one leaves room for another", 10 * time.Second, []media.Layer{media.Base}, true, false, false},
		{"a layer that lasted has not failed", proving, []media.Layer{media.Base, middle, media.Base}, true, false, false},
		{"a queue would have shown its neighbours", 10 * time.Second, []media.Layer{media.Base, middle, media.Base}, false, false, false},
		{"its own wishes are no failures", 10 * time.Second, []media.Layer{media.Base, middle, media.Base, middle, media.Base}, true, true, false},
	} {
		l := newLone()
		l.in.Policed = tc.policed
		for _, layer := range tc.layers {
			if tc.wished {
				l.in.Cap = layer
			}
			l.goes(tc.after, layer)
		}
		l.in.Cap = top
		if l.goes(tick, media.Base); l.restraint.held != tc.want {
			t.Errorf("%s: held is %t", tc.rule, !tc.want)
		}
	}
}

func TestARestlessViewerClimbsByTheRoomThatItHasWhileEverybodyPads(t *testing.T) {
	for _, tc := range []struct {
		rule string
		read ramp.Reading
		want media.Layer
	}{
		{"its own probes have found only the neighbours' share", full(1000), media.Base},
		{"one ramp is enough on a link that has grown", passed(6000), top},
	} {
		l := restless()
		l.together(tc.read)
		if l.goes(tick, media.Base); l.restraint.held && l.fair != tc.want || !l.restraint.held && tc.want != top {
			t.Errorf("%s: held is %t, to layer %d", tc.rule, l.restraint.held, l.fair)
		}
	}
}

func TestARestlessViewerIsLetGoIfNoRampCanBeRead(t *testing.T) {
	l := restless()
	if l.goes(unreadFor, media.Base); l.restraint.held {
		t.Error("it is still held")
	}
}

func TestARestlessViewerIsLetGoOnceItHasFoundItsCrowdBehindAQueue(t *testing.T) {
	l := restless()
	l.agree(true, true)
	if l.goes(tick, media.Base); l.restraint.held {
		t.Error("it is still held")
	}
}

func TestTheNextRelayDoesNotHoldARestlessViewer(t *testing.T) {
	l, next := restless(), newLone()
	next.in.Policed = true
	next.Resume(next.now, l.Save())
	if next.goes(tick, media.Base); !l.restraint.held || next.restraint.held {
		t.Errorf("held is %t on the first relay, and %t on the next", l.restraint.held, next.restraint.held)
	}
}

func TestARestlessViewerTakesTheLayerThatRampsHaveAllowed(t *testing.T) {
	l := restless()
	l.restraint.allowed = middle
	if l.goes(tick, media.Base); !l.restraint.held || l.fair != middle {
		t.Errorf("held is %t, to layer %d", l.restraint.held, l.fair)
	}
}

func TestARateGroupGivesNoLeftoversToAMemberWhoHasNoChangesLeft(t *testing.T) {
	for changes, want := range map[int]bool{1: true, tooManyChanges: false} {
		l := newLone()
		l.goes(2*proving, []media.Layer{media.Base, middle, media.Base}[:changes]...)
		l.group, l.agreed, l.passedOverUntil = NewRateGroup(octave(mbps), "relay", port{world: l.world}), true, 0
		if _, wants := l.wants(l.now, 0); wants != want {
			t.Errorf("after %d changes, it may have them: %t", changes, wants)
		}
	}
}
