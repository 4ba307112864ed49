package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The Bus is heard from this side, and its TCP takes seconds to find that the cut is over.
func TestTheLaterIsLookedForAsSoonAsASplitHeals(t *testing.T) {
	b := newBench(10)
	earlier := b.steered('e', time.Minute)
	show := func(d time.Duration, publishers ...*rival) {
		for range d / (100 * ms) {
			b.hear(third, 100)
			b.shown(100*ms, publishers...)
		}
	}
	show(2*time.Second, earlier, b.steered('l', 0))
	b.mute[next] = true
	show(10*time.Second, earlier)
	clear(b.mute)
	clear(b.dialled)
	if show(1500*ms, earlier); !b.dialled[next] {
		t.Error("the relay that is back has not been asked")
	}
}

// A dead relay must not keep the place of a standby.
func TestAPublisherIsSentToLookBeyondASplitOnlyAsItBegins(t *testing.T) {
	b := newBench(10)
	b.mute[third] = true
	b.run(5 * time.Second)
	publisher := b.steered('l', 0)
	route := &b.cameras["cam"].publisherRoute
	if b.shown(time.Second, publisher); !route.Adrift || route.Relays[0] != third {
		t.Errorf("at first its route is %+v", route.Route)
	}
	if b.shown(3*time.Second, publisher); route.Adrift || route.Relays[0] != next {
		t.Errorf("later its route is %+v", route.Route)
	}
}

func TestADisplacedPublisherWhoseVideoStopsLooksNoFurther(t *testing.T) {
	b := newBench(10)
	earlier := b.steered('e', time.Minute)
	b.shown(time.Second, earlier)
	b.mute[third] = true
	later := b.steered('l', 0)
	b.shown(1500*ms, earlier, later)
	route := &b.cameras["cam"].publisherRoute
	if !route.Adrift {
		t.Fatal("nobody was sent to look")
	}
	b.Closed(b.now, later.id, session.Refusal{})
	if b.run(5 * time.Second); route.Adrift {
		t.Error("it is still told to")
	}
}
