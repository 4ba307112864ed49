package sim_test

import "testing"

// On busy hosts, one relay or another is always leaving service or returning to it. Each camera has few viewers, so many must move.
func TestAZoneFillsThoughOtherRelaysKeepComingAndGoing(t *testing.T) {
	t.Parallel()
	place(t, `
duration: 40s
relay_capacity: 24
zones: [{name: eu/a, relays: 7}, {name: eu/b, relays: 7}, {name: eu/c, relays: 7, from: 8s}]
cameras: [{name: cam, count: 100, path: [line], declares_layers: true, layers: [60kbps]}]
viewers: [{name: v, count: 210, path: [line], watch: {cameras: cam}, join: {at: 1s, over: 4s}}]
faults: [{at: 16s, do: drain, relay: 0, for: 6s}, {at: 30s, do: drain, relay: 7, for: 6s}]`, func(p placed) {
		const share = 210 / 3
		viewers := func(second int) (n int) {
			for _, r := range p.at[second].Relays[14:] {
				n += r.Viewers
			}
			return n
		}
		p.Logf("the zone had %d viewers after 14 s, %d after 22 s, and %d after 32 s", viewers(22), viewers(30), viewers(40))
		if viewers(22) > share/4 || viewers(40) < share*2/3 || viewers(40) > share*5/4 {
			p.Errorf("it should have had few after 14 s, and about %d in the end", share)
		}
	})
}
