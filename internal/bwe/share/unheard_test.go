package share

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// site returns 18 viewers whose stated capacity is the middle layer each, on a link that has far more.
func site() (*world, *link) {
	w, l := newWorld().address(30*mbps), &link{rate: 200 * mbps}
	w.join(18, l)
	w.run(time.Minute)
	return w, l
}

// kill ends the first relay, and returns the viewers that it had.
func (w *world) kill() (had []*viewer) {
	w.cut, had = w.groups[0], slices.Clone(w.viewers)
	w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.group == w.cut })
	return slices.DeleteFunc(had, func(v *viewer) bool { return v.group != w.cut })
}

// arrive has viewers begin on the second relay, with what they had proved or afresh.
func (w *world) arrive(viewers []*viewer, resumed bool) {
	for _, v := range viewers {
		proof := v.Save()
		if v.Member, v.share, v.sent, v.arrived = (Member{}), (Share{}), nil, resumed; resumed {
			v.Resume(w.now, proof)
		}
		w.groups[1].Join(w.now, &v.Member)
		w.viewers = append(w.viewers, v)
	}
}

func TestLayersHoldWhileOneRelayIsUnheardAndWhenItIsBack(t *testing.T) {
	for relay := range 3 {
		w, _, _ := settledOffice()
		since := w.now
		w.cut = w.groups[relay]
		w.run(time.Minute)
		w.cut = nil
		if w.run(30 * time.Second); len(w.changes(since)) != 0 || w.groups[1].isolated {
			t.Errorf("relay %d: %d changes of layer, and isolated is %t", relay, len(w.changes(since)), w.groups[1].isolated)
		}
	}
}

func TestAStatedCapacityHoldsWhileOneRelayIsUnheard(t *testing.T) {
	w, l := site()
	w.cut = w.groups[0]
	w.run(time.Minute)
	w.join(6, l) // as many as it has, but too late to be the same
	w.run(30 * time.Second)
	if l.rate = 30 * mbps; w.fill(l) > 0.85 {
		t.Errorf("layers %v fill %.2f", layers(w.viewers), w.fill(l))
	}
}

func TestADeadRelayIsForgottenWhenItsViewersHaveCome(t *testing.T) {
	for rule, tc := range map[string]struct {
		after   time.Duration
		resumed bool
	}{"at once": {time.Second, true}, "much later": {time.Minute, true}, "as plain players do": {30 * time.Second, false}} {
		w, _ := site()
		had := w.kill()
		w.run(tc.after)
		w.arrive(had, tc.resumed)
		if w.run(2 * ramp.Period); w.groups[2].isolated || w.groups[2].shares() != 18 {
			t.Errorf("%s: isolated is %t, with %v shares", rule, w.groups[2].isolated, w.groups[2].shares())
		}
	}
}

func TestADeadRelayWhoseViewersNeverComeHoldsNobodyLow(t *testing.T) {
	w, l := newWorld().address(0), &link{rate: 22 * mbps}
	w.join(18, l)
	w.run(time.Minute)
	w.kill()
	if w.run(30 * time.Second); layers(w.viewers)[media.Base] != 0 || w.fill(l) > 0.85 {
		t.Errorf("layers %v fill %.2f", layers(w.viewers), w.fill(l))
	}
}

func TestASilentRelaysPartOfAStatedCapacityIsNotKeptForEver(t *testing.T) {
	w, l := site()
	w.kill()
	w.run(longestUnheard + time.Minute)
	if l.rate = 30 * mbps; w.fill(l) < 0.7 || w.fill(l) > 0.85 {
		t.Errorf("layers %v fill %.2f", layers(w.viewers), w.fill(l))
	}
}

func TestARelayThatIsGivenUpAndComesBackUpsetsNobody(t *testing.T) {
	w, l := newWorld().address(0), &link{rate: 28 * mbps}
	w.join(18, l)
	w.run(time.Minute)
	since := w.now
	w.cut = w.groups[0]
	if w.run(longestUnheard + time.Minute); w.groups[1].isolated {
		t.Error("it is still waited for")
	}
	w.cut = nil
	if w.run(30 * time.Second); len(w.changes(since)) != 0 {
		t.Errorf("%d changes of layer", len(w.changes(since)))
	}
}

func TestARelayThatIsHeardAndSendsNoTallyHasNoMembers(t *testing.T) {
	w, _ := site()
	w.kill()
	for _, g := range w.groups {
		g.Heed(func(now units.Instant, _ session.Address) units.Instant { return now })
	}
	if w.run(3 * ramp.Period); w.groups[1].isolated {
		t.Error("it is still waited for")
	}
}

func TestARelayThatComesWhileAnotherIsUnheardLearnsOfItFromTheRest(t *testing.T) {
	w, l := site()
	w.cut = w.groups[0]
	w.run(2 * ramp.Period)
	g := NewGroup("here", true, 30*mbps, "relay-3", port{w, 3})
	w.groups = append(w.groups, g)
	v := &viewer{link: l, joined: w.now, highest: top}
	g.Join(w.now, &v.Member)
	w.viewers = append(w.viewers, v)
	if w.run(4 * ramp.Period); !g.isolated || v.now == top {
		t.Errorf("isolated is %t, and its viewer is on layer %d", g.isolated, v.now)
	}
}

func TestViewersWhoFailOverTogetherStayWithTheirAddress(t *testing.T) {
	w, _ := site()
	had := w.kill()
	w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.group == w.groups[1] })
	w.viewers = w.viewers[:1]
	w.run(ramp.Period)
	w.groups[1] = NewGroup("here", false, 0, "relay-1", port{w, 1})
	w.arrive(had, true)
	for range 8 {
		if w.run(round / 2); !w.groups[1].introduced {
			t.Fatal("they are taken for strangers")
		}
	}
}

// The others cannot tell it from one that has died, whose part must not be kept for ever.
func TestAStatedCapacityHoldsHoweverLongOneRelayIsUnheard(t *testing.T) {
	if testkit.KnownBug(t, `layers .* fill`) {
		return
	}
	w, l := site()
	w.cut = w.groups[0]
	w.run(longestUnheard + time.Minute)
	if l.rate = 30 * mbps; w.fill(l) > 0.85 {
		t.Errorf("layers %v fill %.2f", layers(w.viewers), w.fill(l))
	}
}
