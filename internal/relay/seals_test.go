package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func (b *bench) carry(by *rival, word control.Contender) {
	b.Receive(b.now, b.now, by.id, control.AppendJSON(nil, control.KindContender, word))
	b.run(ms)
}

// answerTo returns word as a standby gives it, once the carrier has brought this relay's latest nonce.
func (b *bench) answerTo(carrier *rival, word control.Contender) control.Contender {
	return b.cameras["cam"].answering(b.parties[carrier.id].(*source).nonces.given[0].text, word)
}

func TestNoWordThatALowerRankRepeatsOrAltersDarkensAHigherOne(t *testing.T) {
	for _, tc := range []struct {
		rule              string
		ofHolder, answers bool
		held              time.Duration
		withheld          bool
	}{
		{rule: "the seal of one that has gone"},
		{rule: "an old answer", answers: true, held: 2 * nonceEvery},
		{rule: "the holder's own seal, as if it were late", ofHolder: true, withheld: true},
		{rule: "a new answer, as if the holder were late", ofHolder: true, answers: true, withheld: true},
	} {
		b := newBench(10)
		b.config.Seal = token.NewSecret().Mark
		high, low := b.ranked(b.steered('h', 0), 2), b.ranked(b.steered('l', 0), 1)
		b.shown(2*time.Second, high, low)
		c, holder := b.cameras["cam"], b.parties[high.id].(*source)
		word := c.sealed(control.Contender{Run: 'x', Name: "far", Rank: 3})
		if tc.answers {
			b.carry(low, word) // which draws a nonce
		}
		if tc.ofHolder {
			word = c.sealed(holder.describe(b.now))
		}
		if tc.answers {
			word = b.answerTo(low, word)
		}
		word.Withheld = tc.withheld
		b.shown(tc.held, high, low)
		for range 100 {
			b.carry(low, word)
			if barred := holder.barred; barred || b.shown(50*ms, low, high) != "h" {
				t.Errorf("%s: it has lost the name", tc.rule)
				break
			}
		}
	}
}
