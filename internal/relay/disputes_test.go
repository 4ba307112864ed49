package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// deniesRival reports whether the relay's list, or its word to viewers, is that the camera has no second publisher.
func (b *bench) deniesRival() (inList, toViewers bool) {
	for _, l := range b.list().List(anyCamera) {
		inList = !l.Contested && !l.ContestedUnknown
	}
	c := b.cameras["cam"]
	return inList, c != nil && c.video.Rival(b.now) == media.Rival{}
}

func (p *pair) neverDeniesRival(t *testing.T, d time.Duration, here, there []*rival) {
	t.Helper()
	for passed := 100 * ms; passed <= d; passed += 100 * ms {
		p.shown(100*ms, here, there)
		for name, b := range map[string]*bench{"here": p.here, "there": p.there} {
			if inList, toViewers := b.deniesRival(); inList || toViewers {
				t.Fatalf("after %v, %s: no rival in the list %v, and to viewers %v", passed, name, inList, toViewers)
			}
		}
	}
}

func TestNoRelayDeniesARivalAfterTheShownPublisherHasFailedOver(t *testing.T) {
	p := newPair()
	spare := p.there.steered('e', time.Minute)
	p.shown(2*time.Second, nil, []*rival{spare})
	p.shown(5*time.Second, nil, []*rival{spare, p.there.steered('l', 0)})
	p.neverDeniesRival(t, 3*time.Second, []*rival{p.here.steered('l', 5*time.Second)}, []*rival{spare})
}

func TestNoRelayDeniesARivalThatIsBetweenTwoRelays(t *testing.T) {
	p := newPair()
	spare := []*rival{p.there.steered('e', time.Minute)}
	p.shown(2*time.Second, nil, spare)
	p.shown(5*time.Second, nil, append(spare, p.there.steered('l', 0)))
	p.neverDeniesRival(t, goneAfter+time.Second, nil, spare)
	p.neverDeniesRival(t, 2*time.Second, []*rival{p.here.steered('l', 8*time.Second)}, spare)
}

func TestNoRelayDeniesARivalThatHasJustBegunOnAnother(t *testing.T) {
	p := newPair()
	earlier := []*rival{p.there.steered('e', 0)}
	p.shown(5*time.Second, nil, earlier)
	later := []*rival{p.here.steered('l', 0)}
	p.shown(200*ms, later, earlier) // for its claim to be made and heard
	p.neverDeniesRival(t, 3*time.Second, later, earlier)
}

func TestADoubtAboutARivalEnds(t *testing.T) {
	t.Run("in time once the relay that knew of it says that it has gone", func(t *testing.T) {
		p := newPair()
		spare := p.there.steered('e', time.Minute)
		p.shown(2*time.Second, nil, []*rival{spare})
		shown := p.there.steered('l', 0)
		p.shown(5*time.Second, nil, []*rival{spare, shown})
		p.shown(goneAfter+cluster.ExpectedFor+time.Second, nil, []*rival{shown})
		if inList, _ := p.here.deniesRival(); !inList {
			t.Errorf("the list is %+v", p.here.list().List(anyCamera))
		}
	})
	t.Run("or if it cannot", func(t *testing.T) {
		p := newPair()
		p.shown(5*time.Second, nil, []*rival{p.there.steered('e', time.Minute), p.there.steered('l', 0)})
		p.shown(goneAfter+cluster.ExpectedFor+2*time.Second, []*rival{p.here.steered('l', 5*time.Second)}, nil)
		if inList, toViewers := p.here.deniesRival(); !inList || !toViewers {
			t.Errorf("no rival in the list %v, and to viewers %v", inList, toViewers)
		}
	})
	t.Run("and a lone publisher's move raises none", func(t *testing.T) {
		p := newPair()
		for epoch, b := range []*bench{p.there, p.here} {
			b.cluster.Claim(b.now, cluster.Claim{Camera: "lone", Epoch: control.Epoch(epoch + 1)})
			p.shown(200*ms, nil, nil)
		}
		if p.here.cluster.Disputed("lone") || p.there.cluster.Disputed("lone") {
			t.Error("it is disputed")
		}
	})
}

func TestADisputeLastsWhileAnyRelaySaysThatThereAreTwo(t *testing.T) {
	p := newPair()
	for epoch, b := range []*bench{p.here, p.there} {
		b.cluster.Claim(b.now, cluster.Claim{Camera: "two", Epoch: control.Epoch(epoch + 1), Video: media.Description{Contested: true}})
		p.shown(200*ms, nil, nil)
	}
	p.there.cluster.Disclaim("two")
	p.shown(2*cluster.ExpectedFor, nil, nil)
	p.here.cluster.Disclaim("two")
	p.shown(time.Second, nil, nil)
	if !p.here.cluster.Disputed("two") || !p.there.cluster.Disputed("two") {
		t.Error("it ended with the later witness")
	}
}
