package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// twin is a stock encoder of one make and address.
func (b *bench) twin(mark byte, badge session.Badge) *rival {
	e := b.stockFrom("192.0.2.1", mark)
	b.parties[e.id].(*source).badge = badge
	return e
}

func TestTwinsWithTokensOfTheirOwnKeepTheirOrder(t *testing.T) {
	for rule, tc := range map[string]struct{ earlier, later, earlierAgain, laterAgain session.Badge }{
		"with no names":     {session.Badge{Token: 1}, session.Badge{Token: 3}, session.Badge{Token: 1}, session.Badge{Token: 3}},
		"with one name":     {session.Badge{Token: 1, Holder: 9}, session.Badge{Token: 3, Holder: 9}, session.Badge{Token: 1, Holder: 9}, session.Badge{Token: 3, Holder: 9}},
		"named and renewed": {session.Badge{Token: 1, Holder: 9}, session.Badge{Token: 3, Holder: 11}, session.Badge{Token: 5, Holder: 9}, session.Badge{Token: 7, Holder: 11}},
	} {
		for _, laterIsFirst := range []bool{false, true} {
			p := newPair()
			twins := []*rival{p.there.twin('e', tc.earlier)}
			p.shown(5*time.Second, nil, twins)
			p.shown(5*time.Second, nil, append(twins, p.there.twin('l', tc.later)))
			p.there.Relay = newBench(10).Relay
			p.shown(3*time.Second, nil, nil)
			twins = nil
			for _, later := range []bool{laterIsFirst, !laterIsFirst} {
				if later {
					twins = append(twins, p.here.twin('L', tc.laterAgain))
				} else {
					twins = append(twins, p.here.twin('E', tc.earlierAgain))
				}
				p.here.shown(time.Second, twins...)
			}
			if got := p.here.shown(5*time.Second, twins...); got != "L" {
				t.Errorf("%s, the later first %v: %q were shown", rule, laterIsFirst, got)
			}
		}
	}
}

func TestATwinInAnothersNameIsNewBehindATotalCut(t *testing.T) {
	p := newPair()
	p.shown(5*time.Second, nil, []*rival{p.there.twin('e', session.Badge{Token: 1, Holder: 9})})
	p.busDown = true
	p.shown(time.Second, nil, nil)
	twin := p.here.twin('e', session.Badge{Token: 3, Holder: 11})
	p.here.shown(time.Second, twin)
	if s := p.here.parties[twin.id].(*source); s.first != s.run {
		t.Error("it was taken for the first")
	}
}

// Its new token may even be the one that the later has.
func TestADisplacedEncoderThatRenewsItsTokenStaysDisplaced(t *testing.T) {
	for _, renewed := range []uint32{3, 5} {
		b := newBench(10)
		earlier := b.twin('e', session.Badge{Token: 1, Holder: 9})
		b.shown(5*time.Second, earlier)
		later := b.twin('l', session.Badge{Token: 3, Holder: 9})
		b.shown(5*time.Second, earlier, later)
		b.Closed(b.now, earlier.id, session.Refusal{})
		if got := b.shown(5*time.Second, b.twin('e', session.Badge{Token: renewed, Holder: 9}), later); got != "l" {
			t.Errorf("with token %d: %q were shown", renewed, got)
		}
	}
}
