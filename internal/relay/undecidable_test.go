package relay

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"
)

// In each story the earlier encoder sends just what one that had only now been started would, and that one must have the name.
// Each returns the relay, and the two in the order in which they send. The later's token has the rank.
func TestWhereOnlyARankCanKeepTheOrderASwapIsAnnounced(t *testing.T) {
	const home, away = "192.0.2.1", "192.0.2.2"
	for rule, tc := range map[string]struct {
		story          func(rank uint32) (*bench, []*rival)
		earlier, later string
	}{
		"a displaced encoder redials with a new clock": {func(rank uint32) (*bench, []*rival) {
			b := newBench(10)
			earlier := b.ranked(b.stock('e'), 0)
			b.shown(5*time.Second, earlier)
			later := b.ranked(b.steered('l', 0), rank)
			b.shown(5*time.Second, earlier, later)
			b.shown(10*time.Second, later) // its uplink is down, and it gives the session up
			return b, []*rival{later, b.ranked(b.stock('E'), 0)}
		}, "E", "l"},
		"a lone relay that can keep no file restarts": {func(rank uint32) (*bench, []*rival) {
			p := newPair()
			b := p.there
			p.busDown = true
			p.twoRanked(away, rank)
			p.restartThere(1)
			b.run(time.Second)
			later := b.ranked(b.stockFrom(away, 'l'), rank)
			b.shown(time.Second, later)
			return b, []*rival{b.ranked(b.stockFrom(home, 'e'), 0), later}
		}, "e", "l"},
		"twins lose their relay together": {func(rank uint32) (*bench, []*rival) {
			p := newPair()
			b := p.here
			p.twoRanked(home, rank)
			p.there.Relay = newBench(10).Relay
			p.shown(3*time.Second, nil, nil)
			later := b.ranked(b.stockFrom(home, 'L'), rank)
			b.shown(time.Second, later)
			return b, []*rival{b.ranked(b.stockFrom(home, 'E'), 0), later}
		}, "E", "L"},
	} {
		b, both := tc.story(1)
		changes := b.changes()
		if got := b.shown(5*time.Second, both...); got != tc.later || b.named() != "l+e" || len(*changes) > 0 {
			t.Errorf("%s, with a rank: %q were shown, %q named, and %q announced", rule, got, b.named(), *changes)
		}

		b, both = tc.story(0)
		changes = b.changes()
		var got string
		for step := range 100 {
			frame := b.shown(50*ms, both[step%2])
			if got = cmp.Or(frame, got); frame != "" && !strings.EqualFold(frame, b.named()[:1]) {
				t.Fatalf("%s, step %d: %q was shown, and %q named", rule, step, frame, b.named())
			}
		}
		if got != tc.earlier || b.named() != "e+l" || !slices.Equal(*changes, []string{"l>e"}) {
			t.Errorf("%s, with no rank: %q was shown, %q named, and %q announced", rule, got, b.named(), *changes)
		}
	}
}

// twoRanked is twoStock, with the later at an address and of a rank.
func (p *pair) twoRanked(host string, rank uint32) {
	b := p.there
	both := []*rival{b.ranked(b.stockFrom("192.0.2.1", 'e'), 0)}
	p.shown(5*time.Second, nil, both)
	p.shown(5*time.Second, nil, append(both, b.ranked(b.stockFrom(host, 'l'), rank)))
}

// To the earlier one's relay this is the same as the other's death, which must not cost it the picture.
func TestRelaysWithNothingBetweenThemEachNameTheirOwnPublisher(t *testing.T) {
	for rank, healed := range []struct{ here, there, named string }{{"", "l", "l+e"}, {"e", "", "e+l"}} {
		p := newPair()
		earlier := []*rival{p.here.ranked(p.here.steered('e', 0), uint32(rank))}
		p.shown(5*time.Second, earlier, nil)
		p.busDown = true
		later := []*rival{p.there.ranked(p.there.steered('l', 0), 0)}
		if here, there := p.shown(5*time.Second, earlier, later); here != "e" || there != "l" || p.here.named() != "e" || p.there.named() != "l" {
			t.Errorf("rank %d: the relays show %q and %q, and name %q and %q", rank, here, there, p.here.named(), p.there.named())
		}
		p.busDown = false
		atHere, atThere := p.here.changes(), p.there.changes()
		here, there := p.shown(3*time.Second, earlier, later)
		if here != healed.here || there != healed.there || p.here.named() != healed.named || p.there.named() != healed.named {
			t.Errorf("rank %d, healed: the relays show %q and %q, and name %q and %q", rank, here, there, p.here.named(), p.there.named())
		}
		if got, want := strings.Join(*atHere, "")+"|"+strings.Join(*atThere, ""), []string{"e>l|", "|l>e"}[rank]; got != want {
			t.Errorf("rank %d: the relays announced %q, not %q", rank, got, want)
		}
	}
}
