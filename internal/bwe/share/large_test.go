package share

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func someTally(party int, random *rand.Rand) []byte {
	n := random.IntN(5)
	some := upgrades{n, units.Bitrate(n) * units.Mbps}
	t := tally{Relay: session.Address(fmt.Sprintf("https://relay-%d#%d", party/8, party%8)), Members: n + 1, Coming: random.IntN(2), Claims: claims{Fixed: some}}
	t.Demand = demand{Size: n, Sending: some.Rate, Reserved: 2 * some.Rate, Rising: n / 2, Trials: some}
	t.Demand.Padding[1], t.Demand.Wants[2], t.Demand.Surplus[1] = some, some, some
	message, _ := json.Marshal(t)
	return message
}

func rateGroupOf(t testing.TB, w *world, parties int) *Group {
	g := NewRateGroup(RateGroups[0], "https://self", port{w, 0})
	g.Join(w.now, new(Member))
	for party := range parties {
		if err := g.Heard(someTally(party, w.random)); err != nil {
			t.Fatal(err)
		}
	}
	return g
}

func TestALargeGroupsSumsAreThoseOfItsFreshTallies(t *testing.T) {
	const parties = 200
	w := newWorld()
	g := rateGroupOf(t, w, parties)
	for range 20 {
		w.now = w.now.Add(round)
		g.Advance(w.now, w, false)
		for range parties / 2 { // so that some go stale, and some come back
			if err := g.Heard(someTally(w.random.IntN(parties+10), w.random)); err != nil {
				t.Fatal(err)
			}
			got, want := g.total, g.tallies.sum()
			got.Demand.Late, got.Demand.Highest = want.Demand.Late, want.Demand.Highest
			if got != want || g.heads != g.tallies.heads() {
				t.Fatalf("the sums are\n%+v, with %d heads, and should be\n%+v, with %d", got, g.heads, want, g.tallies.heads())
			}
		}
	}
}

// If every party answered each of the others, a thousand would make a million messages.
func TestNewcomersToALargeRateGroupAreNotAnswered(t *testing.T) {
	w := newWorld()
	if rateGroupOf(t, w, 1000); w.messages > 40 {
		t.Errorf("one party sent %d messages", w.messages)
	}
}

func BenchmarkTakeATally(b *testing.B) {
	for _, parties := range []int{16, 159, 159 * 8} {
		b.Run(fmt.Sprint(parties, "-parties"), func(b *testing.B) {
			w := newWorld()
			g, message := rateGroupOf(b, w, parties), &Message{Text: someTally(7, w.random)}
			for b.Loop() {
				if err := g.Take(message); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
