package sim_test

import (
	"testing"
)

// Each of the others finds the new relay low at once, and hears of the rest's moves only seconds later.
func TestOneLowRelayOfManyIsFilledWithoutARush(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 60s
relay_capacity: 40
zones: [{name: eu/a, relays: 10}, {name: eu/b, relays: 10}, {name: eu/c, relays: 9}, {name: eu/new, from: 8s}]
cameras: [{name: cam, count: 150, path: [line], declares_layers: true, layers: [60kbps]}]
viewers: [{name: v, count: 450, path: [line], watch: {cameras: cam}, join: {at: 1s, over: 4s}}]`, func(p placed) {
		const mean = 450 / 30
		most, fastest := 0, 0
		for second := 10; second <= 60; second++ {
			viewers := p.at[second].Relays[29].Viewers
			most, fastest = max(most, viewers), max(fastest, viewers-p.at[second-1].Relays[29].Viewers)
		}
		p.Logf("it had at most %d viewers, and gained up to %d in a second", most, fastest)
		if last := p.at[60].Relays[29].Viewers; most > mean*3/2 || last < mean*2/3 {
			p.Errorf("it had up to %d viewers, and %d in the end, where the mean is %d", most, last, mean)
		}
	})
}
