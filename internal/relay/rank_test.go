package relay

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// ranked gives a publisher that has yet to send a token with a rank, in the name of its mark in lower case.
func (b *bench) ranked(p *rival, rank uint32) *rival {
	s := b.parties[p.id].(*source)
	s.name, s.rank = strings.ToLower(string(p.mark)), rank
	return p
}

// named returns the name of the publisher that the relay says it shows, and then those of the others.
func (b *bench) named() string {
	all := b.cameras["cam"].publishers(b.now)
	names := all.Holder.Name
	for _, o := range all.Others {
		names += "+" + o.Name
	}
	return names
}

// changes collects what the relay announces from now on.
func (b *bench) changes() *[]string {
	var all []string
	b.config.PublisherChanged = func(_ string, from, to control.Publisher) { all = append(all, from.Name+">"+to.Name) }
	return &all
}

func TestTheHigherRankHasTheNameWhileItSends(t *testing.T) {
	steered := func(b *bench, mark byte) *rival { return b.steered(mark, 0) }
	for kinds, begin := range map[string][2]func(*bench, byte) *rival{
		"both steered": {steered, steered}, "both stock": {(*bench).stock, (*bench).stock},
		"stock over steered": {(*bench).stock, steered}, "steered over stock": {steered, (*bench).stock},
	} {
		b := newBench(10)
		changes := b.changes()
		check := func(rule, shown, named string, sending ...*rival) {
			if got := b.shown(3*time.Second, sending...); got != shown || b.named() != named {
				t.Errorf("%s: %s: %q were shown and %q named, not %q and %q", kinds, rule, got, b.named(), shown, named)
			}
		}
		high := b.ranked(begin[0](b, 'h'), 2)
		check("alone", "h", "h", high)
		low := b.ranked(begin[1](b, 'l'), 1)
		check("a later start takes nothing", "h", "h+l", low, high)
		low = b.ranked(begin[1](b, 'L'), 1)
		check("nor does a restart", "h", "h+l", low, high)
		check("the lower steps in", "L", "l", low)
		check("until the higher is back", "h", "h+l", high, low)
		if want := []string{"h>l", "l>h"}; !slices.Equal(*changes, want) {
			t.Errorf("%s: %q were announced, not %q", kinds, *changes, want)
		}
	}
}

func TestRanksHoldBetweenRelaysAndAfterACut(t *testing.T) {
	for _, byPull := range []bool{false, true} {
		p := newPair()
		joined := p.shown
		if p.busDown = byPull; byPull {
			joined = p.pulling
		}
		high := []*rival{p.here.ranked(p.here.stockFrom("192.0.2.1", 'h'), 1)}
		p.shown(5*time.Second, high, nil)
		p.busDown = true
		low := []*rival{p.there.ranked(p.there.stockFrom("192.0.2.2", 'l'), 0)}
		if here, there := p.shown(2*time.Second, high, low); here != "h" || there != "l" {
			t.Fatalf("in the cut the relays show %q and %q", here, there)
		}
		p.busDown = byPull
		if here, there := joined(3*time.Second, high, low); here != "h" || there != "" || p.here.named() != "h+l" || p.there.named() != "h+l" {
			t.Errorf("by pull %v: the relays show %q and %q, and name %q and %q", byPull, here, there, p.here.named(), p.there.named())
		}
	}
}

func TestARankThatAPublisherCarriesNeedsARelaysSeal(t *testing.T) {
	ours, theirs := token.NewSecret().Mark, token.NewSecret().Mark
	for _, tc := range []struct {
		rule  string
		seal  func(string) string
		alter func(*control.Contender)
		named string
	}{
		{"a relay's word counts", ours, func(*control.Contender) {}, "far+h+l"},
		{"not without a seal", nil, func(*control.Contender) {}, "h+l+"},
		{"nor with another cluster's", theirs, func(*control.Contender) {}, "h+l+"},
		{"nor with another rank", ours, func(c *control.Contender) { c.Rank++ }, "h+l+"},
		{"nor with another name", ours, func(c *control.Contender) { c.Name = "near" }, "h+l+"},
	} {
		b := newBench(10)
		high, low := b.ranked(b.steered('h', 0), 2), b.ranked(b.steered('l', 0), 1)
		b.shown(2*time.Second, high, low)
		b.config.Seal = tc.seal
		word := b.cameras["cam"].sealed(control.Contender{Run: 'x', Name: "far", Rank: 3})
		b.config.Seal = ours
		tc.alter(&word)
		b.carry(low, word)
		b.carry(low, b.answerTo(low, word))
		if got := b.shown(time.Second, high, low); (got == "h") != (tc.named[0] == 'h') || b.named() != tc.named {
			t.Errorf("%s: %q were shown, and %q named", tc.rule, got, b.named())
		}
	}
}

func TestAPublisherWithAnothersRunDoesNotHaveItsRank(t *testing.T) {
	b := newBench(10)
	high := b.ranked(b.steered('h', 0), 1)
	b.shown(2*time.Second, high)
	low := b.steered('h', 0)
	low.mark = 'l'
	if got := b.shown(5*time.Second, low, high); got != "h" {
		t.Errorf("%q were shown", got)
	}
	if b.shown(4*time.Second, low); b.cameras["cam"].publisher().id != low.id {
		t.Error("it did not step in")
	}
}

func TestAPublisherThatRestartsIsNotTakenForTwo(t *testing.T) {
	for _, mark := range []byte("eE") {
		b := newBench(10)
		old := b.ranked(b.stock('e'), 0)
		b.shown(5*time.Second, old)
		b.Closed(b.now, old.id, session.Refusal{})
		if b.shown(200*ms, b.ranked(b.stock(mark), 0)); b.named() != "e" {
			t.Errorf("with the clock %c: %q are named", mark, b.named())
		}
	}
}

func TestARelayThatPullsNamesThePublishersAsTheirRelayDoes(t *testing.T) {
	origin := newBench(10)
	origin.shown(2*time.Second, origin.ranked(origin.stock('h'), 1), origin.ranked(origin.stock('l'), 0))
	b := newBench(10)
	viewer, _ := b.offer(insister)
	b.play(time.Second, viewer, b.pull(next, 2, control.Supply{Flowing: true, Origin: true, Publishers: origin.cameras["cam"].publishersToTell(origin.now)}))
	if b.named() != "h+l" {
		t.Errorf("it names %q", b.named())
	}
	if b.play(time.Second, viewer); b.named() != "" {
		t.Errorf("with its pull silent, it names %q", b.named())
	}
}

func TestALongNameIsClippedToFitADatagram(t *testing.T) {
	for _, letter := range []string{"a", "ü", "<"} {
		name := clipName(strings.Repeat(letter, 4000))
		if text, _ := json.Marshal(name); len(text) > maxNameSize || !utf8.ValidString(name) || !strings.HasSuffix(name, letter+"…") {
			t.Errorf("it became %q", name)
		}
	}
	if name := "Zoë's dock <2>"; clipName(name) != name {
		t.Errorf("a short one became %q", clipName(name))
	}
}
