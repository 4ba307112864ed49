package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

// busyHost has twelve viewers on links of their own, and a host before them that keeps slowing to a rate, from 30 s to 50 s.
func busyHost(slowsTo, links string, least, most float64) string {
	var steps []string
	random := rand.New(rand.NewPCG(1, 2))
	for at := 30.0; at < 50; at += 0.1 + random.Float64() {
		steps = append(steps, fmt.Sprintf("{at: %.3fs, capacity: %s}", at, slowsTo))
		at += least + (most-least)*random.Float64()
		steps = append(steps, fmt.Sprintf("{at: %.3fs, capacity: 2Gbps}", at))
	}
	return `
duration: 115s
links:
  up: {capacity: 30Mbps, delay: 10ms}
  host: {shared: true, nat: false, capacity: 2Gbps, queue: {kind: droptail, size: 1s}, steps: [` + strings.Join(steps, ", ") + `]}
  home: {capacity: ` + links + `, delay: [5ms, 25ms]}
cameras: [{name: cam, count: 4, path: [up]}]
viewers: [{name: v, count: 12, path: [host, home], watch: {cameras: cam}}]`
}

// Stalls make each link look like a radio. Slow spells make the viewers a crowd, which they are for as long as those last.
func TestViewersOnLinksOfTheirOwnRecoverFromAHostThatWasBusy(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"stalls":      busyHost("1Mbps", "[4.6Mbps, 5.5Mbps]", 0.1, 0.6),
		"slow spells": busyHost("13Mbps", "[4.6Mbps, 4.9Mbps]", 0.3, 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onSeeds(t, 3, text, func(p placed) {
				p.kept(check.Decodable, check.Fresh)
				for second := 95; second <= 115; second++ {
					for i, v := range p.at[second].Viewers {
						if v.Layer != 2 {
							p.Fatalf("at %d s viewer %d is on layer %d", second, i, v.Layer)
						}
					}
				}
			})
		})
	}
}
