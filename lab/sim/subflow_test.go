package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
)

// behind stages one viewer, with those keys, behind a link.
func behind(link, keys string, seed uint64) *story {
	s := stage(testkit.Must(scenario.Parse("behind.yaml", fmt.Appendf(nil, `
duration: 100s
relays: 1
links: {v: {%s}}
cameras: [{name: cam}]
viewers: [{name: v, path: [v], watch: {cameras: cam}, %s}]`, link, keys), scenario.Options{Seed: &seed})))
	s.film(0)
	return s
}

// subflowsOpen returns how many the last client has.
func (s *story) subflowsOpen() (open int) {
	h := s.hosts[len(s.hosts)-1]
	for id := range h.ends {
		open += h.Subflows(session.ID(id)).Len()
	}
	return open
}

func TestSubflowsAreOpenedOnlyWhereChanceLosesPackets(t *testing.T) {
	wholeScenario(t)
	for link, want := range map[string]int{
		"capacity: 8Mbps, delay: 20ms, loss: {rate: 1%}":                          session.MaxSubflows,
		"capacity: 8Mbps, delay: 20ms":                                            0,
		"capacity: 6Mbps, delay: 20ms, queue: {kind: droptail, size: 4ms}":        0,
		"capacity: 3.9Mbps, delay: 20ms, queue: {kind: policer, size: 200ms}":     0,
		"capacity: 8Mbps, delay: 20ms, queue: {size: 80ms}, cross: [{kind: tcp}]": 0,
	} {
		for seed := range uint64(3) {
			s, most := behind(link, "carrier: websocket", seed+1), 0
			for now := time.Second; now < 40*time.Second; now += time.Second {
				s.until(now)
				most = max(most, s.subflowsOpen())
			}
			if most != want {
				t.Errorf("%s, seed %d: %d were opened, want %d", link, seed+1, most, want)
			}
		}
	}
}

func TestSubflowsLeaveADownloadItsShare(t *testing.T) {
	wholeScenario(t)
	leavesADownloadItsShare(t, "queue: {size: 80ms}, loss: {rate: 0.2%}")
	leavesADownloadItsShare(t, "queue: {size: 80ms}, loss: {rate: 1%}")
	leavesADownloadItsShare(t, "queue: {kind: codel}, loss: {rate: 0.5%}")
}

// Each subflow has a queue of its own there, so none meets the download's.
func TestSubflowsLeaveADownloadItsShareOfAFairQueue(t *testing.T) {
	if wholeScenario(t); testkit.KnownBug(t, "subflows took over a tenth") {
		return
	}
	for _, loss := range []string{"0.5%", "0.3%", "0.2%"} {
		leavesADownloadItsShare(t, "queue: {kind: fq_codel}, loss: {rate: "+loss+"}")
	}
}

// leavesADownloadItsShare starts one once the subflows are open, on a link that has little room beside the top layer.
func leavesADownloadItsShare(t *testing.T, link string) {
	const seeds, from, until = 4, 20 * time.Second, 80 * time.Second
	download := func(keys string) (mean units.Bitrate) {
		for seed := range uint64(seeds) {
			s := behind(fmt.Sprintf("capacity: 5Mbps, delay: 15ms, %s, cross: [{kind: tcp, from: %v}]", link, from), keys, seed+1)
			s.until(until)
			got := s.hosts[1].down.hops[0].model.TCPTallies()[0].Delivered
			mean += (units.Bytes(got) * netem.MTU).Over(until-from) / seeds
		}
		return mean
	}
	one, several := download("carrier: websocket, one_connection: true"), download("carrier: websocket")
	if t.Logf("%s: the download has %v beside one connection, and %v beside subflows", link, one, several); several < one.Times(0.9) {
		t.Fatalf("%s: subflows took over a tenth of the download's rate", link)
	}
}
